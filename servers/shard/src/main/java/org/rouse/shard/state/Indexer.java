package org.rouse.shard.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;

/**
 * Builds the indexes of very large bags between a shard's other tasks. In one go that takes longer than an election
 * timeout. Meanwhile a search has to scan, so only a few are let through for each slice.
 */
public final class Indexer {
    private static final int SLICE_TUPLES = 4_096;
    private static final long PAUSE_US = 5_000;
    private static final int SCANS_A_SLICE = 2;

    private final Supplier<ShardBags> shardBags;
    private final IntSupplier mostIndexes;
    private final BiConsumer<Long, Runnable> timer;
    private final Consumer<String> onTurn;
    private final Set<String> awaited = new LinkedHashSet<>();
    private boolean scheduled;
    private int scans;

    /** {@code onTurn} hears the names of the bags whose searches were put off, when they may be tried again. */
    public Indexer(
            Supplier<ShardBags> shardBags,
            IntSupplier mostIndexes,
            BiConsumer<Long, Runnable> timer,
            Consumer<String> onTurn) {
        this.shardBags = shardBags;
        this.mostIndexes = mostIndexes;
        this.timer = timer;
        this.onTurn = onTurn;
    }

    /** Whether this search may be made now. */
    public boolean admits(String name, Pattern pattern) {
        IndexedBag bag = shardBags.get().bag(name);
        if (bag == null || !bag.wouldScan(pattern)) {
            return true;
        }
        schedule();
        if (scans++ < SCANS_A_SLICE) {
            return true;
        }
        awaited.add(name);
        return false;
    }

    /** Takes up the indexes that other searches have begun, and drops those that the heap has no room for. */
    public void poll() {
        shardBags.get().limitIndexes(mostIndexes.getAsInt());
        if (shardBags.get().isIndexing()) {
            schedule();
        }
    }

    private void schedule() {
        if (!scheduled) {
            scheduled = true;
            timer.accept(PAUSE_US, this::slice);
        }
    }

    private void slice() {
        scheduled = false;
        scans = 0;
        shardBags.get().growIndex(SLICE_TUPLES);
        poll();
        List<String> bags = List.copyOf(awaited);
        awaited.clear();
        bags.forEach(onTurn);
    }
}
