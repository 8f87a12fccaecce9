package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BlockedRule;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault;
import org.rouse.site.SiteFiles;

/** A rule that is due and cannot commit says so, with one alarm for each cause: blocked-rule-is-silent. */
class BlockedRuleTest {
    private static final String WHEN = "when; rd b1/co2 (\"ppm\", ?ppm > 1000); do; ";
    private static final String FAN = "put b1/fan (\"speed\", 8); put b1/notes (1)";
    private static final String LAMP = "put b1/lamp (\"on\", 1); put b1/notes (2)";

    private final Workshop shop;
    private Urgency holds = Urgency.MANUAL;

    BlockedRuleTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @ParameterizedTest
    @CsvSource({
        "hold, held at 3",
        "dead, b1/fan",
        "token, b1/notes",
        "far, b2/notes",
        "disabled, has disabled it",
        "paused, is paused"
    })
    void aRuleCallsPeopleWithinAMinuteWhateverStopsIt(String cause, String words) {
        String needs = cause.equals("token") ? "get b1/notes (7); " : cause.equals("far") ? "get b2/notes (7); " : "";
        shop.apply(site("rule vent; " + WHEN + needs + FAN + "; end"));
        switch (cause) {
            case "hold" -> hold("b1/fan (\"speed\", 3)");
            case "dead" -> jam("b1/fan", true);
            case "disabled" -> disable(3_600_000);
            case "paused" -> shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
            default -> {}
        }
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(15);
        assertThat(blocked()).isEmpty();
        shop.pass(35);

        assertThat(blocked()).singleElement().satisfies(alarm -> {
            assertThat(alarm.getText()).contains("vent", words);
            assertThat(alarm.getSeverity()).isEqualTo("high");
        });
        long id = blocked().get(0).getConditionId();
        shop.pass(300);
        assertThat(blocked()).extracting(Alarm::getConditionId).containsExactly(id);

        switch (cause) {
            case "hold" -> release("b1/fan (\"speed\")");
            case "dead" -> jam("b1/fan", false);
            case "disabled" -> disable(0);
            case "paused" -> shop.resume();
            default -> shop.commit(needs.replace("get", "put"));
        }
        shop.pass(90);
        assertThat(shop.moves()).contains("b1/fan 8");
        assertThat(blocked()).isEmpty();
        assertThat(status().getBlockedRulesList()).isEmpty();
    }

    @Test
    void rulesThatOneCauseStopsShareAnAlarmAndAComfortRuleIsOnlyListed() {
        shop.apply(site("rule one; " + WHEN + FAN + "; end\nrule two; " + WHEN + FAN + "; end\n" + "rule three; " + WHEN
                + LAMP + "; end\nrule cosy; priority comfort; " + WHEN + "get b1/notes (7); end"));
        hold("b1/fan (\"speed\", 3)");
        hold("b1/lamp (\"on\", 3)");
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(50);

        assertThat(blocked())
                .extracting(
                        alarm -> alarm.getText().substring(0, alarm.getText().indexOf(" due")))
                .containsExactlyInAnyOrder("one, two are", "three is");
        assertThat(status().getBlockedRulesList())
                .extracting(BlockedRule::getRule)
                .containsExactlyInAnyOrder("one", "two", "three", "cosy");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "; alarm \"venting\""})
    void aLatchHasOnlyItsOwnAlarm(String more) {
        shop.apply(site("rule vent; " + WHEN + FAN + more + "; end"));
        shop.await(shop.send("put b1/fan (\"speed\", 3)", Urgency.SAFETY));
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(90);

        assertThat(shop.alarms("b1")).containsExactly("latched");
        assertThat(status().getBlockedRulesList())
                .extracting(BlockedRule::getRule)
                .containsExactly("vent");
    }

    @Test
    void aDeadCellIsOneCause() {
        String when = "when; rd b1/notes (7); do; ";
        shop.apply(site("rule one; " + when + FAN + "; end\nrule two; " + when + LAMP + "; end"));
        shop.withoutGateways(() -> {
            shop.commit("put b1/notes (7)");
            shop.pass(50);

            assertThat(blocked()).singleElement().matches(alarm -> alarm.getText()
                    .startsWith("one, two are"));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"failover", "edit", "pause", "readings"})
    void theAlarmKeepsItsIdAndAcknowledgementWhileItsCauseStands(String meanwhile) {
        String rule = "rule vent; " + WHEN + FAN.replace("(1)", "(?ppm)") + "; end";
        shop.apply(site(rule));
        hold("b1/fan (\"speed\", 3)");
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(50);
        long id = blocked().get(0).getConditionId();
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setAcknowledge(
                                Acknowledge.newBuilder().setCondition(id).setBy("ann")));

        switch (meanwhile) {
            case "failover" -> shop.restartLeaderOf("b1");
            case "edit" -> shop.apply(site(rule.replace("1000", "1100")));
            case "pause" -> {
                shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
                shop.pass(90);
                shop.resume();
            }
            default -> {
                for (int ppm = 1501; ppm < 1520; ppm++) {
                    shop.sample("b1/co2", "ppm", ppm);
                }
            }
        }
        shop.pass(90);

        assertThat(blocked()).singleElement().matches(alarm -> alarm.getConditionId() == id && alarm.hasAcknowledged());
    }

    @ParameterizedTest
    @ValueSource(strings = {"normal", "safety"})
    void aNewCauseCallsPeopleAgain(String priority) {
        holds = priority.equals("safety") ? Urgency.SAFETY : holds;
        shop.apply(site("rule vent; priority " + priority + "; " + WHEN + FAN + "; " + LAMP + "; end"));
        hold("b1/fan (\"speed\", 3)");
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(50);
        Alarm first = blocked().get(0);
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setAcknowledge(Acknowledge.newBuilder()
                                .setAlarm(first.getId())
                                .setCondition(first.getConditionId())
                                .setBy("ann")));

        hold("b1/lamp (\"on\", 3)");
        release("b1/fan (\"speed\")");
        shop.pass(50);

        assertThat(blocked())
                .singleElement()
                .matches(alarm -> alarm.getText().contains("b1/lamp") && !alarm.hasAcknowledged());
    }

    @Test
    void aLoopWhoseStepsFailCallsPeople() {
        shop.apply(site("rule trim; every 10s; " + WHEN + "put b1/fan (\"speed\", 8); put b1/lamp (\"on\", 1); end"));
        hold("b1/fan (\"speed\", 3)");
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(50);
        assertThat(blocked()).singleElement().matches(alarm -> alarm.getSubject()
                .equals("trim"));

        shop.sample("b1/co2", "ppm", 400);
        shop.pass(15);
        assertThat(blocked()).isEmpty();
    }

    private SiteFiles site(String rules) {
        return shop.edited("bag b1/notes\n", "bag b1/notes\n" + rules + "\n");
    }

    private void hold(String output) {
        shop.await(shop.send("hold " + output + " as client:permit", holds));
        shop.pass(2);
    }

    private void release(String output) {
        shop.await(shop.send("release " + output + " as client:permit", holds));
    }

    private void jam(String device, boolean begins) {
        shop.campus.fault(Target.DEVICE, device, Fault.Action.JAM, begins);
    }

    private void disable(long forMs) {
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder()
                                .setRule("vent")
                                .setForMs(forMs)
                                .setBy("bo")));
    }

    private List<Alarm> blocked() {
        return status().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("blocked"))
                .toList();
    }

    private ShardStatus status() {
        return shop.ask("b1", ShardRequest.newBuilder().setStatus(true)).getStatus();
    }
}
