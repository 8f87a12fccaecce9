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

class MishapTest {
    @Test
    void aKeyIsAbortedUnlessTheLogHasDecidedItMeanwhile() {
        Ledger ledger = new Ledger("a", new VirtualClock(0), new TestCampus());
        Decision.Builder decision = Decision.newBuilder().setKey("k");
        Mishap mishap = new Mishap(
                Alarm.getDefaultInstance(),
                Decided.newBuilder().setDecision(decision).build(),
                TxnId.getDefaultInstance(),
                0);
        assertThat(mishap.entry(ledger, 0).getFactsList()).anyMatch(Fact::hasDecided);

        ledger.keys()
                .add(
                        Decided.newBuilder()
                                .setDecision(decision.setOutcome(Outcome.COMMITTED))
                                .build(),
                        0);
        assertThat(mishap.entry(ledger, 0).getFactsList()).noneMatch(Fact::hasDecided);
    }
}
