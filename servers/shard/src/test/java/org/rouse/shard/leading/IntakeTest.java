package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.ShardState;

/** The leader fell behind with 16 rounds under way, so its window is 8. Each piece of work begins a round. */
class IntakeTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final List<String> taken = new ArrayList<>();
    private int rounds = 16;
    private int entries;
    private long queueUs;

    private final Loop loop = new Loop() {
        @Override
        public long nowUs() {
            return clock.nowUs();
        }

        @Override
        public long wallUs() {
            return clock.wallUs();
        }

        @Override
        public void execute(Runnable task) {
            clock.after(queueUs, task);
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            return clock.after(delayUs, task);
        }
    };

    /** Its log commits nothing. */
    private final LeaderContext leader = new LeaderContext(
            "a",
            1,
            loop,
            0,
            new ShardState(),
            HeapLimits.of(Long.MAX_VALUE),
            (entry, hurried) -> entries++,
            () -> 6,
            bag -> {},
            txn -> {});

    private final Intake intake = leader.intake();

    IntakeTest() {
        intake.countWith(() -> rounds);
        intake.limit();
    }

    @Test
    void theNewestReportsGoAsRoundsEndAndThoseOfComfortRulesLast() {
        reports(20, Urgency.NORMAL, "old");
        reports(2, Urgency.NORMAL, "new");
        reports(20, Urgency.COMFORT, "comfort");
        steps(1);
        assertThat(taken).isEmpty();

        rounds = 6;
        steps(1);
        assertThat(taken)
                .startsWith("new", "new", "old")
                .doesNotContain("comfort")
                .hasSizeLessThan(6);
    }

    @Test
    void loggedMatchesGoBeforeReportsButDoNotStarveThem() {
        reports(100, Urgency.NORMAL, "report");
        for (int count = 0; count < 100; count++) {
            intake.addRound(Urgency.NORMAL, work("round"));
        }
        for (int step = 0; step < 4; step++) {
            rounds = 0;
            steps(1);
        }

        assertThat(taken).startsWith("round").contains("report");
    }

    @Test
    void overdueReportsNeedNoRoomButGetOnlySomeOfEachStep() {
        for (int count = 0; count < 100; count++) {
            intake.addOverdue(() -> taken.add("overdue"));
        }
        steps(1);

        assertThat(taken).hasSizeBetween(32, 40);
    }

    @Test
    void longTurnsNarrowTheWindowAndOnePauseHardlyDoes() {
        queueUs = 5_000_000;
        clock.advance(Intake.STEP_US + queueUs - 1);
        assertThat(room()).isGreaterThan(5);

        queueUs = 100_000;
        clock.advance(3_000_000);
        assertThat(room()).isBetween(2, 5);
    }

    @Test
    void aSlowDiskDoesNotKeepALeaderLimitedWhoseTurnsAreShortAgain() {
        record();
        steps(1);
        leader.log().committed();
        record();
        steps(75);

        assertThat(intake.isLimited()).isFalse();
    }

    @Test
    void eachStepProposesOneEntry() {
        for (int tenth = 0; tenth < 50; tenth++) {
            record();
            clock.advance(Intake.STEP_US / 10);
        }

        assertThat(entries).isEqualTo(5);
    }

    @Test
    void gatewaysGatherReportsOnlyWhileTheLeaderHasEnoughToDo() {
        assertThat(intake.gatheringMs()).as("as it falls behind").isPositive();

        rounds = 1_000_000;
        reports(1, Urgency.NORMAL, "report");
        steps(25);
        assertThat(intake.gatheringMs()).isEqualTo(900);

        rounds = 0;
        steps(1);
        assertThat(intake.gatheringMs()).isZero();
    }

    /** How many rounds the next step begins, if none is under way. */
    private int room() {
        queueUs = 0;
        rounds = 0;
        reports(100, Urgency.NORMAL, "report");
        while (rounds == 0) {
            clock.advance(1_000);
        }
        return rounds;
    }

    private void record() {
        leader.log().record(Fact.newBuilder().setMarked(Mark.getDefaultInstance()));
    }

    private void reports(int count, Urgency urgency, String name) {
        for (int each = 0; each < count; each++) {
            intake.addReport(urgency, work(name));
        }
    }

    private Runnable work(String name) {
        return () -> {
            taken.add(name);
            rounds++;
        };
    }

    private void steps(int count) {
        clock.advance(count * Intake.STEP_US);
    }
}
