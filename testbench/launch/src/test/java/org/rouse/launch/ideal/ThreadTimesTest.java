package org.rouse.launch.ideal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.launch.ideal.ThreadTimes.Used;

class ThreadTimesTest {
    private static final long SECOND_NS = 1_000_000_000;
    private static final Path STAYS = Path.of("1");
    private static final Path ENDS = Path.of("2");

    @Test
    void aThreadThatHasEndedStillCounts() {
        var before = new ThreadTimes(
                Map.of(STAYS, new Used("reactor", SECOND_NS), ENDS, new Used("compiler", SECOND_NS)), 2 * SECOND_NS);
        var after = new ThreadTimes(Map.of(STAYS, new Used("reactor", 5 * SECOND_NS)), 8 * SECOND_NS);

        assertThat(after.coresByKind(before, 4)).isEqualTo(Map.of("reactor", 1.0, ThreadTimes.ENDED, 0.5));
    }
}
