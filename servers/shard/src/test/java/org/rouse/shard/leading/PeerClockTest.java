package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The other clock is an hour behind, and a message takes 20 ms each way. */
class PeerClockTest {
    private static final long SECOND_US = 1_000_000;
    private static final long OFFSET_US = 3_600 * SECOND_US;
    private static final long WAY_US = 20_000;

    private final PeerClock clock = new PeerClock();

    @Test
    void aMessageThatWasHeldUpIsDatedByWhenItWasSent() {
        assertThat(clock.toOwnUs(0)).isNull();
        clock.heard(0, OFFSET_US + WAY_US, WAY_US - OFFSET_US);
        clock.heard(SECOND_US, OFFSET_US + 4 * SECOND_US, WAY_US - OFFSET_US);

        assertThat(clock.toOwnUs(SECOND_US)).isBetween(OFFSET_US + SECOND_US, OFFSET_US + SECOND_US + 500);
    }

    @Test
    void withoutTheOtherSidesBoundAChangeIsLateByTheQuickestWayAlone() {
        clock.heard(0, OFFSET_US + 5 * WAY_US, null);
        clock.heard(SECOND_US, OFFSET_US + SECOND_US + WAY_US, null);

        assertThat(clock.toOwnUs(0)).isEqualTo(OFFSET_US + WAY_US);
    }

    @Test
    void aClockThatRunsSlowIsFollowed() {
        long offsetUs = OFFSET_US;
        for (long sentUs = 0; sentUs < 3_600 * SECOND_US; sentUs += SECOND_US, offsetUs += 100) {
            clock.heard(sentUs, sentUs + offsetUs + WAY_US, null);
        }

        assertThat(clock.toOwnUs(0)).isEqualTo(offsetUs - 100 + WAY_US);
    }

    @Test
    void aClockThatHasStoodStillIsMeasuredAfresh() {
        clock.heard(0, OFFSET_US + WAY_US, WAY_US - OFFSET_US);
        long offsetUs = OFFSET_US + 60 * SECOND_US;
        clock.heard(SECOND_US, SECOND_US + offsetUs + WAY_US, WAY_US - offsetUs);

        assertThat(clock.toOwnUs(0)).isEqualTo(offsetUs);
    }
}
