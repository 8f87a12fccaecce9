package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;
import static org.rouse.gateway.TestCell.device;
import static org.rouse.gateway.TestCell.op;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;
import org.rouse.record.DeviceLine;
import org.rouse.record.DeviceLine.Event;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.site.Point.Role;
import org.rouse.wire.HardwareId;

class DeliveryTest {
    private static final Link WORST = new Link(3, 0.2);
    private static final Link NEAR = new Link(1, 0.1);

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void onTheWorstPathWithRepeatsAndLateFramesEveryPartActsOnceInOrderAndNobodyIsCalledSilent(Protocol protocol) {
        var radio = new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0.05, 0.05);
        var devices = IntStream.range(0, 3)
                .mapToObj(index -> device("a" + index, Role.ACTUATOR, WORST, true))
                .toList();
        TestCell cell = new TestCell(protocol, 1, radio, devices);
        for (int value = 1; value <= 100; value++) {
            cell.runUntil(cell.command(0, 3, value)::isApplied, 10 * SECOND);
        }
        cell.shard.devices.forEach((name, device) -> {
            assertThat(cell.lines(Event.ACT).stream()
                            .filter(line -> line.device().equals(name) && line.number() != 0)
                            .map(DeviceLine::number))
                    .hasSize(100)
                    .isSorted()
                    .doesNotHaveDuplicates();
            assertThat(device.silentAtUs).isEmpty();
        });
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void aDeadDeviceIsCalledSilentAndThenReachableWhenItIsBack(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 2, WORST);
        ToyShard.Device dead = cell.shard.device("a0");
        cell.fault("a0", Action.KILL, true);
        Transaction stuck = cell.command(0, 2, 1);
        cell.runUntil(() -> !dead.silentAtUs.isEmpty(), 5 * SECOND);
        assertThat(cell.shard.device("a1").silentAtUs).isEmpty();
        cell.shard.decide(stuck, false);
        cell.runUntil(() -> cell.hardware.devices().locked() == 0, 5 * SECOND);
        cell.fault("a0", Action.KILL, false);
        cell.runUntil(() -> dead.reachableMs.contains(0), 5 * SECOND);
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void aDeviceWhoseRepliesAreLostStaysInsideItsAllowanceWhileItIsProbed(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 1, NEAR);
        cell.unheard.add(HardwareId.of("a0"));
        for (int second = 0; second < 4 * 3600; second += 5) {
            cell.shard.probe("a0");
            cell.clock.advance(5 * SECOND);
        }
        assertThat(cell.shard.device("a0").silentAtUs).isNotEmpty();
        assertThat(cell.finish().values()).allSatisfy(energy -> {
            assertThat(energy.wakeCalls()).isGreaterThan(100);
            assertThat(energy.extraUc()).isLessThan(energy.allowanceUcADay() / 6);
        });
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void aDeviceThatLosesPowerAfterItsVoteActsWhenItIsBack(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 1, WORST);
        Transaction transaction = cell.command(0, 1, 1);
        transaction.held = true;
        cell.runUntil(() -> transaction.pieces.get(0).ok, 5 * SECOND);
        cell.fault("a0", Action.KILL, true);
        cell.shard.decide(transaction, true);
        cell.clock.advance(90 * 60 * SECOND);
        assertThat(cell.framesSent).isLessThan(3_000);
        cell.fault("a0", Action.KILL, false);
        cell.runUntil(transaction::isApplied, 10 * SECOND);
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void aDeviceWithoutAWakeReceiverIsMetInItsWindowAndThenAnswersQuickly(Protocol protocol) {
        var devices = List.of(device("a0", Role.ACTUATOR, NEAR, false));
        TestCell cell = new TestCell(protocol, 1, Settings.Radio.DEFAULT, devices);
        cell.clock.advance(3600 * SECOND);
        List<Integer> reachableMs = cell.shard.device("a0").reachableMs;
        for (int probes = 0; probes < 2 && reachableMs.isEmpty(); probes++) {
            cell.shard.probe("a0");
            cell.clock.advance(5_200_000);
        }
        assertThat(reachableMs).isNotEmpty().allMatch(ms -> ms > 5_000);
        Transaction transaction = cell.command(0, 1, 1);
        cell.runUntil(() -> transaction.committed, SECOND);
        cell.runUntil(transaction::isApplied, 3 * SECOND);
    }

    @Test
    void aPongThatWasOvertakenDoesNotMoveTheWindowsOfItsDevice() {
        var devices = List.of(device("a0", Role.ACTUATOR, new Link(1, 0), false));
        TestCell cell = new TestCell(Protocol.WAKE_AWARE, 1, Settings.Radio.DEFAULT, devices);
        List<Integer> reachableMs = cell.shard.device("a0").reachableMs;
        cell.unheard.add(HardwareId.of("a0", 1));
        probeUntil(cell, () -> !cell.withheld.isEmpty());
        cell.unheard.clear();
        probeUntil(cell, () -> !reachableMs.isEmpty());
        cell.clock.advance(3 * SECOND);
        cell.withheld.forEach(Runnable::run);
        cell.clock.advance(60 * SECOND);

        cell.runUntil(cell.command(0, 1, 1)::isApplied, 11 * SECOND);
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void aPartLongerThanAFrameGoesInPiecesAndOneThatNoDeviceCouldHoldIsRefused(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 1, new Link(2, 0.2));
        var put = op(Verb.PUT, 1_000_000);
        cell.runUntil(
                cell.shard.begin(Map.of("a0", Collections.nCopies(60, put)), Urgency.NORMAL)::isApplied, 10 * SECOND);
        Transaction tooLong = cell.shard.begin(Map.of("a0", Collections.nCopies(300, put)), Urgency.NORMAL);
        cell.clock.advance(SECOND / 10);
        assertThat(tooLong.answer).isEqualTo(Vote.Answer.REFUSED);
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void aWipedDeviceJoinsAgainAndIsCommanded(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 1, WORST);
        cell.fault("a0", Action.WIPE, true);
        cell.fault("a0", Action.WIPE, false);
        ToyShard.Device device = cell.shard.device("a0");
        cell.runUntil(() -> device.incarnation == 2 && device.logged > 0, 60 * SECOND);
        cell.runUntil(cell.command(0, 1, 1)::isApplied, 5 * SECOND);
    }

    private static void probeUntil(TestCell cell, BooleanSupplier done) {
        for (int probes = 0; probes < 200 && !done.getAsBoolean(); probes++) {
            cell.shard.probe("a0");
            cell.clock.advance(SECOND / 4);
        }
        assertThat(done.getAsBoolean()).isTrue();
    }
}
