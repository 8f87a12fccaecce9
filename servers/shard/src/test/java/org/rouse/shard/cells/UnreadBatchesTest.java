package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;

/** A hundred batches wait, from ten cells in turn. */
class UnreadBatchesTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final List<Integer> read = new ArrayList<>();
    private long unreadSinceUs;
    private final UnreadBatches unread = new UnreadBatches(clock, () -> 7, sinceUs -> unreadSinceUs = sinceUs);

    UnreadBatchesTest() {
        for (int count = 0; count < 100; count++) {
            int batch = count;
            unread.add("cell-" + batch % 10, 100, () -> read.add(batch));
        }
    }

    @Test
    void anUrgentCellsBatchesPassTheOthersInTheirOwnOrderAndAreReadOnce() {
        unread.readAllOf("cell-3");
        assertThat(read).containsExactly(3, 13, 23, 33, 43, 53, 63, 73, 83, 93);

        clock.advance(1);
        assertThat(read).hasSize(100).doesNotHaveDuplicates();
    }

    @Test
    void aMessageOfTheLogPassesNearlyAllUnreadBatches() {
        clock.execute(() -> read.add(-1));
        clock.advance(1);

        assertThat(read.indexOf(-1)).isBetween(0, 12);
    }

    @Test
    void largeBatchesAreReadAsTheyComeOnceFourMebibytesWait() {
        for (int count = 100; count < 200; count++) {
            int batch = count;
            unread.add("cell-0", 128 << 10, () -> read.add(batch));
        }

        assertThat(read).hasSize(200 - 32).isSorted();
    }

    @Test
    void silenceIsJudgedOnlyUpToTheOldestUnreadBatch() {
        assertThat(unreadSinceUs).isEqualTo(7);

        clock.advance(1);
        assertThat(unreadSinceUs).isEqualTo(Long.MAX_VALUE);
    }
}
