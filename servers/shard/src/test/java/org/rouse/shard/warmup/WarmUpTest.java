package org.rouse.shard.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;

class WarmUpTest {
    @Test
    void theWarmUpCommitsEveryRuleAndGoesThroughAFailover() {
        List<Decision> decisions = WarmUp.run(() -> false);

        assertThat(decisions).anyMatch(decision -> decision.getReason() == Reason.FAILOVER);
        assertThat(decisions.stream()
                        .filter(decision -> decision.getOutcome() == Outcome.COMMITTED)
                        .map(Decision::getRule)
                        .toList())
                .hasSizeGreaterThan(700)
                .contains(
                        "up:warm-up-a/room-1",
                        "down:warm-up-a/room-1",
                        "admit:warm-up-a/room-1",
                        "admit:warm-up-b/room-0");
    }
}
