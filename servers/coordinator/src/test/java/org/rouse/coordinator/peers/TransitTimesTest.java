package org.rouse.coordinator.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransitTimesTest {
    private static final long S = 1_000_000;

    private final TransitTimes receiver = new TransitTimes();
    private TransitTimes sender = new TransitTimes();

    @Test
    void eachMessageOfABacklogShowsItsOwnWaitLessTheDrift() {
        send(0, 100);

        assertThat(send(1, 160)).isBetween(59 * S - 20_000, 59 * S);
        assertThat(send(50, 160)).isBetween(10 * S - 20_000, 10 * S);
        assertThat(send(60, 160)).isZero();
    }

    @Test
    void aRestartedSendersClockIsNoDelay() {
        send(500, 100);
        sender = new TransitTimes();

        assertThat(send(1, 102)).isZero();
    }

    @Test
    void aClockThatStoodStillMisleadsForTenSecondsAtMost() {
        send(0, 100);
        for (int second = 0; second < 10; second++) {
            send(1 + second, 200 + second);
        }

        assertThat(send(11, 210)).isZero();
    }

    private long send(long sentS, long cameS) {
        return receiver.heldUpUs("coordinator-2", sender.postmark(sentS * S, cameS * S), cameS * S);
    }
}
