package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.shard.leading.SuspendDetector.Witness;

/** The leader's two clocks agree throughout, so only its gateways can show a standstill. */
class SuspendDetectorTest {
    private static final long HEARTBEAT_US = 200_000;

    private long nowUs;
    private long aheadUs;
    private final SuspendDetector detector = new SuspendDetector(() -> nowUs, () -> nowUs);
    private final Witness one = new Witness();
    private final Witness other = new Witness();

    @ParameterizedTest
    @ValueSource(longs = {60_000, 600_000, 20_000_000})
    void aGatewayThatKeepsGainingWhileAnotherDoesNotAgesNoVote(long gainUs) {
        beat(100, gainUs, true);
        long votedUs = nowUs;
        beat(5, gainUs, true);

        assertThat(detector.lostSinceUs(votedUs)).isZero();

        detector.hear(other, 3_000_000);
        assertThat(detector.lostSinceUs(votedUs)).isEqualTo(3_000_000);
    }

    @Test
    void aGatewayThatStandsStillWithTheLeaderHidesNoLaterStandstill() {
        for (int standstill = 0; standstill < 3; standstill++) {
            beat(400, 0, true);
            long votedUs = nowUs;
            beat(1, 3_000_000, true);

            assertThat(detector.lostSinceUs(votedUs)).isGreaterThanOrEqualTo(3_000_000);
        }
    }

    @Test
    void theDriftOfAnOnlyGatewayDoesNotAddUp() {
        beat(500, 60_000, false);

        assertThat(detector.unseenWaitUs()).isLessThan(HEARTBEAT_US);
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, 20_000, HEARTBEAT_US})
    void eachStandstillShowsWithItsOwnLengthHoweverOftenTheGatewaysSend(long everyUs) {
        for (long lengthUs : new long[] {8_000_000, 400_000, 3_000_000}) {
            for (int beat = 0; beat < 100; beat++) {
                nowUs += HEARTBEAT_US;
                bothAreAheadBy(0);
            }
            long votedUs = nowUs;
            for (long sentUs = 0; sentUs < lengthUs; sentUs += everyUs) {
                nowUs += 10;
                bothAreAheadBy(everyUs);
            }

            assertThat(detector.lostSinceUs(votedUs)).isBetween(lengthUs - 50_000, lengthUs + 50_000);
        }
    }

    private void bothAreAheadBy(long moreUs) {
        aheadUs += moreUs;
        detector.hear(one, aheadUs);
        detector.hear(other, aheadUs);
    }

    private void beat(int times, long gainUs, boolean hearsOther) {
        for (int beat = 0; beat < times; beat++) {
            nowUs += HEARTBEAT_US;
            aheadUs += gainUs;
            detector.hear(one, aheadUs);
            if (hearsOther) {
                detector.hear(other, -1_000);
            }
        }
    }
}
