package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.rouse.hardware.ProbedCell.SECOND_US;
import static org.rouse.hardware.ProbedCell.frame;
import static org.rouse.hardware.ProbedCell.stimulus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.device.Board;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.wire.WakeAddress;

class BoardTest {
    private static final Link NEAR = new Link(1, 0);

    private static ProbedCell withPeriod(long periodUs, int devices) {
        return new ProbedCell(
                1,
                Settings.Radio.DEFAULT,
                IntStream.range(0, devices)
                        .mapToObj(index -> ProbedCell.setup(index, NEAR, periodUs, true))
                        .toList());
    }

    @Test
    void windowsAreOnePercentOfThePeriodAtPhasesOfTheirOwnAndCostNothingExtra() {
        ProbedCell rig = withPeriod(10 * SECOND_US, 20);
        IntStream.range(0, 20).forEach(index -> rig.tell(index, board -> board.watchWindows(true)));
        rig.clock.advance(10_000 * SECOND_US);
        rig.cell.devices().finish();

        List<Double> driftsPpm = new ArrayList<>();
        Set<Long> phasesMs = new HashSet<>();
        for (int index = 0; index < 20; index++) {
            Probe probe = rig.probe(index);
            long firstUs = probe.opened.get(0);
            long closesUs =
                    probe.closed.stream().filter(us -> us > firstUs).findFirst().orElseThrow();
            assertThat(closesUs - firstUs).isCloseTo(100_000, within(6L));
            driftsPpm.add(((probe.opened.get(900) - firstUs) / (9_000.0 * SECOND_US) - 1) * 1e6);
            phasesMs.add(firstUs / 1000);
        }
        assertThat(Collections.min(driftsPpm)).isBetween(-50.01, -25.0);
        assertThat(Collections.max(driftsPpm)).isBetween(25.0, 50.01);
        assertThat(phasesMs).hasSize(20);
        assertThat(rig.lines(Energy.class)).allMatch(energy -> energy.extraAwakeMs() <= 2);
    }

    @Test
    void aSleepingDeviceHearsOnlyTheFramesThatFitInsideAWindow() {
        ProbedCell rig = withPeriod(SECOND_US, 1);
        for (int i = 0; i < 300_000; i++) {
            rig.send(23, 0);
            rig.clock.advance(3_001);
        }
        assertThat(rig.probe(0).frames.size() / 300_000.0).isCloseTo((10 - 2.9) / 1000, within(0.0003));
    }

    @Test
    void anHourOfListeningSpendsFortyTwoDaysOfAllowanceLessItsWindows() {
        ProbedCell rig = withPeriod(10 * SECOND_US, 1);
        rig.tell(0, Board::listen);
        rig.clock.advance(3_600 * SECOND_US);
        rig.cell.devices().finish();

        List<Energy> lines = rig.lines(Energy.class);
        Energy energy = lines.get(lines.size() - 1);
        assertThat(energy.extraAwakeMs()).isCloseTo(3_600_000 * 0.99, within(100.0));
        assertThat(energy.extraUc()).isCloseTo(energy.extraAwakeMs() * 6, within(0.01));
        assertThat(energy.allowanceUcADay()).isEqualTo(86_400 * 6.0);
        assertThat(energy.extraUc() / energy.allowanceUcADay()).isCloseTo(41.25, within(0.01));
    }

    @Test
    void wakingWritingSendingAndListeningAreAllChargedOnce() {
        ProbedCell rig = new ProbedCell(new Link(3, 0));
        rig.probe(0).onCall = board -> {
            board.writeFlash(0, new byte[36]);
            board.writeFlash(64, new byte[96]);
            board.send(frame(23));
        };
        long startUs = rig.clock.nowUs();
        rig.radio.wake(0, List.of(WakeAddress.CELL));
        rig.clock.advance(SECOND_US);
        rig.cell.devices().finish();

        assertThat(rig.probe(0).writes).containsExactly(startUs + 18_000, startUs + 21_000);
        assertThat(rig.lines(Energy.class))
                .containsExactly(new Energy(
                        rig.lines(Energy.class).get(0).atUs(), "d0", 7, 42, 518_400, 1, 1, 2, 0, 132, 0, 12));
    }

    @Test
    void aTimerTakes2MsToWakeASleeperAndNoneIfItIsAwake() {
        ProbedCell rig = new ProbedCell(NEAR, NEAR);
        long asleepUs = rig.tell(0, board -> {
            board.setTimer(0, board.uptimeUs() + 5_000);
            board.setTimer(0, board.uptimeUs() + 10_000);
            board.setTimer(1, board.uptimeUs() + 20_000);
            board.cancelTimer(1);
        });
        long awakeUs = rig.tell(1, board -> {
            board.listen();
            board.setTimer(0, board.uptimeUs() + 10_000);
        });
        rig.clock.advance(SECOND_US);

        assertThat(rig.probe(0).timers).hasSize(1);
        assertThat(rig.probe(0).timers.get(0)).isCloseTo(asleepUs + 12_000, within(2L));
        assertThat(rig.probe(1).timers.get(0)).isCloseTo(awakeUs + 10_000, within(2L));
    }

    @Test
    void aPowerCutTearsOnlyTheChunkInProgressAndDropsLaterWrites() {
        byte[] ones = new byte[96];
        Arrays.fill(ones, (byte) 1);
        Set<String> secondChunks = new HashSet<>();
        for (long seed = 0; seed < 40; seed++) {
            ProbedCell rig = new ProbedCell(
                    seed, Settings.Radio.DEFAULT, List.of(ProbedCell.setup(0, NEAR, ProbedCell.RARELY_US, true)));
            Probe before = rig.probe(0);
            rig.tell(0, board -> {
                board.writeFlash(500, ones);
                board.writeFlash(1000, ones);
            });
            rig.clock.advance(1_500);
            restart(rig, Fault.Action.KILL);

            Board board = rig.probe(0).board;
            assertThat(before.writes).isEmpty();
            assertThat(board.readFlash(500, 32)).containsOnly(1);
            assertThat(board.readFlash(564, 1000)).containsOnly(Board.BLANK);
            secondChunks.add(Arrays.toString(board.readFlash(532, 32)));
        }
        assertThat(secondChunks).hasSizeGreaterThan(15).contains(Arrays.toString(Arrays.copyOf(ones, 32)));
    }

    @Test
    void outputsSurviveAWipeAndFlashOnlyAPowerCut() {
        ProbedCell rig = new ProbedCell(NEAR);
        rig.tell(0, board -> {
            board.writeFlash(0, new byte[] {5, 0, 0, 0});
            board.drive(ProbedCell.ACTUATOR, Value.of(80));
        });
        rig.clock.advance(SECOND_US);
        restart(rig, Fault.Action.KILL);
        assertThat(rig.probe(0).board.readFlash(0, 1)).containsExactly(5);
        assertThat(rig.probe(0).board.uptimeUs()).isLessThan(3_000);

        restart(rig, Fault.Action.WIPE);
        assertThat(rig.probe(0).board.position(ProbedCell.ACTUATOR)).contains(Value.of(80));
        rig.cell.devices().finish();
        assertThat(rig.lines(RecordLine.Bag.class).get(0).tuples())
                .containsExactly(Tuple.point("first byte", Value.of(Board.BLANK)));
    }

    @Test
    void withoutPowerAnEventIsLostAndASensorsChangeIsSeenAtBoot() {
        ProbedCell rig = new ProbedCell(NEAR);
        rig.cell.devices().fault("d0", Fault.Action.KILL, true);
        rig.cell
                .devices()
                .play(
                        rig.clock.wallUs(),
                        List.of(stimulus(1, 10, "d0", "badge", 7), stimulus(2, 20, "d0", "ppm", 900)));
        rig.clock.advance(SECOND_US);
        rig.cell.devices().fault("d0", Fault.Action.KILL, false);
        rig.clock.advance(SECOND_US);

        assertThat(rig.probe(0).readings).isEmpty();
        assertThat(rig.probe(0).board.sense(ProbedCell.SENSOR).orElseThrow().value())
                .isEqualTo(Value.of(900));
        assertThat(rig.lines(DeviceLine.class).stream().map(line -> line.event() + " " + line.row()))
                .containsExactly("BOOT 0", "SAMPLE 0", "OFF 0", "BOOT 0", "SAMPLE 2");
    }

    @Test
    void aSampleHeldOverAPowerCutIsPublishedWithItsRowAndOnlyOnce() {
        ProbedCell rig = new ProbedCell(NEAR);
        rig.probe(0).onSample =
                board -> board.log().numbered(rig.probe(0).readings.get(0), -77);
        rig.cell.devices().stimulate(stimulus(41, 0, "d0", "ppm", 900));
        rig.clock.advance(SECOND_US);
        for (int boot = 0; boot < 2; boot++) {
            restart(rig, Fault.Action.KILL);
            rig.tell(0, board -> {
                board.log().batch(3, true);
                board.log().publish(ProbedCell.SENSOR, Value.of(900), -77);
            });
        }
        assertThat(events(rig, DeviceLine.Event.PUBLISH))
                .extracting(DeviceLine::row)
                .containsExactly(41);
    }

    @Test
    void anUnclaimedMoveIsRecordedAndAClaimWithoutAMoveIsRefused() {
        ProbedCell rig = new ProbedCell(NEAR);
        rig.tell(0, board -> board.drive(ProbedCell.ACTUATOR, Value.of(80)));
        assertThat(events(rig, DeviceLine.Event.ACT))
                .extracting(DeviceLine::number)
                .containsExactly(0L);

        assertThatThrownBy(() -> rig.tell(0, board -> board.log().act(5, ProbedCell.ACTUATOR, Value.of(30), 1)))
                .hasMessageContaining("drove no output");
    }

    @Test
    void anOverrideMakesTheDeviceUnfitWhileItLasts() {
        ProbedCell rig = new ProbedCell(NEAR);
        rig.cell.devices().fault("d0", Fault.Action.OVERRIDE, true);
        rig.clock.advance(SECOND_US);
        assertThat(rig.probe(0).board.isFit()).isFalse();
        rig.cell.devices().fault("d0", Fault.Action.OVERRIDE, false);
        rig.clock.advance(SECOND_US);
        assertThat(rig.probe(0).board.isFit()).isTrue();
        assertThat(rig.probe(0).fitnessChanges).isEqualTo(2);
    }

    private static List<DeviceLine> events(ProbedCell rig, DeviceLine.Event event) {
        return rig.lines(DeviceLine.class).stream()
                .filter(line -> line.event() == event)
                .toList();
    }

    private static void restart(ProbedCell rig, Fault.Action action) {
        rig.cell.devices().fault("d0", action, true);
        rig.cell.devices().fault("d0", action, false);
        rig.clock.advance(2_000);
    }
}
