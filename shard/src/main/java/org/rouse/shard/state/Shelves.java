package org.rouse.shard.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.matching.Bags;
import org.rouse.shard.proto.BagChange;
import org.rouse.tuples.Bag;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;

/** A shard's bags: its store bags, its mirrors of device bags and its copies of followed bags. */
public final class Shelves implements Bags {
    private static final long UNWEIGHED = -1;
    private static final int FEED_LENGTH = 4096;
    private static final int FEW_BAGS = 12;

    final Map<String, Bag> bags = new LinkedHashMap<>();
    /** The latest changes to the bags that other shards follow. */
    final ArrayDeque<BagChange> feed = new ArrayDeque<>();

    long feedCursor;
    private long heapBytes = UNWEIGHED;
    Set<String> exported = Set.of();
    private Set<String> changed = new LinkedHashSet<>();
    private final Set<String> indexing = new LinkedHashSet<>();

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        Bag found = bags.get(bag);
        if (found == null) {
            return Collections.emptyIterator();
        }
        Iterator<Entry> search = found.find(pattern);
        if (found.isIndexing()) {
            indexing.add(bag);
        }
        return search;
    }

    public boolean isIndexing() {
        return !indexing.isEmpty();
    }

    /** Builds some more of an index that a search has begun. */
    public void growIndex(int tuples) {
        if (isIndexing()) {
            String name = indexing.iterator().next();
            Bag bag = bags.getOrDefault(name, new Bag());
            bag.growIndex(tuples);
            indexing.remove(name);
            if (bag.isIndexing()) {
                indexing.add(name);
            }
        }
    }

    public @Nullable Bag bag(String name) {
        return bags.get(name);
    }

    public List<Entry> entries(String name) {
        List<Entry> entries = new ArrayList<>();
        Bag bag = bags.get(name);
        if (bag != null) {
            bag.entries().forEach(entries::add);
        }
        return entries;
    }

    /** Of the tuples in all bags. */
    public long heapBytes() {
        if (heapBytes == UNWEIGHED) {
            heapBytes = 0;
            bags.values().forEach(bag -> bag.entries()
                    .forEach(entry -> heapBytes += entry.tuple().heapBytes()));
        }
        return heapBytes;
    }

    /** Whole bags have come or gone. */
    void weighAgain() {
        heapBytes = UNWEIGHED;
    }

    public long feedCursor() {
        return feedCursor;
    }

    /** The changes after a cursor, or null if some of them have been forgotten. */
    public @Nullable List<BagChange> changesAfter(long cursor) {
        ArrayDeque<BagChange> changes = new ArrayDeque<>();
        for (Iterator<BagChange> newest = feed.descendingIterator(); newest.hasNext(); ) {
            BagChange change = newest.next();
            if (change.getCursor() <= cursor) {
                break;
            }
            changes.addFirst(change);
        }
        long firstKnown =
                changes.isEmpty() ? feedCursor + 1 : changes.getFirst().getCursor();
        return firstKnown == cursor + 1 ? List.copyOf(changes) : null;
    }

    /** Makes the bag, or empties it. */
    void reset(String name) {
        if (exported.contains(name)) {
            entries(name).forEach(entry -> remove(name, entry.id()));
        }
        bags.put(name, new Bag());
        weighAgain();
        changed.add(name);
    }

    void add(String name, Entry entry) {
        Bag bag = bags.get(name);
        if (bag != null) {
            bag.add(entry);
            grow(entry.tuple().heapBytes());
            changed.add(name);
            if (exported.contains(name)) {
                feed.add(change(name).addAdded(Protos.data(entry)).build());
            }
        }
    }

    void remove(String name, long id) {
        Bag bag = bags.get(name);
        Entry removed = bag == null ? null : bag.remove(id);
        if (removed != null) {
            grow(-removed.tuple().heapBytes());
            changed.add(name);
            if (exported.contains(name)) {
                feed.add(change(name).addRemoved(id).build());
            }
        }
    }

    /** Puts the tuple in place of any with the same first field. */
    void replace(String name, Entry entry) {
        for (Entry old : entries(name)) {
            if (old.tuple().get(0).equals(entry.tuple().get(0))) {
                remove(name, old.id());
            }
        }
        add(name, entry);
    }

    /** The feed has none of this bag's latest changes, so it starts afresh there. It goes on unbroken for the others. */
    void feedWhole(String name) {
        feed.add(change(name)
                .setWhole(true)
                .addAllAdded(entries(name).stream().map(Protos::data).toList())
                .build());
    }

    /** Ends a fact, and names the bags that it changed. */
    void endFact(Consumer<String> onChange) {
        if (!feed.isEmpty() && feed.getLast().getCursor() > feedCursor) {
            feedCursor++;
            while (feed.size() > FEED_LENGTH) {
                long oldest = feed.getFirst().getCursor();
                while (!feed.isEmpty() && feed.getFirst().getCursor() == oldest) {
                    feed.removeFirst();
                }
            }
        }
        changed.forEach(onChange);
        if (changed.size() > FEW_BAGS) {
            // Clearing a set takes as long as its table is large, and that never shrinks.
            changed = new LinkedHashSet<>();
        }
        changed.clear();
    }

    private void grow(int bytes) {
        heapBytes += heapBytes == UNWEIGHED ? 0 : bytes;
    }

    private BagChange.Builder change(String name) {
        return BagChange.newBuilder().setCursor(feedCursor + 1).setBag(name);
    }
}
