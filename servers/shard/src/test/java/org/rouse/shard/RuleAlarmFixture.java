package org.rouse.shard;

import java.util.List;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Shelve;
import org.rouse.rules.RuleFile;

/** A campus with a rule called {@code hot}, and an operator at its alarms. */
abstract class RuleAlarmFixture {
    TestCampus campus = new TestCampus(1_800_000_000_000_000L);

    /** With what the rule declares of its numbers, as the catalog would compile it. */
    static BuildingPlan.Builder planOf(String rule) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder().addRules(rule);
        RuleFile.RuleTemplate written = RuleFile.parse(rule).rules().get(0);
        plan.addAlarmNumbersBuilder()
                .setRule(written.rule().name())
                .addAllMeasured(written.alarmNumbers().measured())
                .addAllNamed(written.alarmNumbers().named());
        return plan;
    }

    final void install(String rule) {
        if (rule.contains(" b/")) {
            campus.install(rule);
        } else {
            campus.installWith(planOf(rule));
        }
        campus.pass(2_000);
    }

    final void submit(String lines) {
        campus.submit(lines);
        campus.pass(2_000);
    }

    final void sample(long reading) {
        campus.gateway("a").sample("a/co2", reading);
        campus.pass(2_000);
    }

    final void tell(long number, Sample.Kind kind) {
        campus.gateway("a")
                .send(
                        "a/co2",
                        GatewayItem.newBuilder()
                                .setSample(Sample.newBuilder().setNumber(number).setKind(kind)));
    }

    final void acknowledge(long id) {
        campus.ask("a", ShardRequest.newBuilder().setAcknowledge(order(id)));
        campus.pass(100);
    }

    final void shelve(long id) {
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setShelve(Shelve.newBuilder().setAlarm(order(id)).setForMs(3_600_000)));
        campus.pass(100);
    }

    final void disable(long forMs) {
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder()
                                .setRule("hot")
                                .setForMs(forMs)
                                .setBy("bo")));
        campus.pass(100);
    }

    private static Acknowledge.Builder order(long id) {
        return Acknowledge.newBuilder().setAlarm(id).setBy("ann").setWhy("seen to");
    }

    final List<String> shown() {
        return campus.status("a").getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("raised"))
                .map(RuleAlarmFixture::describe)
                .toList();
    }

    private static String describe(Alarm alarm) {
        return alarm.getId() + " " + alarm.getText()
                + (alarm.getLatestText().isEmpty() ? "" : ", now " + alarm.getLatestText())
                + (alarm.getCauseEnded() ? ", returned" : "")
                + (alarm.hasAcknowledged() ? ", acknowledged" : "")
                + (alarm.hasShelved() ? ", shelved" : "");
    }
}
