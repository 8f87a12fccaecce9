package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.VirtualClock;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;

class LeaderErrorTest {
    @Test
    void aKeyIsAbortedUnlessTheLogHasDecidedItMeanwhile() {
        CommittedState committedState = new CommittedState("a", new VirtualClock(0), new TestCampus());
        Decision.Builder decision = Decision.newBuilder().setKey("k");
        LeaderError leaderError = new LeaderError(
                Alarm.getDefaultInstance(),
                Decided.newBuilder().setDecision(decision).build(),
                TxnId.getDefaultInstance(),
                0);
        assertThat(leaderError.entry(committedState, 0).getFactsList()).anyMatch(Fact::hasDecided);

        committedState
                .keys()
                .add(
                        Decided.newBuilder()
                                .setDecision(decision.setOutcome(Outcome.COMMITTED))
                                .build(),
                        0);
        assertThat(leaderError.entry(committedState, 0).getFactsList()).noneMatch(Fact::hasDecided);
    }
}
