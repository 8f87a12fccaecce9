package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Fault;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.site.Site;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;

/** Loops, aggregates and settings through edits of the site, failovers and restores. */
class SequenceEditsTest {
    private static final String PLACE = "bag b1/purges";
    private static final String RULES = """
            setpoint b1/wanted holds 400 in 300..900 "ppm"
            rule air; every 5s; do
              let ?out = pi(avg of b1/co* ("ppm") - setpoint b1/wanted, gain 0.1, integral 10s, min 0, max 90)
              put b1/lamp ("on", round(?out))
            end
            """;

    @TempDir
    Path folder;

    @Test
    void anIntegralAndAnOrderOutlastAFailoverAnEditAndTheLossOfEveryDisk() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(PLACE, RULES + PLACE));
        shop.ask("b1", order("set b1/wanted (\"value\", 350)", "stuffy"));
        shop.pass(30);
        shop.sample("b1/co2", "ppm", 350);
        shop.pass(15);
        List<String> settled = shop.tuples("b1/lamp");
        assertThat(settled).doesNotContain("(\"on\", 0)");

        for (Runnable upset : List.<Runnable>of(
                () -> shop.restartLeaderOf("b1"),
                () -> shop.apply(shop.edited(PLACE, RULES.replace("0.1", "0.3").replace("400", "500") + PLACE)),
                () -> {
                    byte[] backup = shop.backUp();
                    shop.loseCoordinators(Fault.Action.WIPE);
                    shop.restore(backup);
                    shop.resume();
                })) {
            upset.run();
            shop.pass(60);
            shop.commit("put b1/lamp (\"on\", 99)");
            shop.pass(15);
            assertThat(shop.tuples("b1/lamp")).isEqualTo(settled);
            assertThat(shop.tuples("b1/wanted")).contains("(350)");
        }
    }

    /** restore-runs-a-loop-again */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoopRunsOnceAPeriodThroughARestore(boolean intoANewCluster) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.pass(300);
        shop.apply(shop.edited(PLACE, "rule dose; every 10m; do\n  put b1/notes (1)\nend\n" + PLACE));
        byte[] older = shop.backUp();
        for (int before = shop.tuples("b1/notes").size();
                shop.tuples("b1/notes").size() == before; ) {
            shop.pass(10);
        }
        byte[] newer = shop.backUp();
        if (intoANewCluster) {
            shop.loseCoordinators(Fault.Action.WIPE);
        }
        shop.restore(intoANewCluster ? newer : older);
        int doses = shop.tuples("b1/notes").size();
        shop.resume();
        shop.restartLeaderOf("b1");
        shop.pass(300);
        assertThat(shop.tuples("b1/notes")).hasSize(doses);

        shop.pass(900);
        assertThat(shop.tuples("b1/notes")).hasSizeGreaterThan(doses);
    }

    @Test
    void aReadingFiresARuleAgainIfItsActionsNameItAndNotIfTheyNameAnUnchangedLet() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(PLACE, """
                rule named for device d in b1/co*; when; rd {d} ("ppm", ?n); let ?high = ?n > 800; do; put b1/notes (?high); end
                rule tally; when; let ?worst = round(max of b1/co* ("ppm") / 10000); do; put b1/purges (?worst); end
                rule direct; when; rd b1/co2 ("ppm", ?n); do; put b2/notes (min(?n, 1)); end
                """ + PLACE));
        shop.sample("b1/co2", "ppm", 500);
        shop.sample("b1/co2", "ppm", 900);

        assertThat(shop.tuples("b1/notes")).containsExactly("(false)", "(true)");
        assertThat(shop.tuples("b1/purges")).hasSize(1);
        assertThat(shop.tuples("b2/notes")).hasSize(3);
    }

    @Test
    void aSetpointFollowsItsFileUntilSomebodySetsItAndThenOnlyItsRange() {
        String points = "b1/co2,ppm,sensor,number,,400,\nb1/lamp,on,actuator,number,,0,\n";
        EditedCampus site = new EditedCampus(points, RULES);

        site.apply(points, "", Map.of());
        site.apply(points, RULES, Map.of());
        site.apply(points, RULES.replace("400", "500"), Map.of());
        assertThat(site.tuples("b1/wanted")).containsExactly("(500)");
        site.ask("b1", order("set b1/wanted (\"value\", 800)", "works"));
        for (String lines : List.of("set b1/wanted (\"value\", 901)", "set b1/wanted (700)", "get b1/wanted (_)")) {
            assertThat(site.ask("b1", order(lines, "works"))
                            .getAnswer()
                            .getDecision()
                            .getReason())
                    .isEqualTo(Reason.NOK);
        }
        site.apply(points, RULES.replace("900", "600"), Map.of());
        assertThat(site.tuples("b1/wanted")).contains("(600)");
        assertThatThrownBy(() -> site.apply(points, "", Map.of())).hasMessageContaining("b1/wanted would lose 1 tuple");
    }

    @Test
    void aPersonChangesASettingOnlyWithAReasonFromAnyBuilding() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(PLACE, RULES + PLACE));
        shop.ask("b2", order("put b2/notes (1); set b1/wanted (\"value\", 350)", "stuffy"));

        for (String change : List.of(
                "set b1/wanted (\"value\", 500)", "drop b1/wanted (_, _)", "then; put b1/wanted (\"value\", 500)")) {
            for (String building : List.of("b1", "b2")) {
                assertThat(shop.ask(building, order("put " + building + "/notes (1); " + change, " "))
                                .getAnswer()
                                .getDecision()
                                .getDetail())
                        .as(change)
                        .contains("only with a reason");
            }
        }
        assertThat(shop.tuples("b1/wanted")).contains("(350)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"normal", "safety"})
    void aScheduleThatEndedInAPauseSetsNothingOffAtTheResumption(String priority) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(PLACE, """
                schedule b1/hours holds "mon-sun 07:00-09:00"
                rule air; priority %s; when; rd b1/hours (true); rd clock ("hour", > 8); do; put b1/notes (1); end
                rule turn; every 1s; when; rd b1/hours (true); rd clock ("hour", > 8); do; put b1/notes (2); end
                """.formatted(priority) + PLACE));
        shop.pass(5);
        assertThat(shop.tuples("b1/hours")).containsExactly("(true)");

        shop.await(shop.repairs().pause(List.of("b1"), "ann", "works"));
        shop.stepClocks(Duration.ofHours(5));
        shop.resume();

        assertThat(shop.tuples("b1/hours")).containsExactly("(false)");
        assertThat(shop.tuples("b1/notes")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"priority normal", "priority safety", "every 1d"})
    void aNewRuleNeverSeesAValueThatTheSameEditEnds(String option) {
        String points = "b1/co2,ppm,sensor,number,,400,\nb1/lamp,on,actuator,number,,0,\n";
        EditedCampus site = new EditedCampus(points, RULES);
        site.ask("b1", order("set b1/wanted (\"value\", 800)", "works"));

        site.apply(
                points,
                RULES.replace("900", "600") + "rule note; " + option
                        + "; when; rd b1/wanted (?x); do; put b1/notes (?x); end",
                Map.of());
        site.pass(5);

        assertThat(site.tuples("b1/notes")).containsExactly("(600)");
    }

    @Test
    void aBagBecomesASetpointOnlyIfThatLosesNoTuple() {
        String points = "b1/co2,ppm,sensor,number,,400,\nb1/lamp,on,actuator,number,,0,\n";
        EditedCampus site = new EditedCampus(points, "bag b1/wanted holds (300)");
        site.commit("set b1/wanted (450)");

        assertThatThrownBy(() -> site.apply(points, RULES, Map.of()))
                .hasMessageContaining("b1/wanted would lose 1 tuple, (450)");
        site.commit("set b1/wanted (300)");
        site.apply(points, RULES, Map.of());
        assertThat(site.tuples("b1/wanted")).containsExactly("(400)");
    }

    @Test
    void aScenarioWhoseOnlyClockIsAScheduleBeginsOnItsStartTime() throws IOException {
        assertThat(ScenarioFolder.load(Path.of("../../examples/hospital/theatre-setback"))
                        .readsClock())
                .isTrue();
    }

    private static ShardRequest.Builder order(String lines, String why) {
        return ShardRequest.newBuilder()
                .setSubmit(Submit.newBuilder()
                        .setKey(lines)
                        .setLines(lines)
                        .setWhy(why)
                        .setUrgency(Urgency.NORMAL));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAggregateIsCountedAgainWhenItsSensorsSwapOrShiftTheirNames(boolean shifts) {
        String points =
                "b1/s-1,v,sensor,number,,0,\nb1/s-2,v,sensor,number,,0,\nb1/other,v,sensor,number,,0,\nb1/fan,v,actuator,number,,0,\n";
        String rule = "rule r; when; let ?all = sum of b1/s-* (\"v\"); do; put b1/fan (\"v\", ?all); end";
        EditedCampus site = new EditedCampus(points, rule);
        site.sample("b1/s-1", "v", Value.of(1));
        site.sample("b1/s-2", "v", Value.of(2));
        site.sample("b1/other", "v", Value.of(4));
        site.pass(10);

        site.apply(
                points,
                rule,
                shifts
                        ? Map.of("b1/s-1", "b1/s-2", "b1/s-2", "b1/other", "b1/other", "b1/s-1")
                        : Map.of("b1/s-1", "b1/other", "b1/other", "b1/s-1"));
        site.pass(10);

        assertThat(site.tuples("b1/fan")).containsExactly("(\"v\", 6)");
    }

    @Test
    void anAggregateFollowsARenameAndItsSafetyRuleIsDisarmedOnlyWithConsent() {
        String points =
                "b1/s-1,v,sensor,number,,1,\nb1/s-2,v,sensor,number,,2,\nb1/other,v,sensor,number,,4,\nb1/fan,v,actuator,number,,0,\n";
        String rule =
                "rule r; priority safety; when; let ?all = sum of b1/s-* (\"v\"); do; put b1/fan (\"v\", ?all); end";
        EditedCampus site = new EditedCampus(points, rule);
        assertThat(site.tuples("b1/fan")).containsExactly("(\"v\", 3)");

        assertThatThrownBy(() -> site.apply(points, rule.replace("when", "watch only; when"), Map.of()))
                .hasMessageContaining("--disarm r");
        assertThatThrownBy(() -> site.apply(points, rule.replace("s-*", "s-1"), Map.of()))
                .hasMessageContaining("no longer name b1/s-2");
        site.apply(points.replace("other", "s-3"), rule, Map.of("b1/s-3", "b1/other"));
        site.pass(10);
        assertThat(site.tuples("b1/fan")).containsExactly("(\"v\", 7)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "schedule b1/hours holds \"off\"",
                "bag {b}/more for b in * where has {b}/fan",
                "rule r; when; rd b1/notes (1); do; let ?x = 1; put b1/fan (\"v\", ?x); end",
                "rule r; when; rd b1/notes (?x); if (?x < 1); do; put b1/fan (\"v\", 1); end",
                "rule r; watch only; when; rd b1/notes (1); do; put b1/fan (\"v\", 1); end"
            })
    void aSiteWithNewWordsIsKeptFromAClusterOfVersion3(String rules) {
        Site site = SiteLoader.load(EditedCampus.files("b1/fan,v,actuator,number,,0,\n", rules, Map.of()));

        assertThat(PlanCompiler.compile(site, 1, List.of(), List.of(), List.of())
                        .changedPlans())
                .anyMatch(plan -> !Release.CURRENT.isReadableAt(3, Compression.plan(plan)));
    }
}
