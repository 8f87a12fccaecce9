package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.rouse.hardware.ProbedCell.SECOND_US;
import static org.rouse.hardware.ProbedCell.frame;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.device.Board;
import org.rouse.hardware.CarrierSense.OnPath;
import org.rouse.platform.VirtualClock;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.wire.WakeAddress;

class ContendedChannelTest {
    private static final Settings.Radio CSMA = Settings.Radio.DEFAULT.contended(0);
    private static final Link NEAR = new Link(1, 0);
    private static final long HOP_OF_14_BYTES_US = (36 + 14) * 32;
    private static final long CHECK_AND_TURN_US = 128 + 192;

    private final VirtualClock clock = new VirtualClock(0);
    private final Agenda agenda = new Agenda(clock);
    private final List<String> story = new ArrayList<>();

    @Test
    void aLoneFrameWaitsZeroToSevenPeriodsThenChecksTurnsAndTakesItsAirtime() {
        ProbedCell rig = new ProbedCell(CSMA, NEAR);
        Set<Long> backoffsUs = new TreeSet<>();
        for (int i = 0; i < 200; i++) {
            long startUs = rig.tell(0, board -> board.send(frame(14)));
            rig.clock.advance(SECOND_US);
            backoffsUs.add(rig.ear.frames.get(i) - startUs - CHECK_AND_TURN_US - HOP_OF_14_BYTES_US);
        }
        assertThat(backoffsUs).containsExactly(0L, 320L, 640L, 960L, 1280L, 1600L, 1920L, 2240L);
    }

    @Test
    void bothEndsAreToldThePayloadLimitAndHeldToIt() {
        ProbedCell rig = new ProbedCell(CSMA, NEAR);
        assertThat(rig.radio.payloadLimitBytes()).isEqualTo(97);
        assertThat(rig.probe(0).board.payloadLimitBytes()).isEqualTo(97);
        assertThatThrownBy(() -> rig.send(98, 0)).hasMessageContaining("at most 97");
        assertThatThrownBy(() -> rig.probe(0).board.send(frame(98))).hasMessageContaining("at most 97");
    }

    @Test
    void theWaitDoublesTwiceAndTheFifthBusyCheckDropsTheFrame() {
        DataChannel channel = slowest(0);
        transmit(channel.gateway(), 0, 100_000, "long");
        transmit(channel.onPath(1, 0), 3_000, 1_000, "late");
        clock.advance(SECOND_US);

        long droppedUs = 3_000 + (7 + 15 + 31 + 31 + 31) * 320 + 5 * 128;
        assertThat(story).containsExactly("late dropped at " + droppedUs, "long sent at 102560");
    }

    @Test
    void aCheckMissesASenderThatIsStillTurningRoundAndBothFramesAreLost() {
        DataChannel channel = slowest(0);
        transmit(channel.gateway(), 0, 1_000, "first");
        transmit(channel.onPath(1, 0), 192, 1_000, "too soon");
        transmit(channel.onPath(2, 0), 193, 1_000, "in time");
        clock.advance(SECOND_US);

        assertThat(story)
                .containsExactly("first collided at 3560", "too soon collided at 3752", "in time sent at 8681");
        assertThat(channel.busyUs()).isEqualTo(1_192 + 1_000);
    }

    @Test
    void hiddenSendersCollideButNeverWithTheGatewayOrOnTheirOwnPath() {
        DataChannel channel = slowest(1);
        transmit(channel.onPath(1, 0), 0, 1_000, "one");
        transmit(channel.onPath(2, 0), 900, 1_000, "hidden");
        transmit(channel.onPath(1, 0), 100_000, 1_000, "device");
        transmit(channel.onPath(1, 1), 100_900, 1_000, "its relay");
        transmit(channel.onPath(1, 0), 200_000, 1_000, "device");
        transmit(channel.gateway(), 200_900, 1_000, "gateway");
        clock.advance(SECOND_US);

        assertThat(story)
                .filteredOn(line -> line.contains("collided"))
                .containsExactly("one collided at 3560", "hidden collided at 4460");
        assertThat(story).filteredOn(line -> line.contains("sent")).hasSize(4);
    }

    @Test
    void hiddenPairsAreMutualHaveTheirShareAndFollowTheSeed() {
        CarrierSense carrierSense = new CarrierSense(7, 0.3);
        int hidden = 0;
        int unlikeNextSeed = 0;
        for (int a = 0; a < 100; a++) {
            for (int b = 100; b < 200; b++) {
                OnPath one = new OnPath(ProbedCell.id(a / 2), a % 2);
                OnPath other = new OnPath(ProbedCell.id(b / 2), b % 2);
                boolean sense = carrierSense.sense(one, other);
                assertThat(new CarrierSense(7, 0.3).sense(other, one)).isEqualTo(sense);
                hidden += sense ? 0 : 1;
                unlikeNextSeed += sense == new CarrierSense(8, 0.3).sense(one, other) ? 0 : 1;
            }
        }
        assertThat(hidden).isCloseTo(3_000, within(150));
        assertThat(unlikeNextSeed).isCloseTo(4_200, within(150));
    }

    @Test
    void aRadioSendsInOrderAndDropsWhatWouldWaitOver250Ms() {
        DataChannel.Transmitter radio = slowest(0).gateway();
        IntStream.range(0, 30).forEach(i -> transmit(radio, 0, 7_440, "frame " + i));
        clock.advance(SECOND_US);

        assertThat(story)
                .containsExactlyElementsOf(LongStream.range(0, 30)
                        .mapToObj(i -> "frame " + i + (i < 25 ? " sent at " + (i + 1) * 10_000 : " dropped at 250000"))
                        .toList());
    }

    @Test
    void aFrameToManyGoesOnceOverEachHopOfTheFarthestPath() {
        ProbedCell rig = new ProbedCell(CSMA, NEAR, new Link(3, 0), new Link(2, 0));
        IntStream.range(0, 3).forEach(device -> rig.tell(device, Board::listen));
        rig.send(14, 0, 1, 2);
        rig.clock.advance(SECOND_US);

        assertThat(rig.cell.use().dataBusyUs()).isEqualTo(3 * HOP_OF_14_BYTES_US);
        assertThat(rig.probe(0).frames).isEqualTo(rig.ear.left);
        assertThat(List.of(
                        rig.probe(0).frames.get(0),
                        rig.probe(2).frames.get(0),
                        rig.probe(1).frames.get(0)))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void twoDevicesThatAnswerOneCallCollideOneTimeInEightAndAreNotTold() {
        ProbedCell rig = new ProbedCell(CSMA, NEAR, NEAR);
        answerCalls(rig, 2, 2_000);

        assertThat(rig.cell.use().collidedHops() / 2.0).isCloseTo(250, within(45.0));
        assertThat(rig.ear.frames).hasSize(4_000 - (int) rig.cell.use().collidedHops());
        assertThat(rig.probe(0).left).hasSize(2_000);
    }

    @Test
    void onlyAHopsOwnSenderLearnsThatItWasDropped() {
        ProbedCell rig = new ProbedCell(
                CSMA, IntStream.range(0, 30).mapToObj(i -> new Link(2, 0)).toArray(Link[]::new));
        answerCalls(rig, 30, 20);

        long told = IntStream.range(0, 30).map(i -> rig.probe(i).dropped.size()).sum();
        long left = IntStream.range(0, 30).map(i -> rig.probe(i).left.size()).sum();
        assertThat(told + left).isEqualTo(600);
        assertThat(told).isPositive().isLessThan(rig.cell.use().droppedFrames());
        assertThat(rig.ear.frames.size()
                        + rig.cell.use().droppedFrames()
                        + rig.cell.use().collidedHops())
                .isEqualTo(600);
    }

    private static void answerCalls(ProbedCell rig, int devices, int calls) {
        IntStream.range(0, devices).forEach(i -> rig.probe(i).onCall = board -> board.send(frame(14)));
        for (int call = 0; call < calls; call++) {
            rig.radio.wake(0, List.of(WakeAddress.CELL));
            rig.clock.advance(SECOND_US / 2);
        }
    }

    /** A channel on which every backoff is the longest allowed. */
    private DataChannel slowest(double hidden) {
        RandomGenerator allOnes = () -> -1L;
        return new ContendedChannel(agenda, allOnes, new CarrierSense(1, hidden));
    }

    private void transmit(DataChannel.Transmitter radio, long atUs, long airtimeUs, String name) {
        agenda.at(
                atUs,
                () -> radio.transmit(airtimeUs, Physics.MAX_CHANNEL_WAIT_US, new DataChannel.Hop() {
                    @Override
                    public void over(long waitedUs, boolean collided) {
                        story.add(name + (collided ? " collided at " : " sent at ") + clock.nowUs());
                    }

                    @Override
                    public void dropped() {
                        story.add(name + " dropped at " + clock.nowUs());
                    }
                }));
    }
}
