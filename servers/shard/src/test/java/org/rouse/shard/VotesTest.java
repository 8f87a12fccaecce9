package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Vote;
import org.rouse.tuples.Value;

/** What devices say between a prepare and the end of its part, and what the shard makes of it. */
class VotesTest {
    private static final String PUT_FAN = "put a/fan (\"v\", 1)";

    private final TestCampus campus = new TestCampus();
    private final TestGateway gateway = campus.gateway("a");

    @Test
    void aWithdrawalAfterAnOkAborts() {
        List<ShardReply> reply = pause("put a/lamp (\"v\", 1)");
        gateway.vote("a/lamp", Vote.newBuilder().setNumber(1).setAnswer(Vote.Answer.WITHDRAWN));

        assertAbortedFor(reply, "a/lamp");
    }

    @Test
    void aReadingThatBreaksALineAbortsEvenIfTheWithdrawalIsLost() {
        gateway.sample("a/co2", 11);
        List<ShardReply> reply = pause("rd a/co2 (\"v\", > 10)");
        gateway.sample("a/co2", 5);

        assertAbortedFor(reply, "a/co2");
    }

    @Test
    void aReadingThatAnotherLineUsesMustKeepItsVeryValue() {
        gateway.sample("a/co2", 11);
        List<ShardReply> reply = pause("rd a/co2 (\"v\", ?ppm > 10); put a/lamp (\"v\", ?ppm)");
        gateway.sample("a/co2", 12);

        assertAbortedFor(reply, "a/co2");
    }

    @Test
    void aReadingThatAClientBindsMustKeepItsVeryValueThoughNoOtherLineUsesIt() {
        gateway.sample("a/co2", 11);
        List<ShardReply> reply = pause("rd a/co2 (\"v\", ?ppm)");
        gateway.sample("a/co2", 12);

        assertAbortedFor(reply, "a/co2");
    }

    @Test
    void anEventThatExpiresAfterItsOkAborts() {
        gateway.sample("a/reader", 7);
        campus.pass(59_700);
        List<ShardReply> reply = pause("get a/reader (\"v\", 7)");
        campus.pass(400);

        assertAbortedFor(reply, "a/reader");
    }

    @Test
    void aWipeAfterAnOkAborts() {
        List<ShardReply> reply = pause("put a/lamp (\"v\", 1)");
        wipe("a/lamp");

        assertAbortedFor(reply, "a/lamp");
    }

    @Test
    void aRepeatOfAnOldOkDoesNotMakeItFresh() {
        gateway.sample("a/co2", 11);
        List<ShardReply> reply = pause("rd a/co2 (\"v\", > 10)");
        campus.pass(2_000);
        gateway.mute.add("a/co2");
        gateway.mute.remove("a/fan");
        campus.pass(100);
        gateway.vote("a/co2", Vote.newBuilder().setNumber(1).setSample(1));
        campus.pass(100);
        assertThat(reply).isEmpty();

        gateway.mute.clear();
        campus.pass(100);
        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void anOkOfAnEarlierIncarnationDoesNotCount() {
        wipe("a/fan");
        List<ShardReply> reply = campus.submit(PUT_FAN);
        campus.pass(100);

        assertThat(gateway.told).contains("prepare a/fan");
        assertThat(reply).isEmpty();
    }

    @Test
    void aSampleWaitsForThoseBeforeIt() {
        for (int number : List.of(2, 1)) {
            assertThat(campus.tuples("a/reader")).isEmpty();
            Sample.Builder event = Sample.newBuilder().setNumber(number).setValue(Protos.data(Value.of(number)));
            gateway.send("a/reader", GatewayItem.newBuilder().setSample(event));
            campus.pass(10);
        }
        assertThat(campus.tuples("a/reader")).containsExactly("(\"v\", 1)", "(\"v\", 2)");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFloorStaysAtAPartThatIsUndecidedOrPending(boolean decided) {
        (decided ? gateway.asleep : gateway.mute).add("a/fan");
        campus.submit(PUT_FAN);
        campus.pass(100);
        campus.submit(PUT_FAN);
        campus.pass(100);

        assertThat(gateway.items)
                .filteredOn(ShardItem::hasPrepare)
                .map(ShardItem::getFloor)
                .containsExactly(1L, 1L);
    }

    @Test
    void aNewLeaderDoesNotGiveOutTheNumberOfAnAbortedPart() {
        pause("put a/lamp (\"v\", 1)");
        campus.log("a").electAnother();
        campus.pass(500);
        gateway.items.clear();
        campus.submit(PUT_FAN);
        campus.pass(10);

        assertThat(gateway.items)
                .filteredOn(ShardItem::hasPrepare)
                .map(item -> item.getPrepare().getNumber())
                .containsExactly(2L);
    }

    @Test
    void aDeviceThatAsksAboutACommittedPartIsToldToCommit() {
        leavePending();
        gateway.vote("a/fan", Vote.newBuilder().setNumber(1));
        campus.pass(10);

        assertThat(gateway.told).containsExactly("commit a/fan");
    }

    @Test
    void aNewLeaderDeliversAPendingPartUnasked() {
        leavePending();
        campus.log("a").electAnother();
        campus.pass(500);

        assertThat(gateway.told).containsExactly("commit a/fan");
    }

    @Test
    void aWipedDevicesPartIsPendingUntilItIsHeardAfterItsSnapshot() {
        leavePending();
        wipe("a/fan");

        ShardItem last = gateway.items.get(gateway.items.size() - 1);
        assertThat(Protos.value(last.getWelcome().getTuples(0).getValue())).isEqualTo(Value.of(1));
        assertThat(last.getFloor()).isEqualTo(2);
        assertThat(pendingParts()).isOne();

        gateway.send(
                "a/fan",
                GatewayItem.newBuilder()
                        .setIncarnation(2)
                        .setSample(Sample.newBuilder().setNumber(1).setKind(Sample.Kind.BOOT)));
        campus.pass(100);
        assertThat(pendingParts()).isZero();
    }

    @Test
    void aWipedDeviceGetsNoSnapshotWhileItsPartIsPreparedForAnotherShard() {
        campus.gateway("b").mute.add("b/fan");
        campus.submit("put b/fan (\"v\", 1); put a/lamp (\"v\", 1)");
        campus.pass(100);
        campus.cutOff.add("b");
        gateway.told.clear();
        wipe("a/lamp");
        assertThat(gateway.told).isEmpty();

        campus.cutOff.clear();
        campus.pass(6_000);
        wipe("a/lamp");
        assertThat(gateway.told).contains("welcome a/lamp");
    }

    @Test
    void aSilentDeviceIsSoughtAloneAndNobodyElseIsWoken() {
        gateway.send("a/fan", GatewayItem.newBuilder().setSilent(true));
        campus.pass(10);
        gateway.told.clear();
        campus.submit(PUT_FAN + "; put a/lamp (\"v\", 1)");
        campus.pass(100);

        assertThat(gateway.told).containsExactly("probe a/fan");
    }

    /** Adds the fan to the lines, and returns when every other device has voted. */
    private List<ShardReply> pause(String lines) {
        campus.pass(10);
        gateway.mute.add("a/fan");
        List<ShardReply> reply = campus.submit(lines + "; " + PUT_FAN);
        campus.pass(100);
        return reply;
    }

    private void assertAbortedFor(List<ShardReply> reply, String bag) {
        gateway.mute.clear();
        campus.pass(100);
        assertThat(decision(reply).getOutcome()).isEqualTo(ABORTED);
        assertThat(decision(reply).getBag()).isEqualTo(bag);
    }

    private void leavePending() {
        gateway.asleep.add("a/fan");
        campus.submit(PUT_FAN);
        campus.pass(100);
        gateway.told.clear();
    }

    private long pendingParts() {
        return campus.ask("a", ShardRequest.newBuilder().setStatus(true))
                .get(0)
                .getStatus()
                .getPendingParts();
    }

    private void wipe(String device) {
        gateway.send(device, GatewayItem.newBuilder().setJoin(8));
        campus.pass(10);
    }
}
