package org.rouse.tuples;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of tuples, searched by pattern, oldest first. Age is the order of {@link #add}, whatever the ids.
 *
 * <p>A bag is not thread-safe, even for searches, which may build an index. Do not change it while one of its
 * iterators is in use.
 */
public final class IndexedBag {
    public static final int MOST_INDEXES = 12;

    // Most bags hold a tuple or two, and an array of that length beats any index in both time and memory.
    private static final int MOST_UNINDEXED = 16;
    private static final Entry[] EMPTY = {};

    private Entry[] few = EMPTY;
    private @Nullable IndexedEntries many;
    private long heapBytes;

    public IndexedBag() {}

    /** Adds the newest tuple. Its id must not be in the bag. */
    public void add(Entry entry) {
        if (get(entry.id()) != null) {
            throw new IllegalArgumentException("the bag already holds a tuple with id " + entry.id());
        }
        heapBytes += entry.tuple().heapBytes();
        if (many == null && few.length == MOST_UNINDEXED) {
            many = new IndexedEntries();
            for (Entry held : few) {
                many.add(held);
            }
            few = EMPTY;
        }
        if (many != null) {
            many.add(entry);
            return;
        }
        few = Arrays.copyOf(few, few.length + 1);
        few[few.length - 1] = entry;
    }

    /** Removes and returns the tuple with this id, if there is one. */
    public @Nullable Entry remove(long id) {
        Entry removed = takeOut(id);
        heapBytes -= removed == null ? 0 : removed.tuple().heapBytes();
        return removed;
    }

    /** Of all its tuples. */
    public long heapBytes() {
        return heapBytes;
    }

    public @Nullable Entry newest() {
        if (many != null) {
            return many.newest();
        }
        return few.length == 0 ? null : few[few.length - 1];
    }

    private @Nullable Entry takeOut(long id) {
        if (many != null) {
            Entry removed = many.remove(id);
            if (many.size() == 0) {
                many = null;
            }
            return removed;
        }
        int position = positionOf(id);
        if (position < 0) {
            return null;
        }
        Entry removed = few[position];
        Entry[] rest = few.length == 1 ? EMPTY : Arrays.copyOf(few, few.length - 1);
        System.arraycopy(few, position + 1, rest, position, rest.length - position);
        few = rest;
        return removed;
    }

    public @Nullable Entry get(long id) {
        if (many != null) {
            return many.get(id);
        }
        int position = positionOf(id);
        return position < 0 ? null : few[position];
    }

    /** The tuples that fit, oldest first. Each is looked for only when it is asked for. */
    public Iterator<Entry> find(Pattern pattern) {
        return many != null
                ? many.find(pattern)
                : Search.scan(Arrays.asList(few).iterator(), pattern);
    }

    /** As {@link #find}, if that takes no longer than the tuples that fit. Otherwise null, and the asker must scan. */
    public @Nullable Iterator<Entry> look(Pattern pattern) {
        return many != null ? many.look(pattern) : find(pattern);
    }

    /** How many indexes it has, finished or not. Each takes about half as much heap as the tuples. */
    public int indexes() {
        return many == null ? 0 : many.indexes();
    }

    public void limitIndexes(int most) {
        if (many != null) {
            many.limitIndexes(most);
        }
    }

    /** Whether the bag is large and has no index for the pattern yet, so that {@link #find} may read all of it. */
    public boolean wouldScan(Pattern pattern) {
        return many != null && many.wouldScan(pattern);
    }

    /** Whether a search has begun an index that {@link #growIndex} should finish. If nobody does, a later search will. */
    public boolean isIndexing() {
        return many != null && many.isIndexing();
    }

    public void growIndex(int tuples) {
        if (many != null) {
            many.growIndex(tuples);
        }
    }

    /** Every tuple, oldest first. */
    public Iterable<Entry> entries() {
        return () -> many != null ? many.iterator() : Arrays.asList(few).iterator();
    }

    /** Every tuple, oldest first, in a list that later changes leave alone. A small bag never changes an array, so it shares it. */
    public List<Entry> copyOfEntries() {
        if (many == null) {
            return Collections.unmodifiableList(Arrays.asList(few));
        }
        List<Entry> copy = new ArrayList<>(many.size());
        many.iterator().forEachRemaining(copy::add);
        return copy;
    }

    public int size() {
        return many != null ? many.size() : few.length;
    }

    private int positionOf(long id) {
        for (int position = 0; position < few.length; position++) {
            if (few[position].id() == id) {
                return position;
            }
        }
        return -1;
    }
}
