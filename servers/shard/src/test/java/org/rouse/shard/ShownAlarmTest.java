package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Shelve;

/** An order about an alarm says what its sender was shown: console-acts-on-what-was-not-seen. */
class ShownAlarmTest extends RuleAlarmFixture {
    ShownAlarmTest() {
        install("rule hot\nwhen\nrd a/co2 (\"v\", ?v > 10)\ndo\nalarm \"hot\", measured ?v\nend");
        sample(11);
    }

    @Test
    void aNewCauseIsNotAcknowledgedUnseen() {
        String seen = AlarmIds.stamp(alarm());
        sample(5);
        sample(11);

        assertThat(acknowledgeAs(seen).getMistake()).contains("raised again");
        assertThat(alarm().hasAcknowledged()).isFalse();
    }

    @Test
    void aNewReadingOfTheSameCauseStopsNoAcknowledgement() {
        String seen = AlarmIds.stamp(alarm());
        sample(12);
        acknowledgeAs(seen);

        assertThat(alarm().getCount()).isEqualTo(2);
        assertThat(alarm().hasAcknowledged()).isTrue();
    }

    @Test
    void onlyTheShelvingThatWasShownIsReplacedOrEnded() {
        shelveAs("", 60_000);
        String first = AlarmIds.stamp(alarm().getShelved());
        assertThat(shelveAs("", 600_000).getMistake()).contains("ann has shelved it for another 59s");

        shelveAs(first, 600_000);
        assertThat(shelveAs(first, 0).getMistake()).contains("has shelved it");
        shelveAs(AlarmIds.stamp(alarm().getShelved()), 0);
        assertThat(alarm().hasShelved()).isFalse();
    }

    private Alarm alarm() {
        return campus.status("a").getAlarmsList().stream()
                .filter(alarm -> alarm.getSubject().equals("hot"))
                .findFirst()
                .orElseThrow();
    }

    private ShardReply acknowledgeAs(String shown) {
        return ask(ShardRequest.newBuilder().setAcknowledge(orderAs(shown)));
    }

    private ShardReply shelveAs(String shown, long forMs) {
        return ask(ShardRequest.newBuilder()
                .setShelve(Shelve.newBuilder().setAlarm(orderAs(shown)).setForMs(forMs)));
    }

    private Acknowledge.Builder orderAs(String shown) {
        return Acknowledge.newBuilder()
                .setAlarm(alarm().getId())
                .setBy("ann")
                .setWhy("drill")
                .setShown(shown);
    }

    private ShardReply ask(ShardRequest.Builder request) {
        List<ShardReply> reply = campus.ask("a", request);
        campus.pass(100);
        return reply.get(0);
    }
}
