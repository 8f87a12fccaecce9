package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;

class LeaderLagTest {
    @Test
    void timeThatATickSpentInTheQueueIsNobodysSilence() {
        VirtualClock clock = new VirtualClock(0);
        LeaderLag leaderLag = new LeaderLag(clock::nowUs);
        long dueUs = clock.nowUs() + 50_000;
        leaderLag.expectTick(50_000);
        clock.advance(2_000_000);
        leaderLag.tickBegins();

        assertThat(leaderLag.readUpToUs()).isEqualTo(dueUs);
    }
}
