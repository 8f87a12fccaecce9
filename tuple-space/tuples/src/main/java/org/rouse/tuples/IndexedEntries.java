package org.rouse.tuples;

import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tuples of a large bag, with an index for each shape of pattern that has been asked for lately. */
final class IndexedEntries {
    // Building an index costs about this many scans, so more shapes than indexes cannot make every search a build.
    private static final int SCANS_BEFORE_REPLACING = 64;

    /** Up to here an index is built at once, in some tens of milliseconds. */
    private static final int MOST_INDEXED_AT_ONCE = 32_768;

    /** So many scans with no slice between them mean that nobody is growing the index, or not fast enough. */
    private static final int SCANS_BEFORE_HURRYING = 16;

    /** A shape that is only looked at earns an index by this many scans. */
    private static final int LOOKS_BEFORE_INDEXING = 16;

    private final Map<Index.Shape, Integer> looks = new HashMap<>();
    private int mostIndexes = IndexedBag.MOST_INDEXES;
    private final Map<Index.Shape, GrowingIndex> growing = new LinkedHashMap<>();
    private int scansSinceSlice;
    private final Map<Long, IndexedTuple> byId = new LinkedHashMap<>();
    private final Map<Index.Shape, Index> leastRecentlyUsedFirst = new LinkedHashMap<>(4, 0.75f, true);
    private long changes;
    private int scans;
    /** Null from its removal until somebody asks. */
    private @Nullable Entry newest;

    void add(Entry entry) {
        IndexedTuple held = new IndexedTuple(++changes, entry);
        byId.put(entry.id(), held);
        newest = entry;
        for (Index index : leastRecentlyUsedFirst.values()) {
            index.add(held);
        }
        for (GrowingIndex unfinished : growing.values()) {
            unfinished.index.add(held);
        }
    }

    @Nullable
    Entry remove(long id) {
        IndexedTuple held = byId.remove(id);
        if (held == null) {
            return null;
        }
        changes++;
        newest = newest != null && newest.id() == id ? null : newest;
        for (Index index : leastRecentlyUsedFirst.values()) {
            index.remove(held);
        }
        for (GrowingIndex unfinished : growing.values()) {
            unfinished.remove(held);
        }
        return held.entry();
    }

    @Nullable
    Entry get(long id) {
        IndexedTuple held = byId.get(id);
        return held == null ? null : held.entry();
    }

    @Nullable
    Entry newest() {
        if (newest == null) {
            byId.values().forEach(held -> newest = held.entry());
        }
        return newest;
    }

    int size() {
        return byId.size();
    }

    Iterator<Entry> iterator() {
        Iterator<IndexedTuple> all = byId.values().iterator();
        return new Search() {
            @Override
            @Nullable
            Entry advance() {
                return all.hasNext() ? all.next().entry() : null;
            }
        };
    }

    boolean wouldScan(Pattern pattern) {
        return size() > MOST_INDEXED_AT_ONCE
                && Index.Shape.of(pattern).stream().noneMatch(leastRecentlyUsedFirst::containsKey);
    }

    /** A look takes no index from a search, and leaves searches half of the places. */
    @Nullable
    Iterator<Entry> look(Pattern pattern) {
        List<Index.Shape> shapes = Index.Shape.of(pattern);
        if (shapes.size() > 1) {
            return null;
        }
        Index.Shape shape = shapes.get(0);
        if (leastRecentlyUsedFirst.containsKey(shape)) {
            return find(pattern);
        }
        if (looks.size() > IndexedBag.MOST_INDEXES) {
            looks.clear();
        }
        if (!growing.containsKey(shape)
                && 2 * indexes() < mostIndexes
                && looks.merge(shape, 1, Integer::sum) >= LOOKS_BEFORE_INDEXING) {
            looks.remove(shape);
            growing.put(shape, new GrowingIndex(shape, byId));
        }
        return null;
    }

    int indexes() {
        return leastRecentlyUsedFirst.size() + growing.size();
    }

    void limitIndexes(int most) {
        mostIndexes = most;
        while (indexes() > most) {
            dropFirst(growing.isEmpty() ? leastRecentlyUsedFirst : growing);
        }
    }

    private static void dropFirst(Map<Index.Shape, ?> indexes) {
        indexes.remove(indexes.keySet().iterator().next());
    }

    boolean isIndexing() {
        return !growing.isEmpty();
    }

    void growIndex(int tuples) {
        scansSinceSlice = 0;
        if (isIndexing()) {
            Map.Entry<Index.Shape, GrowingIndex> first =
                    growing.entrySet().iterator().next();
            if (first.getValue().grow(tuples)) {
                leastRecentlyUsedFirst.put(first.getKey(), first.getValue().index);
                growing.remove(first.getKey());
            }
        }
    }

    Iterator<Entry> find(Pattern pattern) {
        List<OldestFirst> walks = new ArrayList<>(1);
        for (Index.Shape shape : Index.Shape.of(pattern)) {
            Index index = indexFor(shape);
            if (index != null) {
                walks.add(index.candidates(pattern));
            }
        }
        if (walks.isEmpty()) {
            scans++;
            scansSinceSlice++;
            return Search.scan(iterator(), pattern);
        }
        return new Race(walks, pattern);
    }

    private @Nullable Index indexFor(Index.Shape shape) {
        Index index = leastRecentlyUsedFirst.get(shape);
        if (index != null) {
            return index;
        }
        if (growing.containsKey(shape)) {
            if (scansSinceSlice < SCANS_BEFORE_HURRYING) {
                return null;
            }
            growing.remove(shape);
            return build(shape);
        }
        if (indexes() >= mostIndexes) {
            if (scans < SCANS_BEFORE_REPLACING || leastRecentlyUsedFirst.isEmpty()) {
                return null;
            }
            scans = 0;
            dropFirst(leastRecentlyUsedFirst);
        }
        if (size() <= MOST_INDEXED_AT_ONCE) {
            return build(shape);
        }
        growing.put(shape, new GrowingIndex(shape, byId));
        return null;
    }

    private Index build(Index.Shape shape) {
        scansSinceSlice = 0;
        Index index = new Index(shape, byId.values());
        leastRecentlyUsedFirst.put(shape, index);
        return index;
    }

    /**
     * Steps one walk for each test of the pattern, in turn. Each walk meets every tuple that fits, in order, so the
     * one with the narrowest test sets the pace without anyone having to know which it is.
     */
    private final class Race extends Search {
        private final List<OldestFirst> walks;
        private final Pattern pattern;
        private final long changesAtStart = changes;
        private long lastArrival;
        private boolean over;

        Race(List<OldestFirst> walks, Pattern pattern) {
            this.walks = walks;
            this.pattern = pattern;
        }

        @Override
        @Nullable
        Entry advance() {
            if (changes != changesAtStart) {
                throw new ConcurrentModificationException("the bag changed during a search");
            }
            for (int turn = 0; !over; turn = (turn + 1) % walks.size()) {
                IndexedTuple held = walks.get(turn).next();
                if (held == null) {
                    over = true;
                } else if (held.arrival() > lastArrival
                        && pattern.fits(held.entry().tuple())) {
                    lastArrival = held.arrival();
                    return held.entry();
                }
            }
            return null;
        }
    }
}
