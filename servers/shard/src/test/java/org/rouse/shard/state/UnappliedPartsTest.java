package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Settled;

class UnappliedPartsTest {
    private static final int COMMITS = 25_000;

    private final ShardState state = new ShardState();

    @Test
    void aDroppedPartIsRememberedForAsLongAsItsKeyHoweverManyFollowIt() {
        for (int commit = 1; commit <= COMMITS; commit++) {
            apply(Fact.newBuilder()
                    .setSettled(Settled.newBuilder().setTxn(txn(commit)).addDropped("b/fan")));
        }
        commitAt(1);
        commitAt(KeyBook.KEPT_US);
        assertThat(state.unapplied().of(txn(1)).getDroppedList()).containsExactly("b/fan");

        commitAt(KeyBook.KEPT_US + 2);
        assertThat(state.unapplied().of(txn(5_000)).getDroppedList()).isEmpty();
        assertThat(state.unapplied().of(txn(5_001)).getDroppedList()).containsExactly("b/fan");
    }

    private void commitAt(long steadyUs) {
        Decision.Builder decision =
                Decision.newBuilder().setTxn(txn(COMMITS + steadyUs)).setOutcome(Outcome.COMMITTED);
        apply(Fact.newBuilder()
                .setDecided(Decided.newBuilder().setDecision(decision).setSteadyUs(steadyUs)));
    }

    private void apply(Fact.Builder fact) {
        state.apply(fact.build(), 3, new ShardState.Listener() {});
    }

    private static TxnId txn(long counter) {
        return TxnId.newBuilder().setHome("b").setTerm(1).setCounter(counter).build();
    }
}
