package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IntakeTest {
    private final Intake intake = new Intake(0);
    private long nowUs;

    @Test
    void onePauseOrABriefRushSlowsNothing() {
        tick(1, 3_000_000, 0);
        assertThat(intake.gapMs()).isZero();
        tick(1, 0, 0);
        tick(8, 0, 5_000);
        assertThat(intake.gapMs()).isZero();
    }

    @Test
    void aQueueThatLastsSlowsReportsUntilSomeSecondsAfterItHasGone() {
        tick(2, 400_000, 0);
        assertThat(intake.gapMs()).isGreaterThanOrEqualTo(400);
        tick(20, 0, 0);
        assertThat(intake.gapMs()).isPositive();
        tick(200, 0, 0);
        assertThat(intake.gapMs()).isZero();
    }

    @Test
    void soDoTransactionsThatKeepWaitingToStart() {
        tick(20, 0, 1_000);
        assertThat(intake.gapMs()).isPositive();
    }

    private void tick(int times, long lateUs, int unstarted) {
        for (int tick = 0; tick < times; tick++) {
            nowUs += 50_000 + lateUs;
            intake.tick(nowUs, lateUs, unstarted);
        }
    }
}
