package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;

class LatenessTest {
    @Test
    void timeThatATickSpentInTheQueueIsNobodysSilence() {
        VirtualClock clock = new VirtualClock(0);
        Lateness lateness = new Lateness(clock::nowUs);
        long dueUs = clock.nowUs() + 50_000;
        lateness.expectTick(50_000);
        clock.advance(2_000_000);
        lateness.tickBegins();

        assertThat(lateness.readUpToUs()).isEqualTo(dueUs);
    }
}
