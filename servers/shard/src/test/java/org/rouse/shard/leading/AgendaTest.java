package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.VirtualClock;

class AgendaTest {
    @Test
    void aBacklogOfTransactionsStartsByRankAndLetsWaitingMessagesThrough() {
        VirtualClock clock = new VirtualClock(0);
        Agenda agenda = new Agenda(clock, () -> true);
        List<Integer> started = new ArrayList<>();
        List<Integer> startedBeforeTheMessage = new ArrayList<>();
        clock.execute(() -> agenda.run(() -> startedBeforeTheMessage.addAll(started)));
        agenda.run(() -> {
            for (int rank = 1_000; rank > 0; rank--) {
                int own = rank;
                agenda.start(new Rank(rank, TxnId.getDefaultInstance()), () -> started.add(own));
            }
        });
        clock.advance(1);
        assertThat(startedBeforeTheMessage).hasSize(64);
        assertThat(started).hasSize(1_000).isSorted();
    }
}
