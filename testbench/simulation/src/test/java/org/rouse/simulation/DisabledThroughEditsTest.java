package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.EditWaivers;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** A rule stays disabled whatever an edit makes of its name and its home, or the edit is refused. */
class DisabledThroughEditsTest {
    private static final String LAB = "b1/a/co2,ppm,sensor,number,,400,\nb1/a/fan,speed,actuator,number,,0,\n";
    private static final String RULES = """
            bag b2/count holds (0)
            rule purge for lab in */*; when; rd {lab}/co2 ("ppm", > 300); do; put {lab}/fan ("speed", 80); end
            """;

    private final EditedCampus site = new EditedCampus(LAB, RULES);

    @Test
    void aRuleThatGetsAnotherHomeStaysDisabledUntilItIsEnabled() {
        disable("purge:b1/a", 3_600_000);
        site.apply(LAB, RULES.replace("end", "get b2/count (?n); put b2/count (?n + 1); end"), Map.of());
        site.sample("b1/a/co2", "ppm", Value.of(1500));
        assertThat(site.tuples("b2/count")).containsExactly("(0)");
        assertThat(site.alarms("b1", "disabled")).isEmpty();
        assertThat(site.alarms("b2", "disabled")).hasSize(1);

        disable("purge:b1/a", 0);
        assertThat(site.tuples("b2/count")).containsExactly("(1)");
        site.commit("put b1/a/fan (\"speed\", 0)");
        site.apply(LAB, RULES, Map.of());
        site.pass(5);
        assertThat(site.tuples("b1/a/fan")).containsExactly("(\"speed\", 80)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/b", "b2/a"})
    void theOrderFollowsAZoneToItsNewName(String zone) {
        disable("purge:b1/a", 3_600_000);
        site.commit("put b1/a/fan (\"speed\", 0)");
        beginANewMatch();

        site.apply(LAB.replace("b1/a", zone), RULES, Map.of(zone + "/co2", "b1/a/co2", zone + "/fan", "b1/a/fan"));
        site.pass(40);
        assertThat(site.tuples(zone + "/fan")).containsExactly("(\"speed\", 0)");
        assertThat(site.alarms(zone.substring(0, 2), "disabled"))
                .extracting(Alarm::getSubject)
                .containsExactly("purge:" + zone);

        disable("purge:" + zone, 0);
        assertThat(site.tuples(zone + "/fan")).containsExactly("(\"speed\", 80)");
        assertThat(site.alarms("b1", "disabled")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"purge", "purge:b1/a"})
    void theOrderFollowsARuleWhoseNameAloneIsChanged(String order) {
        disable(order, 3_600_000);
        site.commit("put b1/a/fan (\"speed\", 0)");
        beginANewMatch();

        site.apply(LAB, RULES.replace("rule purge", "rule flush"), Map.of());
        site.pass(40);
        assertThat(site.tuples("b1/a/fan")).containsExactly("(\"speed\", 0)");
        assertThat(disabledRules()).containsExactly(order.replace("purge", "flush"));

        disable("flush", 0);
        assertThat(site.tuples("b1/a/fan")).containsExactly("(\"speed\", 80)");
    }

    @Test
    void aTemplatesOrderCoversItsFirstRuleInAnotherBuilding() {
        disable("purge", 3_600_000);
        site.apply(LAB + LAB.replace("b1", "b2"), RULES, Map.of());
        assertThat(site.alarms("b2", "disabled")).extracting(Alarm::getSubject).containsExactly("purge:b2/a");

        assertThatThrownBy(() -> site.apply(LAB + LAB.replace("b1", "b3"), RULES, Map.of()))
                .hasMessageContaining("would run in the new building b3");
    }

    @Test
    void aZoneThatMayHaveBeenRenamedWithoutItsIdsIsRefused() {
        disable("purge:b1/a", 3_600_000);
        assertThatThrownBy(() -> site.apply(LAB.replace("b1/a", "b1/b"), RULES, Map.of()))
                .hasMessageContaining("which may be the same place");
    }

    @Test
    void anOrderThatComesWhileItsZoneIsBeingRenamedFollowsItOrIsRefused() {
        // The new site waits for this transaction of another building.
        String lamp = "b2/lamp,on,actuator,number,,0,\n";
        EditedCampus busy = new EditedCampus(LAB + lamp, RULES);
        busy.device("b2/lamp", Action.JAM, true);
        var unused = busy.send("b2", "k", Urgency.NORMAL, "put b2/lamp (\"on\", 1); put b1/a/fan (\"speed\", 0)");
        busy.passMs(500);
        busy.delayMessagesBetweenShards(600);
        Map<String, String> units = Map.of("b1/b/co2", "b1/a/co2", "b1/b/fan", "b1/a/fan");
        var renamed = busy.apply(EditedCampus.files(LAB.replace("b1/a", "b1/b") + lamp, RULES, units), false);
        busy.passMs(300);
        Disable.Builder order = Disable.newBuilder().setRule("purge:b1/a").setForMs(3_600_000);
        boolean accepted =
                busy.ask("b1", ShardRequest.newBuilder().setDisable(order)).hasExplanation();
        busy.device("b2/lamp", Action.JAM, false);
        busy.delayMessagesBetweenShards(0);
        busy.await(renamed);
        busy.pass(20);
        if (accepted) {
            assertThat(busy.tuples("b1/b/fan")).as("during the rename").containsExactly("(\"speed\", 0)");
        }
        busy.commit("put b1/b/fan (\"speed\", 0)");
        busy.sample("b1/a/co2", "ppm", Value.of(100));
        busy.sample("b1/a/co2", "ppm", Value.of(1500));

        assertThat(busy.tuples("b1/b/fan"))
                .as(accepted ? "the order was accepted" : "the order was refused")
                .containsExactly(accepted ? "(\"speed\", 0)" : "(\"speed\", 80)");
    }

    @Test
    void aRenameThatIsRefusedLeavesItsRulesFreeToBeEnabled() {
        disable("purge:b1/a", 3_600_000);
        site.commit("put b1/a/fan (\"speed\", 0)");
        assertThatThrownBy(() -> site.apply(
                        LAB.replace("b1/a", "b3/a"), RULES, Map.of("b3/a/co2", "b1/a/co2", "b3/a/fan", "b1/a/fan")))
                .hasMessageContaining("would run in the new building b3");
        site.pass(1);

        disable("purge:b1/a", 0);
        assertThat(site.alarms("b1", "disabled")).isEmpty();
    }

    @Test
    void theRefusalOutlastsALeaderSparesTheTemplateAndEndsIfTheEditIsLost() {
        RenameNotice.Builder notice =
                RenameNotice.newBuilder().setEdit(1).setVersion(2).addRules("purge:b1/a");
        site.ask("b1", ShardRequest.newBuilder().setRenameNotice(notice));
        String leader = site.ask("b1", ShardRequest.newBuilder().setStatus(true))
                .getStatus()
                .getLeader();
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, true);
        site.pass(10);

        assertThat(order("purge:b1/a").getMistake()).contains("is being renamed", "all of purge");
        assertThat(order("purge").getExplanation().getFactsList()).containsExactly("purge:b1/a");
        site.pass(600);
        assertThat(order("purge:b1/a").hasExplanation()).isTrue();
    }

    @Test
    void anOrderGoesWithItsRoomInASwapOfNamesAndARefusedSwapChangesNone() {
        String labs = LAB + LAB.replace("b1/a", "b1/b");
        site.apply(labs, RULES, Map.of());
        disable("purge:b1/a", 3_600_000);
        SiteFiles swapped = EditedCampus.files(
                labs,
                RULES,
                Map.of("b1/a/co2", "b1/b/co2", "b1/a/fan", "b1/b/fan", "b1/b/co2", "b1/a/co2", "b1/b/fan", "b1/a/fan"));

        assertThatThrownBy(() -> site.await(site.node().apply(swapped, "ann", "a swap", 1, List.of(), EditWaivers.ALL)))
                .hasMessageContaining("plan it again");
        assertThat(disabledRules()).containsExactly("purge:b1/a");

        site.await(site.apply(swapped, true));
        assertThat(disabledRules()).containsExactly("purge:b1/b");
    }

    @Test
    void anOrderStaysWithARoomThatOnlySwapsItsSensor() {
        swapBetweenADisabledRoomAndAnother("co2");
        assertThat(disabledRules()).containsExactly("purge:b1/a");
    }

    @Test
    void anOrderStaysWithARoomThatOnlySwapsItsActuatorAndAlsoFollowsThat() {
        swapBetweenADisabledRoomAndAnother("fan");
        assertThat(disabledRules()).containsExactlyInAnyOrder("purge:b1/a", "purge:b1/b");

        disable("purge:b1/a", 0);
        assertThat(disabledRules()).containsExactly("purge:b1/b");
    }

    private void swapBetweenADisabledRoomAndAnother(String device) {
        String labs = LAB + LAB.replace("b1/a", "b1/b");
        site.apply(labs, RULES, Map.of());
        disable("purge:b1/a", 3_600_000);
        site.apply(labs, RULES, Map.of("b1/a/" + device, "b1/b/" + device, "b1/b/" + device, "b1/a/" + device));
    }

    @Test
    void whatARefusedEditHasCarriedIsTakenBack() {
        disable("purge:b1/a", 1_000_000);
        Disable.Builder carried = Disable.newBuilder()
                .setRule("purge:b1/a")
                .setForMs(3_600_000)
                .setCarried(true)
                .setEdit(7);
        site.ask("b1", ShardRequest.newBuilder().setDisable(carried));
        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setRenameNotice(RenameNotice.newBuilder().setEdit(7)));
        assertThat(disabledRules()).containsExactly("purge:b1/a");

        site.pass(1_000);
        assertThat(disabledRules()).isEmpty();
    }

    @Test
    void anOrderThatWasEndedUnderItsNewNameDoesNotComeBackWithTheOld() {
        disable("purge:b1/a", 3_600_000);
        site.apply(LAB.replace("b1/a", "b1/b"), RULES, Map.of("b1/b/co2", "b1/a/co2", "b1/b/fan", "b1/a/fan"));
        disable("purge:b1/b", 0);
        site.apply(LAB, RULES, Map.of());

        assertThat(disabledRules()).isEmpty();
    }

    @Test
    void aShortOrderForATemplateLeavesALongerOneForItsRuleButEnablingEndsBoth() {
        disable("purge:b1/a", 3_600_000);
        disable("purge", 3_000);
        assertThat(disabledRules()).containsExactly("purge:b1/a");

        disable("purge", 0);
        assertThat(disabledRules()).isEmpty();
    }

    private void beginANewMatch() {
        site.sample("b1/a/co2", "ppm", Value.of(100));
        site.sample("b1/a/co2", "ppm", Value.of(1500));
    }

    private List<String> disabledRules() {
        site.pass(1);
        return site.alarms("b1", "disabled").stream().map(Alarm::getSubject).toList();
    }

    private ShardReply order(String rule) {
        return site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule(rule).setForMs(1_000)));
    }

    private void disable(String rule, long forMs) {
        for (String building : List.of("b1", "b2")) {
            site.ask(
                    building,
                    ShardRequest.newBuilder()
                            .setDisable(Disable.newBuilder()
                                    .setRule(rule)
                                    .setForMs(forMs)
                                    .setBy("ann")));
        }
        site.pass(5);
    }
}
