package org.rouse.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;
import static org.rouse.gateway.TestCell.device;
import static org.rouse.gateway.TestCell.op;
import static org.rouse.gateway.scheduler.Tuning.Column.BURSTY;
import static org.rouse.gateway.scheduler.Tuning.Column.CALM;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.gateway.scheduler.TuningParameter;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point.Role;
import org.rouse.textbook.Protocols;
import org.rouse.tuples.Value;
import org.rouse.wire.HardwareId;
import org.rouse.wire.WakeAddress;

class SchedulerTest {
    private static final Link LINK = new Link(2, 0.15);

    @Test
    void aRoomCostsLessTimeAndChargeThanUnderTheTextbook() {
        double[] ours = roomCosts(Protocol.WAKE_AWARE);
        double[] textbook = roomCosts(Protocols.TEXTBOOK);
        for (int cost = 0; cost < ours.length; cost++) {
            assertThat(ours[cost]).isLessThan(0.8 * textbook[cost]);
        }
    }

    @Test
    void aRuleOf120ActuatorsDropsNothingWakesEachAFewTimesAndLetsASmallRuleThrough() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 122, LINK);
        long dropped = cell.hardware.use().droppedFrames();
        Transaction wide = cell.command(0, 120, 1);
        cell.clock.advance(SECOND / 10);
        Transaction small = cell.command(120, 122, 1);
        cell.runUntil(wide::isApplied, 10 * SECOND);
        assertThat(small.decidedUs - small.begunUs).isBetween(0L, (wide.decidedUs - wide.begunUs) / 3);
        assertThat(cell.hardware.use().droppedFrames()).isEqualTo(dropped);
        assertThat(cell.hardware.use().droppedCalls()).isZero();
        assertThat(cell.finish().values()).allSatisfy(energy -> {
            assertThat(energy.wakeCalls()).isLessThan(20);
            assertThat(energy.extraAwakeMs()).isLessThan(600);
        });
    }

    @Test
    void devicesWhoseGroupsChangedWhileTheirGatewayDiedAreSlowOnlyOnce() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 3, new Link(1, 0));
        cell.startGateway("backup");
        cell.shard
                .devices
                .values()
                .forEach(device ->
                        device.spec = device.spec.toBuilder().addGroups(7).build());
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(5 * SECOND);
        List<Long> tookUs = new ArrayList<>();
        for (int value = 1; value <= 2; value++) {
            Transaction command = cell.command(0, 3, value);
            cell.clock.advance(10 * SECOND);
            tookUs.add(command.decidedUs - command.begunUs);
        }
        assertThat(tookUs.get(0)).isGreaterThan(SECOND / 10);
        assertThat(tookUs.get(1)).isBetween(0L, SECOND / 20);
    }

    @Test
    void aCellServesAgainWhenItsRadioAndDevicesReturnAfterAMinute() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 20, LINK);
        List<Transaction> waiting = new ArrayList<>();
        for (boolean off : List.of(true, false)) {
            cell.unplugged = off;
            for (int index = 0; index < 20; index++) {
                cell.fault("a" + index, Action.KILL, off);
                waiting.add(cell.command(index, index + 1, off ? 1 : 2));
            }
            cell.clock.advance((off ? 75 : 10) * SECOND);
            assertThat(waiting).allMatch(transaction -> transaction.isApplied() != off);
        }
    }

    @Test
    void aDeviceThatMissedItsInvitationSoonVotesAtCalls() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));
        cell.deaf.add(HardwareId.of("a0"));
        cell.command(0, 1, 0);
        cell.clock.advance(SECOND / 5);
        cell.deaf.clear();
        for (int value = 1; value <= 8; value++) {
            cell.clock.advance(2 * SECOND);
            cell.command(0, 1, value);
        }
        assertThat(cell.shard.covered).isPositive();
    }

    @Test
    void aDeviceThatCannotGuessItsPartIsAskedEvenOnAPathThatLosesNothing() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));
        for (int value = 0; value < 300; value++) {
            cell.command(0, 1, value);
            cell.clock.advance(20 * SECOND);
        }
        var twice = List.of(TestCell.op(Verb.PUT, 1), TestCell.op(Verb.PUT, 2));
        cell.runUntil(cell.shard.begin(Map.of("a0", twice), Urgency.NORMAL)::isApplied, 5 * SECOND);

        var next = cell.command(0, 1, 3);
        cell.runUntil(() -> next.committed, SECOND / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void slowCallsOverAPoorPathDoNotGoOnWithoutAFrame(int hops) {
        var slowCalls = new Settings.Radio(Duration.ZERO, Duration.ofMillis(50), 0, 0);
        var far = device("a0", Role.ACTUATOR, new Link(hops, 0.2), true);
        Tuning asInBursts =
                Tuning.DEFAULT.with(TuningParameter.ASK_IF, CALM, Tuning.DEFAULT.value(TuningParameter.ASK_IF, BURSTY));
        TestCell cell = new TestCell(Protocol.WAKE_AWARE, asInBursts, 1, slowCalls, List.of(far));
        for (int probes = 0; probes < 10; probes++) {
            cell.shard.probe("a0");
            cell.clock.advance(10 * SECOND);
        }
        cell.fault("a0", Action.KILL, true);
        cell.shard.probe("a0");
        cell.clock.advance(SECOND);
        int frames = cell.framesSent;
        int calls = cell.callsMade;
        cell.clock.advance(5 * SECOND);

        assertThat(cell.callsMade - calls).isPositive().isLessThan(8 * (cell.framesSent - frames));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aDeviceThatNoLongerVotesAtItsCallsIsSentAFrame(int hops) {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(hops, 0));
        for (int value = 0; value < 20; value++) {
            cell.command(0, 1, value);
            cell.clock.advance(3 * SECOND);
        }
        cell.fault("a0", Action.KILL, true);
        int frames = cell.framesSent;
        cell.command(0, 1, 50);
        cell.clock.advance(SECOND);

        assertThat(cell.framesSent).isGreaterThan(frames);
    }

    @Test
    void aDeviceThatHasLostItsBriefSaysSoAndOffersAgainOnceItIsTold() {
        Link perfect = new Link(1, 0);
        var sensor =
                new TestCell.Installed(device("s", Role.EVENT, perfect, true).device(), perfect, List.of(1));
        TestCell cell = new TestCell(Protocol.WAKE_AWARE, 1, Settings.Radio.DEFAULT, List.of(sensor));
        cell.deaf.add(HardwareId.of("s"));
        cell.fault("s", Action.KILL, true);
        cell.fault("s", Action.KILL, false);
        cell.clock.advance(5 * SECOND);
        raise(cell, 0);
        cell.clock.advance(5 * SECOND);
        assertThat(cell.lines(DeviceLine.Event.LOCK)).isEmpty();

        cell.deaf.clear();
        cell.clock.advance(5 * SECOND);
        raise(cell, 1);
        cell.clock.advance(SECOND);
        assertThat(cell.lines(DeviceLine.Event.LOCK)).hasSize(1);
    }

    @Test
    void mostVotesAnswerTheWakeCallAndEachDeviceActsOnTheValueInItsCommit() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 3, LINK);
        for (int value = 0; value < 100; value++) {
            cell.command(0, 3, value);
            cell.clock.advance(5 * SECOND);
        }
        assertThat(cell.shard.covered).isGreaterThan(150);
        assertThat(cell.lines(DeviceLine.Event.ACT))
                .filteredOn(line -> line.device().equals("a0"))
                .extracting(line -> requireNonNull(line.tuple()).get(1))
                .isEqualTo(IntStream.range(0, 100).mapToObj(Value::of).toList());
    }

    @Test
    void aVoteThatNobodyWantedIsReleasedWithoutCallsThatWouldDrawMore() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(3, 0.2));
        for (int value = 0; value < 20; value++) {
            cell.command(0, 1, value);
            cell.clock.advance(5 * SECOND);
        }
        int before = cell.lines(DeviceLine.Event.OFFER).size();
        var stray = cell.hardware.attach();
        for (int call = 0; call < 40; call++) {
            stray.wake(call, List.of(new WakeAddress.Device(HardwareId.of("a0", 1))));
            cell.clock.advance(10 * SECOND);
        }
        assertThat(cell.lines(DeviceLine.Event.OFFER).size() - before).isBetween(10, 40);
        assertThat(cell.hardware.devices().locked()).isZero();
    }

    @Test
    void aSleeperOnAGoodPathIsCalledAboutOnceForItsRelease() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 30, new Link(1, 0));
        Transaction wide = cell.command(0, 30, 1);
        wide.held = true;
        cell.clock.advance(SECOND * 4 / 5);
        assertThat(cell.hardware.devices().locked()).isEqualTo(30);
        cell.shard.decide(wide, false);
        cell.clock.advance(5 * SECOND);
        assertThat(cell.hardware.devices().locked()).isZero();
        assertThat(cell.finish().values().stream().mapToLong(Energy::wakeCalls).sum())
                .isLessThan(3 * 30);
    }

    @Test
    void aDeadDeviceDoesNotSlowTheRestOfItsCell() {
        assertThat(meanWaitUs(true)).isLessThan(1.2 * meanWaitUs(false));
    }

    @Test
    void aHotDeviceIsServedInTurnsAndSleepsBetweenThem() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0.15));
        List<Transaction> all = new ArrayList<>();
        for (int value = 0; value < 1_000; value++) {
            all.add(cell.command(0, 1, value));
            cell.clock.advance(SECOND / 25);
        }
        cell.runUntil(() -> all.stream().allMatch(Transaction::isApplied), 3 * SECOND);
        assertThat(all).allMatch(transaction -> transaction.decidedUs - transaction.begunUs < SECOND);
        assertThat(cell.finish().values())
                .allSatisfy(energy -> assertThat(energy.extraAwakeMs()).isLessThan(0.35 * 40_000));
    }

    @Test
    void aSafetyRulePassesABacklog() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 101, LINK);
        List<Transaction> backlog = IntStream.range(0, 50)
                .mapToObj(pair -> cell.command(2 * pair, 2 * pair + 2, 1))
                .toList();
        cell.clock.advance(SECOND / 10);
        Transaction safety = cell.shard.begin(Map.of("a100", List.of(op(Verb.PUT, 1))), Urgency.SAFETY);
        cell.runUntil(() -> safety.committed, SECOND);
        assertThat(backlog.stream().filter(transaction -> !transaction.committed))
                .hasSizeGreaterThan(25);
    }

    @Test
    void aNewGatewayMeetsManyDevicesWithShortWindowsAtOnce() {
        var devices = IntStream.range(0, 30)
                .mapToObj(index -> device("a" + index, Role.ACTUATOR, new Link(1, 0.1), false, Duration.ofSeconds(1)))
                .toList();
        TestCell cell = new TestCell(Protocol.WAKE_AWARE, 1, Settings.Radio.DEFAULT, devices);
        cell.wires.cut.add(ShardFront.CELL);
        cell.startGateway("backup");
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(4 * SECOND);
        cell.shard.devices.keySet().forEach(cell.shard::probe);
        cell.runUntil(
                () -> cell.shard.devices.values().stream().noneMatch(device -> device.reachableMs.isEmpty()),
                3 * SECOND);
    }

    private static double[] roomCosts(Protocol protocol) {
        TestCell cell = TestCell.ofActuators(protocol, 4, LINK);
        double waitUs = 0;
        for (int value = 0; value < 100; value++) {
            Transaction transaction = cell.command(0, 4, value);
            cell.clock.advance(5 * SECOND);
            assertThat(transaction.isApplied()).isTrue();
            waitUs += (double) (transaction.decidedUs - transaction.begunUs);
        }
        return new double[] {
            waitUs, cell.finish().values().stream().mapToDouble(Energy::extraUc).sum()
        };
    }

    private static double meanWaitUs(boolean besideADeadDevice) {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 4, LINK);
        cell.fault("a3", Action.KILL, true);
        if (besideADeadDevice) {
            cell.command(3, 4, 1);
        }
        double sumUs = 0;
        for (int value = 0; value < 200; value++) {
            Transaction transaction = cell.command(0, 3, value);
            cell.clock.advance(SECOND);
            assertThat(transaction.committed).isTrue();
            sumUs += (double) (transaction.decidedUs - transaction.begunUs);
        }
        return sumUs / 200;
    }

    private static void raise(TestCell cell, int event) {
        cell.hardware.devices().stimulate(new Stimulus(0, 0, "s", "p", Value.of(event), List.of()));
    }
}
