package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class ShardStateTest {
    private final ShardState state = new ShardState();

    @Test
    void aSecondDecisionToTakeOneTupleIsAnAbort() {
        apply(Fact.newBuilder()
                .setInstalled(BuildingPlan.newBuilder()
                        .setBuilding("a")
                        .setVersion(1)
                        .addBags(StoreBagSpec.newBuilder()
                                .setName("a/tokens")
                                .addHolds(Protos.data(Tuple.of(Value.of("t")))))));
        Op.Builder take = Op.newBuilder()
                .setVerb(Verb.GET)
                .setBag("a/tokens")
                .setEntry(Protos.data(
                        state.shardBags().entries("a/tokens").iterator().next()));
        Fact.Builder decided = Fact.newBuilder()
                .setDecided(Decided.newBuilder()
                        .setDecision(Decision.newBuilder()
                                .setOutcome(Outcome.COMMITTED)
                                .addOps(take)));
        apply(decided);
        apply(decided);

        assertThat(state.committed()).isOne();
        assertThat(state.aborted()).isOne();
    }

    private void apply(Fact.Builder fact) {
        state.apply(fact.build(), new ShardState.Listener() {});
    }
}
