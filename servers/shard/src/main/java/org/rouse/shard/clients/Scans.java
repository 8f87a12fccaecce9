package org.rouse.shard.clients;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.shard.leading.LeaderTasks;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;

/**
 * The reads that no index serves. They take turns, and each scans a copy of its bag in slices between the leader's other work, so any
 * number of readers take a bounded share of the leader's time and heap.
 */
final class Scans {
    private static final int SLICE_TUPLES = 16_384;
    private static final long PAUSE_US = 1_000;
    private static final int MOST_WAITING = 32;

    private final LeaderTasks agenda;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private boolean isScanning;

    Scans(LeaderTasks agenda) {
        this.agenda = agenda;
    }

    boolean isScanning() {
        return isScanning;
    }

    /** Runs the read again when its turn comes. False if too many wait. */
    boolean enqueue(Runnable read) {
        return waiting.size() < MOST_WAITING && waiting.add(read);
    }

    /** Gives {@code done} the oldest tuples that fit now, up to the limit. */
    void scan(IndexedBag bag, Pattern pattern, int limit, Consumer<List<Entry>> done) {
        if (isScanning) {
            throw new IllegalStateException("a scan began out of turn");
        }
        isScanning = true;
        goOn(bag.copyOfEntries().iterator(), pattern, limit, new ArrayList<>(), done);
    }

    /** Scans one slice, and says whether that ended the search. */
    static boolean slice(Iterator<Entry> rest, Pattern pattern, int limit, List<Entry> found) {
        for (int tried = 0; tried < SLICE_TUPLES && found.size() < limit && rest.hasNext(); tried++) {
            Entry entry = rest.next();
            if (pattern.fits(entry.tuple())) {
                found.add(entry);
            }
        }
        return found.size() == limit || !rest.hasNext();
    }

    private void goOn(Iterator<Entry> rest, Pattern pattern, int limit, List<Entry> found, Consumer<List<Entry>> done) {
        agenda.after(PAUSE_US, () -> {
            if (!slice(rest, pattern, limit, found)) {
                goOn(rest, pattern, limit, found, done);
                return;
            }
            isScanning = false;
            done.accept(found);
            while (!isScanning && !waiting.isEmpty()) {
                waiting.remove().run();
            }
        });
    }
}
