package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.VirtualClock;

class LeaderTasksTest {
    @Test
    void aBacklogOfTransactionsStartsByRankAndLetsWaitingMessagesThrough() {
        VirtualClock clock = new VirtualClock(0);
        LeaderTasks agenda = new LeaderTasks(clock, urgency -> true);
        List<Integer> started = new ArrayList<>();
        List<Integer> startedBeforeTheMessage = new ArrayList<>();
        clock.execute(() -> agenda.run(() -> startedBeforeTheMessage.addAll(started)));
        agenda.run(() -> {
            for (int rank = 1_000; rank > 0; rank--) {
                int own = rank;
                agenda.start(new Rank(rank, TxnId.getDefaultInstance()), Urgency.NORMAL, () -> started.add(own));
            }
        });
        clock.advance(1);
        assertThat(startedBeforeTheMessage).hasSize(64);
        assertThat(started).hasSize(1_000).isSorted();
    }

    @Test
    void aNewFiringStartsInItsOwnEventWhileABacklogWaits() {
        VirtualClock clock = new VirtualClock(0);
        LeaderTasks agenda = new LeaderTasks(clock, urgency -> true);
        List<String> done = new ArrayList<>();
        agenda.run(() -> start(agenda, 1_000, Urgency.NORMAL, () -> done.add("backlog")));
        clock.execute(() -> agenda.run(() -> {
            start(agenda, 1, Urgency.COMFORT, () -> done.add("new"));
            agenda.atEnd(() -> done.add("its vote is given up"));
        }));
        clock.advance(1);
        assertThat(done).hasSize(1_002).containsSequence("new", "its vote is given up", "backlog");
    }

    @Test
    void aFloodOfNewFiringsStarvesNeitherTheBacklogNorSafety() {
        VirtualClock clock = new VirtualClock(0);
        LeaderTasks agenda = new LeaderTasks(clock, urgency -> true);
        List<String> done = new ArrayList<>();
        agenda.run(() -> {
            start(agenda, 200, Urgency.SAFETY, () -> done.add("safety"));
            start(agenda, 40, Urgency.MANUAL, () -> done.add("backlog"));
        });
        flood(clock, agenda, 5, done);
        clock.advance(1);
        assertThat(done.lastIndexOf("safety")).isLessThan(done.indexOf("new"));
        assertThat(done.lastIndexOf("backlog")).isLessThan(done.indexOf("the flood is over"));
    }

    private static void flood(VirtualClock clock, LeaderTasks agenda, int turns, List<String> done) {
        clock.execute(() -> agenda.run(() -> {
            if (turns == 0) {
                done.add("the flood is over");
            } else {
                start(agenda, 100, Urgency.NORMAL, () -> done.add("new"));
                agenda.atEnd(() -> flood(clock, agenda, turns - 1, done));
            }
        }));
    }

    private static void start(LeaderTasks agenda, int count, Urgency urgency, Runnable task) {
        for (int index = 0; index < count; index++) {
            agenda.start(Rank.of(0, urgency, TxnId.getDefaultInstance()), urgency, task);
        }
    }
}
