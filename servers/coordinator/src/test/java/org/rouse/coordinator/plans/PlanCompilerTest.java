package org.rouse.coordinator.plans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.Sites;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Unit;
import org.rouse.site.Site;
import org.rouse.site.SiteLoader;

class PlanCompilerTest {
    private final Map<String, StoredPlan> plans = new TreeMap<>();
    private List<CellEntry> book = List.of();
    private long version;

    @Test
    void anAddressStaysWithItsDeviceAndIsNeverGivenToAnother() {
        compile("", "a/x", "a/y", "a/z");
        compile("", "a/y", "a/x");
        compile("", "a/new", "a/x", "a/z");

        assertThat(plan("a").getDevicesList())
                .extracting(DeviceSpec::getAddress)
                .containsExactly(4, 1, 3);
    }

    @Test
    void aRefitGivesThePlansThatCompilingTheSameFilesWould() {
        compile("", "a/x", "a/y", "b/x", "c/x");
        List<StoredPlan> earlier = List.copyOf(plans.values());
        List<Unit> units = List.of(
                Unit.newBuilder().setDevice("a/y").setReplacements(1).build(),
                Unit.newBuilder().setDevice("b/x").setCell("gw").setAddress(77).build(),
                Unit.newBuilder()
                        .setDevice("c/x")
                        .setCell("gw")
                        .setAddress(9)
                        .setReplacements(2)
                        .build(),
                Unit.newBuilder().setDevice("gone/x").setReplacements(1).build());

        UnitReplacement unitReplacement = UnitReplacement.of(2, earlier, book, units);

        CompiledSite whole = PlanCompiler.compile(site("", "a/x", "a/y", "b/x", "c/x"), 2, earlier, book, units);
        assertThat(unitReplacement).isEqualTo(new UnitReplacement(whole.changedPlans(), whole.book(), 4, 0));
        assertThat(unitReplacement.changedPlans())
                .extracting(StoredPlan::getBuilding)
                .containsExactly("a", "c");
        assertThat(Compression.plan(unitReplacement.changedPlans().get(0)).getDevicesList())
                .extracting(DeviceSpec::getAddress)
                .containsExactly(1, 5);
    }

    @Test
    void theKeeperKeepsItsCellEvenWithNoDeviceLeftInIt() {
        compile("", "a/x", "b/x", "b/y");

        CompiledSite site = compile("", "a/x");

        assertThat(site.cells().get(0).getBuildingsList()).containsExactly("a", "b");
        assertThat(plan("b").getDevicesList()).isEmpty();
        assertThat(plan("b").getCells(0).getKeeper()).isEqualTo("b");
        assertThat(site.changedPlans()).extracting(StoredPlan::getBuilding).containsExactly("b");
    }

    @Test
    void aRuleGoesHomeAndWhatItsWhenReadsElsewhereIsFollowed() {
        compile(
                "bag b/log\nrule r\nwhen\n rd a/x (\"s\", 1)\n rd b/x (\"s\", 1)\ndo\n put b/log (1)\nend\n",
                "a/x",
                "b/x");

        assertThat(plan("a").getRulesCount()).isEqualTo(1);
        assertThat(plan("a").getFollowedBagsList()).isEmpty();
        assertThat(plan("b").getFollowedBagsList()).containsExactly("b/x");
        assertThat(plan("a").getDevices(0).getGroupsList())
                .hasSize(1)
                .isEqualTo(plan("b").getDevices(0).getGroupsList());
    }

    @Test
    void aRuleThatCountsInAnotherBuildingRunsThereAndFollowsItsOwnDevice() {
        compile(
                "bag b/count holds (0)\nrule r\nwhen\n rd a/x (\"s\", 1)\ndo\n get b/count (?n)\n put b/count (?n + 1)\nend\n",
                "a/x",
                "b/x");

        assertThat(plan("a").getRulesCount()).isZero();
        assertThat(plan("b").getRulesCount()).isEqualTo(1);
        assertThat(plan("a").getFollowedBagsList()).containsExactly("a/x");
    }

    @Test
    void aSensorsInitialValueNeverReachesAShard() {
        compile("", "a/x");

        assertThat(plan("a").getDevices(0).getPoints(0).hasInitial()).isFalse();
    }

    @Test
    void eachSetHasAGroupOfItsOwnThatOtherRulesDoNotDisturb() {
        Map<String, List<Integer>> groups = WakeGroups.choose(List.of(
                set("co2", "a", "b", "fan"),
                set("co2", "hood", "a", "b", "fan"),
                set("a", "b"),
                set("a", "b"),
                set("lone")));

        assertThat(groups.get("hood")).hasSize(1).isSubsetOf(groups.get("co2"));
        assertThat(groups.get("co2")).hasSize(2);
        assertThat(groups.get("a")).hasSize(3);
        assertThat(groups).doesNotContainKey("lone");
        assertThat(WakeGroups.choose(List.of(set("co2", "hood", "a", "b", "fan"), set("p", "q")))
                        .get("hood"))
                .isEqualTo(groups.get("hood"));
    }

    @Test
    void aDeviceOfManyRulesIsInFourGroupsAndEveryIdIsDistinct() {
        List<SortedSet<String>> sets = new ArrayList<>();
        for (int gate = 0; gate < 2000; gate++) {
            sets.add(set("counter", "beam-" + gate, "sign-" + gate));
        }

        Map<String, List<Integer>> groups = WakeGroups.choose(sets);

        assertThat(groups.get("counter")).hasSize(4);
        assertThat(groups.values().stream().flatMap(List::stream).distinct())
                .hasSize(2000)
                .allMatch(id -> id >= 1 && id <= 0xFFFF);
    }

    private CompiledSite compile(String rules, String... devices) {
        CompiledSite site =
                PlanCompiler.compile(site(rules, devices), ++version, List.copyOf(plans.values()), book, List.of());
        book = site.book();
        site.changedPlans().forEach(plan -> plans.put(plan.getBuilding(), plan));
        return site;
    }

    private static Site site(String rules, String... devices) {
        return SiteLoader.load(
                Sites.of("gw,\n", rows(devices, ",gw,10,yes"), rows(devices, ",s,sensor,number,,,7"), rules));
    }

    private BuildingPlan plan(String building) {
        return Compression.plan(Objects.requireNonNull(plans.get(building)));
    }

    private static String rows(String[] devices, String rest) {
        return Stream.of(devices).map(device -> device + rest + "\n").collect(Collectors.joining());
    }

    private static SortedSet<String> set(String... devices) {
        return new TreeSet<>(List.of(devices));
    }
}
