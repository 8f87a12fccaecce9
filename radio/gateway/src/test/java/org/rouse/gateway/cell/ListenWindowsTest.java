package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.wire.Uplink;

class ListenWindowsTest {
    private static final long PERIOD_US = 5_000_000;
    private static final long WINDOW_US = PERIOD_US / 100;

    @Test
    void oneSweepFindsAWindowThatHasMovedToAnyPhase() {
        ListenWindows listenWindows =
                new ListenWindows(PERIOD_US, new PathEstimate(new PathEstimate.Usual(), new RadioTiming()));
        listenWindows.learn(0, 2_000, 0, false, 0);
        long[] tries = LongStream.iterate(
                        listenWindows.nextUs(0, 0),
                        atUs -> atUs < 4 * PERIOD_US,
                        atUs -> listenWindows.nextUs(atUs + listenWindows.spacingUs(atUs), 0))
                .toArray();

        assertThat(LongStream.range(0, 1_000).map(step -> step * PERIOD_US / 1_000))
                .allMatch(phaseUs ->
                        LongStream.of(tries).anyMatch(atUs -> Math.floorMod(atUs - phaseUs, PERIOD_US) < WINDOW_US));
    }

    @Test
    void aPongThatLayUnreadMovesNoWindow() {
        Peer peer = sleeperWithAWindowAt2Seconds();

        peer.learnWindows(1_400_000, 1_000, 0, true, 400);

        assertThat(peer.listenWindows().nextUs(1_500_000, 1_500_000)).isBetween(1_950_000L, 2_000_000L);
    }

    @Test
    void aWipedDeviceIsSoughtAtItsNewPhaseThoughThatIsCloseToTheOld() {
        Peer peer = sleeperWithAWindowAt2Seconds();

        // With these dice the challenge's token is 1.
        peer.joining.asked(
                peer, new Uplink.Join(7, 1, 1_220, null), 0, 1_000_000, () -> 0, new JoinTurns(List.of(peer)));

        assertThat(peer.listenWindows().nextUs(2_230_000, 1_500_000)).isEqualTo(2_230_000);
    }

    private static Peer sleeperWithAWindowAt2Seconds() {
        Peer peer = new Peer(
                DeviceSpec.newBuilder().setWakePeriodMs(5_000).build(),
                new PathEstimate(new PathEstimate.Usual(), new RadioTiming()));
        for (int pong = 0; pong < 5; pong++) {
            peer.learnWindows(0, 2_000, 0, true, 0);
        }
        return peer;
    }
}
