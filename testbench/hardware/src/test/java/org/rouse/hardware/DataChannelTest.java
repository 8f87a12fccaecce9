package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.rouse.hardware.ProbedCell.SECOND_US;
import static org.rouse.hardware.ProbedCell.frame;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.device.Board;
import org.rouse.record.Energy;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.wire.WakeAddress;

class DataChannelTest {
    private static final Link NEAR = new Link(1, 0);
    private static final Link FAR = new Link(3, 0);
    /** 1.3 ms + (27 + 23) x 32 us. */
    private static final long HOP_OF_23_BYTES_US = 2_900;

    @Test
    void aFrameTakesItsAirtimeForEachHopAndTheChannelUpToItsFarthestDevice() {
        ProbedCell rig = new ProbedCell(NEAR, FAR, NEAR);
        rig.tell(0, Board::listen);
        rig.tell(2, Board::listen);
        long startUs = rig.tell(1, Board::listen);
        rig.send(23, 0, 1);
        rig.clock.advance(SECOND_US);

        assertThat(rig.ear.left).containsExactly(startUs + HOP_OF_23_BYTES_US);
        assertThat(rig.probe(0).frames).containsExactly(startUs + HOP_OF_23_BYTES_US);
        assertThat(rig.probe(1).frames).containsExactly(startUs + 3 * HOP_OF_23_BYTES_US);
        assertThat(rig.probe(2).frames).as("not addressed").isEmpty();
        assertThat(rig.cell.use().dataBusyUs()).isEqualTo(3 * HOP_OF_23_BYTES_US);
    }

    @Test
    void bothDirectionsShareOneQueueAndBothGatewaysHear() {
        ProbedCell rig = new ProbedCell(new Link(2, 0), NEAR);
        Ear backup = new Ear(rig.clock);
        rig.cell.attach().listen(backup);
        long startUs = rig.tell(0, board -> board.send(frame(23)));
        rig.send(106, 1);
        rig.clock.advance(SECOND_US);

        assertThat(rig.ear.left).containsExactly(startUs + HOP_OF_23_BYTES_US + 5_556);
        assertThat(rig.ear.frames).containsExactly(startUs + 2 * HOP_OF_23_BYTES_US + 5_556);
        assertThat(backup.frames).isEqualTo(rig.ear.frames);
        assertThat(backup.hops).containsExactly(2);
    }

    @Test
    void aFrameThatWouldWaitOver250MsIsDroppedAndItsSenderStaysAwakeThatLong() {
        ProbedCell rig = new ProbedCell(NEAR);
        long startUs = rig.tell(0, board -> IntStream.range(0, 100).forEach(i -> board.send(frame(23))));
        rig.clock.advance(SECOND_US);
        rig.cell.devices().finish();

        assertThat(rig.ear.frames).hasSize(87);
        assertThat(rig.probe(0).dropped).hasSize(13).containsOnly(startUs + 250_000);
        Energy energy = rig.lines(Energy.class).get(0);
        assertThat(energy.framesSent()).isEqualTo(87);
        assertThat(energy.extraAwakeMs()).isCloseTo(2 + 87 * 2.9, within(0.001));
    }

    @Test
    void theLimitCountsTheWaitsOfAllHops() {
        ProbedCell rig = new ProbedCell(NEAR, new Link(2, 0));
        rig.tell(1, Board::listen);
        IntStream.range(0, 50).forEach(i -> rig.send(23, 0));
        rig.send(23, 1);
        rig.clock.advance(140_000);
        IntStream.range(0, 50).forEach(i -> rig.send(23, 0));
        rig.clock.advance(SECOND_US);

        assertThat(rig.ear.left).hasSize(101);
        assertThat(rig.probe(1).frames).isEmpty();
        assertThat(rig.cell.use().droppedFrames()).isEqualTo(1);
    }

    @Test
    void aDeviceMustListenForAllOfTheLastHopAndNoEarlierOne() {
        assertThat(framesHeardListeningFrom(2 * HOP_OF_23_BYTES_US)).isEqualTo(1);
        assertThat(framesHeardListeningFrom(2 * HOP_OF_23_BYTES_US + 1)).isZero();

        ProbedCell rig = new ProbedCell(NEAR);
        rig.tell(0, Board::listen);
        rig.send(23, 0);
        rig.clock.advance(HOP_OF_23_BYTES_US - 1);
        rig.tell(0, Board::sleep);
        rig.clock.advance(SECOND_US);
        assertThat(rig.probe(0).frames).isEmpty();
    }

    private static int framesHeardListeningFrom(long delayUs) {
        ProbedCell rig = new ProbedCell(FAR);
        rig.send(23, 0);
        rig.clock.advance(delayUs - 2_000);
        rig.tell(0, Board::listen);
        rig.clock.advance(SECOND_US);
        return rig.probe(0).frames.size();
    }

    @Test
    void eachHopLosesItsShareAndEachDeviceLosesAlone() {
        ProbedCell rig = new ProbedCell(new Link(1, 0.2), new Link(3, 0.2), new Link(1, 0.2));
        IntStream.range(0, 3).forEach(index -> rig.tell(index, Board::listen));
        int frames = 20_000;
        for (int i = 0; i < frames; i++) {
            rig.send(0, 0, 1, 2);
            rig.clock.advance(10_000);
            rig.tell(1, board -> board.send(frame(0)));
            rig.clock.advance(10_000);
        }
        Set<Long> heardByBoth = new HashSet<>(rig.probe(0).frames);
        heardByBoth.retainAll(new HashSet<>(rig.probe(2).frames));

        assertThat((double) rig.probe(0).frames.size() / frames).isCloseTo(0.8, within(0.01));
        assertThat((double) rig.probe(1).frames.size() / frames).isCloseTo(0.512, within(0.012));
        assertThat((double) rig.ear.frames.size() / frames).isCloseTo(0.512, within(0.012));
        assertThat((double) heardByBoth.size() / frames).isCloseTo(0.64, within(0.012));
    }

    @Test
    void burstsKeepTheMeanLossAndFadeAtTheRateThatTheirLengthImplies() {
        RadioPath path = new RadioPath(new Link(1, 0.2), 200_000, 0, new SplittableRandom(1));
        boolean[] lost = new boolean[1_000_000];
        for (int i = 0; i < lost.length; i++) {
            lost[i] = path.losesHop(i * 10_000L);
        }
        double badShare = 0.18 / 0.88;
        double leavingRatesPerMs = 1 / 200.0 + badShare / (1 - badShare) / 200;

        assertThat(bothLost(lost, 0)).isCloseTo(0.2, within(0.01));
        for (int apart : new int[] {1, 20, 200}) {
            double covariance = 0.88 * 0.88 * badShare * (1 - badShare) * Math.exp(-leavingRatesPerMs * 10 * apart);
            assertThat(bothLost(lost, apart)).isCloseTo(0.04 + covariance, within(0.006));
        }
    }

    @Test
    void aPathWithTwoPercentLossHasNoBursts() {
        RadioPath path = new RadioPath(new Link(1, 0.02), 200_000, 0, new SplittableRandom(1));
        boolean[] lost = new boolean[500_000];
        for (int i = 0; i < lost.length; i++) {
            lost[i] = path.losesHop(i * 10_000L);
        }
        assertThat(bothLost(lost, 1)).isCloseTo(0.0004, within(0.0001));
    }

    private static double bothLost(boolean[] lost, int apart) {
        return (double) IntStream.range(apart, lost.length)
                        .filter(i -> lost[i] && lost[i - apart])
                        .count()
                / lost.length;
    }

    @Test
    void theGivenSharesOfFramesArriveTwiceOrUpToFiveSecondsLate() {
        ProbedCell rig = new ProbedCell(new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0.1, 0.3), NEAR);
        List<Long> lateUs = new ArrayList<>();
        for (int i = 0; i < 10_000; i++) {
            long dueUs = rig.tell(0, board -> board.send(frame(23))) + HOP_OF_23_BYTES_US;
            rig.clock.advance(6 * SECOND_US);
            rig.ear.frames.forEach(atUs -> lateUs.add(atUs - dueUs));
            rig.ear.frames.clear();
        }
        assertThat(lateUs.size()).isCloseTo(11_000, within(100));
        assertThat(lateUs.stream().filter(us -> us > HOP_OF_23_BYTES_US).count())
                .isCloseTo(3_300, within(150L));
        assertThat(Collections.max(lateUs)).isBetween(4_900_000L, 5_000_000L);
    }

    @Test
    void nothingCrossesAJamUntilItEnds() {
        ProbedCell rig = new ProbedCell(NEAR, NEAR);
        rig.tell(0, Board::listen);
        rig.tell(1, Board::listen);
        rig.cell.jam(true);
        exchange(rig);
        assertThat(rig.ear.frames).isEmpty();
        assertThat(rig.probe(1).frames).isEmpty();
        assertThat(rig.probe(1).calls).isEmpty();

        rig.cell.jam(false);
        rig.cell.devices().fault("d0", Fault.Action.JAM, true);
        exchange(rig);
        assertThat(rig.ear.frames).hasSize(1);
        assertThat(rig.probe(0).frames).isEmpty();
        assertThat(rig.probe(0).calls).isEmpty();
        assertThat(rig.probe(1).frames).hasSize(1);
        assertThat(rig.probe(1).calls).hasSize(1);
    }

    private static void exchange(ProbedCell rig) {
        rig.send(1, 0, 1);
        rig.radio.wake(0, List.of(WakeAddress.CELL));
        rig.tell(0, board -> board.send(frame(1)));
        rig.tell(1, board -> board.send(frame(1)));
        rig.clock.advance(SECOND_US);
    }

    @Test
    void framesDieWithTheRadioThatHadNotSentThemYet() {
        ProbedCell rig = new ProbedCell(NEAR, NEAR);
        rig.tell(0, Board::listen);
        Ear backup = new Ear(rig.clock);
        rig.cell.attach().listen(backup);
        rig.tell(1, board -> board.send(frame(23)));
        rig.send(23, 0);
        rig.clock.advance(1_000);
        rig.radio.detach();
        rig.cell.devices().fault("d1", Fault.Action.KILL, true);
        rig.clock.advance(SECOND_US);

        assertThat(rig.probe(0).frames).isEmpty();
        assertThat(backup.frames).isEmpty();
    }
}
