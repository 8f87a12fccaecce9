package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.HighWater;
import org.rouse.platform.VirtualClock;

class HighWaterMarksTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final List<byte[]> writes = new ArrayList<>();
    private final HighWaterMarks marks = new HighWaterMarks(clock, new byte[] {-1}, writes::add);

    @Test
    void marksOutlastARestartAndNeverFall() {
        marks.raise("gw", "a", 9, 5, 100);
        marks.raise("gw", "b", 0, 7, 3);
        marks.raise("gw", "a", 2, 6, 1);
        HighWaterMarks restarted = new HighWaterMarks(clock, writes.get(writes.size() - 1), writes::add);

        assertThat(restarted.of("gw", "a"))
                .isEqualTo(HighWater.newBuilder()
                        .setEpoch(9)
                        .setTerm(6)
                        .setNumber(100)
                        .build());
        assertThat(restarted.of("gw", "b").getEpoch()).isEqualTo(9);
        assertThat(restarted.of("gw2", "a")).isEqualTo(HighWater.getDefaultInstance());
    }

    @Test
    void partNumbersAreWrittenOnlyOnceAMinute() {
        for (int second = 1; second <= 150; second++) {
            clock.advance(1_000_000);
            marks.raise("gw", "a", 0, 0, second);
        }

        assertThat(writes).hasSize(2);
    }
}
