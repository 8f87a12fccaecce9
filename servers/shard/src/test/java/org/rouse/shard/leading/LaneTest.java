package org.rouse.shard.leading;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;

class LaneTest {
    private final VirtualClock clock = new VirtualClock(0);
    private long busyUntilUs;

    private final Loop loop = new Loop() {
        @Override
        public long nowUs() {
            return Math.max(clock.nowUs(), busyUntilUs);
        }

        @Override
        public long wallUs() {
            return nowUs();
        }

        @Override
        public void execute(Runnable task) {
            clock.execute(() -> clock.after(nowUs() - clock.nowUs(), task));
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            return clock.after(nowUs() - clock.nowUs() + delayUs, task);
        }
    };

    @Test
    void withTimeForHalfOfTheRequestsTheLowestAreRefusedInTime() {
        LeaderTasks agenda = new LeaderTasks(loop, urgency -> true);
        List<Urgency> served = new ArrayList<>();
        List<Urgency> refused = new ArrayList<>();
        for (Urgency urgency : List.of(Urgency.COMFORT, Urgency.NORMAL, Urgency.MANUAL)) {
            Runnable work = () -> {
                served.add(urgency);
                busyUntilUs = loop.nowUs() + 10_000;
            };
            for (int count = 0; count < 100; count++) {
                agenda.run(() -> agenda.request(urgency, 1_500_000, work, () -> refused.add(urgency)));
            }
        }
        clock.advance(1_550_000);

        assertThat(served.size() + refused.size()).isEqualTo(300);
        assertThat(Collections.frequency(served, Urgency.COMFORT)).isEqualTo(2);
        assertThat(refused).contains(Urgency.NORMAL).doesNotContain(Urgency.MANUAL);
    }
}
