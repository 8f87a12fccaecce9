package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;
import static org.rouse.gateway.TestCell.device;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.Vote;
import org.rouse.record.DeviceLine;
import org.rouse.record.DeviceLine.Event;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point.Role;
import org.rouse.textbook.Protocols;
import org.rouse.tuples.Value;
import org.rouse.wire.HardwareId;

class SessionTest {
    private static final Link LINK = new Link(2, 0.2);
    private static final Link PERFECT = new Link(1, 0);

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void locksThatANewLeadersFloorHasPassedEndWithinSeconds(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 15, LINK);
        lockAll(cell);
        cell.shard.devices.values().forEach(device -> device.pieces.clear());
        cell.shard.front.failOver("coordinator-3");
        cell.runUntil(() -> cell.hardware.devices().locked() == 0, 5 * SECOND);
        assertThat(cell.lines(Event.ACT)).noneMatch(line -> line.number() != 0);
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void theBackupDeliversWhatTheDeadGatewayLeftWithNoNewJoin(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 15, LINK);
        cell.startGateway("backup");
        Transaction transaction = lockAll(cell);
        cell.wires.cut.add(ShardFront.CELL);
        cell.shard.decide(transaction, true);
        cell.shard.front.passCellTo("backup");
        cell.runUntil(() -> cell.hardware.devices().locked() == 0, 5 * SECOND);
        cell.runUntil(transaction::isApplied, 5 * SECOND);
        assertThat(cell.shard.devices.values()).allMatch(device -> device.incarnation == 1);
    }

    @Test
    void theBackupWakesNobodyForCommitsThatLackOnlyTheirAcknowledgements() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 15, PERFECT);
        cell.startGateway("backup");
        Transaction transaction = cell.command(0, 15, 7);
        cell.runUntil(() -> transaction.committed && cell.hardware.devices().locked() == 0, 5 * SECOND);
        cell.wires.cut.add(ShardFront.CELL);
        int calls = cell.callsMade;
        cell.shard.front.passCellTo("backup");
        cell.runUntil(transaction::isApplied, 5 * SECOND);
        assertThat(cell.callsMade).isEqualTo(calls);
    }

    @Test
    void everyBatchEchoesTheClockOfItsOwnLeaderALittleBehind() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        lockAll(cell);
        cell.shard.front.failOver("coordinator-3");
        int before = cell.shard.front.echoLagsUs.size();
        cell.clock.advance(60 * SECOND);
        assertThat(cell.shard.front.echoLagsUs).hasSizeGreaterThan(before).allMatch(us -> us >= 0 && us < 10_000);
    }

    @Test
    void aBackupDoesNotReleaseALockThatItKnowsNothingOf() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        cell.startGateway("backup");
        lockAll(cell);
        cell.wires.cut.add(ShardFront.CELL);
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(10 * SECOND);
        assertThat(cell.hardware.devices().locked()).isOne();
    }

    @Test
    void theTextbookAnswersADeviceThatAsksForAnOverdueCommitWithACopyForEachHop() {
        TestCell cell = TestCell.ofActuators(Protocols.TEXTBOOK, 1, new Link(3, 0));
        Transaction transaction = lockAll(cell);
        cell.unheard.add(HardwareId.of("a0", 1));
        cell.runUntil(() -> !cell.withheld.isEmpty(), 2 * SECOND);
        cell.fault("a0", Action.KILL, true);
        cell.shard.decide(transaction, true);
        cell.clock.advance(3 * SECOND);

        int sent = cell.framesSent;
        cell.withheld.get(0).run();
        assertThat(cell.framesSent).isEqualTo(sent + 3);
    }

    @Test
    void aLockThatANewLeadersFloorHasNotPassedEndsThoughTheDeviceIsNotHeardAsking() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        lockAll(cell);
        Transaction lost = lockAll(cell);
        cell.unheard.add(HardwareId.of("a0", 1));
        cell.shard.device("a0").pieces.remove(lost.pieces.get(0).number);
        cell.shard.front.failOver("coordinator-3");
        cell.clock.advance(SECOND);
        assertThat(cell.lines(Event.UNLOCK)).extracting(DeviceLine::number).containsExactly(lost.pieces.get(0).number);
    }

    @Test
    void aWithdrawalAfterAnOkReachesTheShard() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        Transaction transaction = lockAll(cell);
        cell.fault("a0", Action.OVERRIDE, true);
        cell.clock.advance(SECOND);
        assertThat(transaction.answer).isEqualTo(Vote.Answer.WITHDRAWN);
    }

    @Test
    void aDeviceOfAnEarlierIncarnationIsSentToJoinAgain() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        cell.shard.device("a0").incarnation = 2;
        cell.shard.front.passCellTo(ShardFront.CELL);
        cell.clock.advance(SECOND);
        Transaction transaction = cell.command(0, 1, 1);
        cell.clock.advance(10 * SECOND);
        assertThat(transaction.committed).isFalse();
        assertThat(cell.shard.device("a0").incarnation).isEqualTo(3);
    }

    @Test
    void aLateCopyOfAnEarlierJoinStartsNoIncarnation() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        List<Runnable> firstLife = List.copyOf(cell.echoes);
        cell.fault("a0", Action.WIPE, true);
        cell.fault("a0", Action.WIPE, false);
        cell.clock.advance(10 * SECOND);
        firstLife.forEach(Runnable::run);
        cell.clock.advance(SECOND);
        assertThat(cell.shard.device("a0").incarnation).isEqualTo(2);
    }

    @Test
    void aLostBatchOpensANewSession() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        int rosters = cell.shard.front.rosters;
        cell.shard.front.losesNextBatch = true;
        cell.runUntil(cell.command(0, 1, 1)::isApplied, 3 * SECOND);
        assertThat(cell.shard.front.rosters).isEqualTo(rosters + 1);
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void withoutALeaderForThreeSecondsTheRadioFallsSilent(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 1, PERFECT);
        cell.fault("a0", Action.KILL, true);
        cell.command(0, 1, 1);
        cell.clock.advance(SECOND / 10);
        cell.wires.cut.add(ShardFront.CELL);
        cell.clock.advance(3_100_000);
        int sent = cell.framesSent;
        cell.clock.advance(60 * SECOND);
        assertThat(cell.framesSent).isEqualTo(sent);
    }

    @Test
    void aSampleHeardDuringAnElectionReachesTheNewLeaderWithoutTheDevice() {
        var devices = List.of(device("s", Role.SENSOR, PERFECT, true));
        TestCell cell = new TestCell(Protocol.WAKE_AWARE, 1, Settings.Radio.DEFAULT, devices);
        ToyShard.Device sensor = cell.shard.device("s");
        long logged = sensor.logged;
        cell.shard.front.failOver("coordinator-1");
        cell.hardware.devices().stimulate(new Stimulus(1, 0, "s", "p", Value.of(7), List.of()));
        cell.clock.advance(SECOND / 20);
        cell.fault("s", Action.KILL, true);
        assertThat(sensor.logged).isEqualTo(logged);
        cell.runUntil(() -> sensor.logged == logged + 1, SECOND);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1500000, 0"})
    void anOfferHeardDuringAnElectionFollowsItsSampleUnlessItIsOld(long electionUs, int offers) {
        var alone = device("s", Role.SENSOR, PERFECT, true);
        var devices = List.of(new TestCell.Installed(alone.device(), PERFECT, List.of(1)));
        TestCell cell = new TestCell(Protocol.WAKE_AWARE, 1, Settings.Radio.DEFAULT, devices);
        ToyShard.Device sensor = cell.shard.device("s");
        long logged = sensor.logged;
        long next = sensor.next;

        cell.shard.front.failOver("coordinator-1");
        cell.wires.cut.add(ShardFront.CELL);
        cell.hardware.devices().stimulate(new Stimulus(1, 0, "s", "p", Value.of(7), List.of()));
        cell.clock.advance(SECOND / 20);
        cell.fault("s", Action.KILL, true);
        cell.clock.advance(electionUs);
        cell.wires.cut.remove(ShardFront.CELL);
        cell.runUntil(() -> sensor.logged == logged + 1, SECOND);

        assertThat(sensor.next - next).as("numbers spent on offers").isEqualTo(offers);
    }

    @Test
    void garbageStrangersAndADeposedLeaderChangeNothing() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, PERFECT);
        int rosters = cell.shard.front.rosters;
        ToGateway.Builder standby = ToGateway.newBuilder()
                .setCell(ShardFront.CELL)
                .setBuilding(ShardFront.BUILDING)
                .setStandby(true);
        tell(cell, "coordinator-1", new byte[] {-1, -1, -1});
        tell(cell, "other/gw", standby.setTerm(9).build().toByteArray());
        tell(cell, "coordinator-1", standby.setTerm(0).build().toByteArray());
        cell.runUntil(cell.command(0, 1, 1)::isApplied, 3 * SECOND);
        assertThat(cell.gateway.droppedMessages()).isEqualTo(2);
        assertThat(cell.shard.front.rosters).isEqualTo(rosters);
    }

    private static void tell(TestCell cell, String from, byte[] message) {
        cell.wires.node(from).send(ShardFront.CELL, Gateway.MAILBOX, message);
    }

    private static Transaction lockAll(TestCell cell) {
        Transaction transaction = cell.command(0, cell.shard.devices.size(), 1);
        transaction.held = true;
        cell.runUntil(() -> transaction.pieces.stream().allMatch(piece -> piece.ok), 10 * SECOND);
        return transaction;
    }
}
