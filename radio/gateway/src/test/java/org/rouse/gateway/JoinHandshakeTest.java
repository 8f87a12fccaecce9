package org.rouse.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.gateway.TestCell.Installed;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.site.Point;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.HardwareId;
import org.rouse.wire.Uplink;

class JoinHandshakeTest {
    private static final int DEVICES = 130;

    private final TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, DEVICES, new Link(2, 0.1));

    @Test
    void aFullCellJoinsInTurnsAndNoDevicePaysAFiftiethOfADay() {
        cell.clock.advance(SECOND);
        assertThat(cell.lines(DeviceLine.Event.RESTORE).stream()
                        .collect(groupingBy(line -> line.atUs() / SECOND, counting())))
                .allSatisfy((second, joins) -> assertThat(joins).isLessThan(15));
        assertThat(cell.all(RecordLine.ColdStart.class)).singleElement().satisfies(dearest -> assertThat(dearest.days())
                .isLessThan(0.02));
    }

    @Test
    void theFirstFrameAfterTheJoinOfAWipedDeviceThatIsBeingSoughtHasItsChallenge() {
        Installed far = TestCell.device("a0", Point.Role.ACTUATOR, new Link(3, 0), false, Duration.ofSeconds(1));
        for (long seed = 1; seed <= 5; seed++) {
            TestCell small = new TestCell(Protocol.WAKE_AWARE, seed, Settings.Radio.DEFAULT, List.of(far));
            small.fault("a0", Action.WIPE, true);
            small.command(0, 1, 5);
            small.clock.advance(SECOND / 5);
            small.echoes.clear();
            small.fault("a0", Action.WIPE, false);
            for (int steps = 0; small.echoes.isEmpty() && steps < 100_000; steps++) {
                small.frames.clear();
                small.clock.advance(100);
            }
            small.clock.advance(SECOND);

            assertThat(small.itemsOf(small.frames.get(0), "a0", 0))
                    .as("seed %d", seed)
                    .hasAtLeastOneElementOfType(Downlink.Challenge.class);
        }
    }

    @Test
    void aWipedDeviceThatIsSoughtForACommitStillGetsItsChallenge() {
        var contended = new Settings.Radio(Duration.ZERO, Duration.ofMillis(50), 0, 0, Settings.Access.CSMA, 0);
        for (long seed = 1; seed <= 5; seed++) {
            Installed far = TestCell.device("a0", Point.Role.ACTUATOR, new Link(3, 0.15), false, Duration.ofSeconds(1));
            TestCell small = new TestCell(Protocol.WAKE_AWARE, seed, contended, List.of(far));
            small.startGateway("backup");
            ToyShard.Transaction command = small.command(0, 1, 5);
            small.runUntil(() -> command.decidedUs >= 0, 30 * SECOND);
            small.fault("a0", Action.WIPE, true);
            // The backup does not know its windows, so it seeks it without a pause.
            small.wires.cut.add(ShardFront.CELL);
            small.shard.front.passCellTo("backup");
            small.clock.advance(SECOND);
            small.fault("a0", Action.WIPE, false);
            small.clock.advance(8 * SECOND);

            assertThat(small.lines(DeviceLine.Event.RESTORE))
                    .as("seed %d", seed)
                    .hasSize(2);
        }
    }

    @Test
    void aLateJoinOfAnEarlierLifeDoesNotCountOnceTheDeviceHasJoinedThroughTheBackup() {
        TestCell small = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));
        ToyShard.Device device = requireNonNull(small.shard.devices.get("a0"));
        long hardwareId = HardwareId.of("a0");
        small.echoes.clear();
        small.fault("a0", Action.WIPE, true);
        small.fault("a0", Action.WIPE, false);
        // Its first frame draws a challenge, and its answers to that are held up.
        small.fromRadio = heard -> {
            heard.run();
            if (!small.echoes.isEmpty()) {
                small.unheard.add(hardwareId);
            }
        };
        small.clock.advance(3 * SECOND);
        small.fromRadio = Runnable::run;
        List<Runnable> late = List.copyOf(small.withheld);
        assertThat(late).isNotEmpty();
        assertThat(device.incarnation).isOne();

        small.startGateway("backup");
        small.shard.front.passCellTo("backup");
        small.clock.advance(3 * SECOND);
        small.fault("a0", Action.WIPE, true);
        small.fault("a0", Action.WIPE, false);
        small.unheard.clear();
        small.runUntil(() -> device.incarnation == 2 && device.logged > 0, 30 * SECOND);
        small.shard.front.passCellTo(ShardFront.CELL);
        small.clock.advance(3 * SECOND);
        late.forEach(Runnable::run);
        small.clock.advance(3 * SECOND);

        assertThat(device.incarnation).isEqualTo(2);
    }

    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void lateFramesOfAnEarlierLifeDoNotHideADeviceThatHearsNoCalls(Protocol protocol) {
        Installed fan = TestCell.device("a0", Point.Role.ACTUATOR, new Link(1, 0), false, Duration.ofSeconds(1));
        TestCell small = new TestCell(protocol, 1, Settings.Radio.DEFAULT, List.of(fan));
        ToyShard.Device device = small.shard.device("a0");
        small.startGateway("backup");
        small.unheard.add(HardwareId.of("a0"));
        small.fault("a0", Action.KILL, true);
        small.fault("a0", Action.KILL, false);
        small.clock.advance(3 * SECOND);
        List<Runnable> late = List.copyOf(small.withheld);
        assertThat(late).isNotEmpty();

        small.fault("a0", Action.WIPE, true);
        small.fault("a0", Action.WIPE, false);
        small.unheard.clear();
        small.runUntil(() -> device.incarnation == 2 && device.logged > 0, 30 * SECOND);
        small.clock.advance(10 * SECOND);
        small.shard.front.passCellTo("backup");
        small.clock.advance(3 * SECOND);
        late.forEach(Runnable::run);
        small.clock.advance(3 * SECOND);
        device.reachableMs.clear();

        for (int second = 0; second < 15; second++) {
            small.shard.probe("a0");
            small.clock.advance(SECOND);
        }

        assertThat(device.reachableMs).isNotEmpty();
    }

    @Test
    void devicesThatHaveJoinedBeforeAreGivenNoTurns() {
        IntStream.range(0, 80).forEach(index -> cell.fault("a" + index, Action.WIPE, true));
        IntStream.range(0, 80).forEach(index -> cell.fault("a" + index, Action.WIPE, false));
        cell.clock.advance(5 * SECOND);
        assertThat(cell.shard.devices.values())
                .as("of the 80, far more than turns would have let in")
                .filteredOn(device -> device.incarnation == 2)
                .hasSizeGreaterThan(50);
    }

    /** The counters alone differ, so no epoch that a lost log gives again can repeat a nonce. */
    @Test
    void aReportOfAnotherLifeWithTheSameIncarnationIsNotLogged() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));
        long logged = cell.shard.device("a0").logged;
        List<Uplink> report = List.of(new Uplink.Sample(logged + 1, Uplink.Sample.Kind.UNFIT, 0, null, false, 0));
        DeviceLink recorded = cell.linkOf("a0");
        recorded.setMark(recorded.markOf(cell.shard.device("a0").nonce + 1));

        for (long count = DeviceLink.MAX_COUNT - 9; count < DeviceLink.MAX_COUNT; count++) {
            cell.hear(recorded.seal(1, count, report, false));
            cell.clock.advance(TestCell.SECOND);
        }
        assertThat(cell.shard.device("a0").logged).isEqualTo(logged);

        cell.hear(cell.linkOf("a0").seal(1, DeviceLink.MAX_COUNT, report, false));
        cell.clock.advance(TestCell.SECOND);
        assertThat(cell.shard.device("a0").logged).isEqualTo(logged + 1);
    }

    @Test
    void aDeviceThatHasItsWelcomeTakesAPrepareBeforeItIsHeardAgain() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));
        cell.fault("a0", Action.WIPE, true);
        cell.fault("a0", Action.WIPE, false);
        cell.fromRadio = heard -> {
            if (cell.shard.device("a0").incarnation == 2) {
                cell.unheard.add(HardwareId.of("a0"));
            }
            heard.run();
        };
        cell.runUntil(() -> cell.lines(DeviceLine.Event.RESTORE).size() == 2, 10 * SECOND);

        cell.command(0, 1, 7);
        cell.clock.advance(SECOND);

        assertThat(cell.lines(DeviceLine.Event.LOCK)).hasSize(1);
    }

    @Test
    void twoBootsThatAreGivenOneEpochShareNoNonce() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 3, new Link(1, 0));
        int first = cell.counters.size();
        cell.startGateway("backup");
        cell.clock.advance(SECOND);
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(SECOND);
        cell.runUntil(cell.command(0, 3, 7)::isApplied, 10 * SECOND);

        assertThat(cell.counters).hasSizeGreaterThan(first).doesNotHaveDuplicates();
    }
}
