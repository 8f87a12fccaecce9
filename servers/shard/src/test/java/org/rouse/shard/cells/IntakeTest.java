package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The leader fell behind with 16 rounds under way, so its window is 8. */
class IntakeTest {
    private final Intake intake = new Intake(() -> {});
    private int rounds = 16;
    private long nowUs;

    private static final class Asker implements Intake.Source {
        int credits;

        @Override
        public int reportsWaiting() {
            return 100;
        }

        @Override
        public void grant(int more) {
            credits += more;
        }
    }

    IntakeTest() {
        intake.countWith(() -> rounds);
        intake.limit(nowUs);
    }

    @Test
    void creditsComeAsRoundsEndAndGoToYieldingReportsLast() {
        Asker comfort = ask(false);
        Asker normal = ask(true);
        intake.grant();
        assertThat(normal.credits).isZero();

        rounds = 4;
        intake.grant();
        assertThat(normal.credits).isEqualTo(4);
        assertThat(comfort.credits).isZero();
    }

    @Test
    void theCreditsOfAGatewayThatNeverAnswersGoToAnother() {
        rounds = 4;
        ask(true);
        Asker second = ask(true);
        intake.grant();
        turns(30, Intake.WANTED_TURN_US, 0);
        intake.grant();

        assertThat(second.credits).isEqualTo(4);
    }

    @Test
    void longTurnsNarrowTheWindowAndOnePauseHardlyDoes() {
        turns(1, 5_000_000, 0);
        assertThat(intake.hasRoomBeside(5)).isTrue();

        turns(20, 100_000, 0);
        assertThat(intake.hasRoomBeside(5)).isFalse();
        assertThat(intake.hasRoomBeside(1)).isTrue();
    }

    @Test
    void aSlowDiskDoesNotKeepALeaderLimitedWhoseTurnsAreShortAgain() {
        turns(150, 100, 800_000);

        assertThat(intake.isLimited()).isFalse();
    }

    private Asker ask(boolean unyielding) {
        Asker asker = new Asker();
        intake.heard(asker, unyielding, false);
        return asker;
    }

    private void turns(int count, long tookUs, long logLagUs) {
        for (int turn = 0; turn < count; turn++) {
            nowUs += 20_000 + tookUs;
            intake.turned(tookUs, logLagUs, nowUs);
        }
    }
}
