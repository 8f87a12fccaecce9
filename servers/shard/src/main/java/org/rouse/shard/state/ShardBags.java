package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.proto.BagChange;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/** A shard's bags: its store bags, its mirrors of device bags and its copies of followed bags. */
public final class ShardBags implements Bags {
    /** Store bags that weigh more than this together are sent to a follower in pages. */
    public static final long MOST_WHOLE_BYTES = 4 << 20;

    static final String ALL_POINTS = "";

    /** In place of a point: the bag's changes were not followed for a while, though its device went on observing. */
    public static final String UNFOLLOWED = "*";

    /** Before the name of a sensor that has passed over readings, while the rest of its device went on observing. */
    public static final String PASSED_OVER = "* ";

    private static final long UNWEIGHED = -1;

    final BagMap<IndexedBag> bags = new BagMap<>();
    private final FeedLog feed = new FeedLog();
    private final EventDates eventDates = new EventDates();

    private long heapBytes = UNWEIGHED;
    private long allGaps;
    private int mostIndexes = IndexedBag.MOST_INDEXES;
    Set<String> exported = Set.of();
    private final ChangedBags changed = new ChangedBags();
    private final List<Effect> written = new ArrayList<>();
    private final Map<String, Map<String, Integer>> gaps = new HashMap<>();
    /** Before version 3 a gap goes with the bag's next change. One of its own would move cursors that other shards have logged. */
    final Set<String> untoldGaps = new TreeSet<>();

    private final Set<String> indexing = new LinkedHashSet<>();

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        return Objects.requireNonNull(search(bag, pattern, false));
    }

    /** As {@link IndexedBag#look}. */
    public @Nullable Iterator<Entry> look(String bag, Pattern pattern) {
        return search(bag, pattern, true);
    }

    /** For each bag. */
    void limitIndexes(int most) {
        if (most < mostIndexes) {
            bags.values().forEach(bag -> bag.limitIndexes(most));
        }
        mostIndexes = most;
    }

    private @Nullable Iterator<Entry> search(String bag, Pattern pattern, boolean onlyLooks) {
        IndexedBag found = bags.get(bag);
        if (found == null) {
            return Collections.emptyIterator();
        }
        found.limitIndexes(mostIndexes);
        Iterator<Entry> search = onlyLooks ? found.look(pattern) : found.find(pattern);
        if (found.isIndexing()) {
            indexing.add(bag);
        }
        return search;
    }

    /**
     * How many times this copy of the state has seen the bag come back from a time in which nothing was observed: all of its
     * device, or one of these points.
     */
    public int gaps(String bag, Predicate<String> points) {
        int count = 0;
        for (Map.Entry<String, Integer> gap : gaps.getOrDefault(bag, Map.of()).entrySet()) {
            count += gap.getKey().equals(ALL_POINTS) || points.test(gap.getKey()) ? gap.getValue() : 0;
        }
        return count;
    }

    /** Of all bags together. While this stands still, so does each one's count. */
    public long allGaps() {
        return allGaps;
    }

    public boolean isIndexing() {
        return !indexing.isEmpty();
    }

    /** Builds some more of an index that a search has begun. */
    public void growIndex(int tuples) {
        if (isIndexing()) {
            String name = indexing.iterator().next();
            IndexedBag bag = bags.getOrDefault(name, new IndexedBag());
            bag.growIndex(tuples);
            indexing.remove(name);
            if (bag.isIndexing()) {
                indexing.add(name);
            }
        }
    }

    public @Nullable IndexedBag bag(String name) {
        return bags.get(name);
    }

    public List<Entry> entries(String name) {
        IndexedBag bag = bags.get(name);
        return bag == null ? List.of() : bag.copyOfEntries();
    }

    /** A sensor's reading, or an output's base value. */
    public @Nullable Value pointValue(String device, String point) {
        Entry entry = pointEntry(device, point);
        return entry == null ? null : entry.tuple().get(1);
    }

    @Nullable
    Entry pointEntry(String device, String point) {
        Value name = Value.of(point);
        for (Entry entry : entries(device)) {
            if (entry.tuple().get(0).equals(name)) {
                return entry;
            }
        }
        return null;
    }

    /** Tells a follower to fetch the bag in pages. */
    public static BagChange.Builder paged(String name) {
        return BagChange.newBuilder().setBag(name).setPaged(true);
    }

    public long heapBytes(String name) {
        IndexedBag bag = bags.get(name);
        return bag == null ? 0 : bag.heapBytes();
    }

    /** Of the tuples in all bags. */
    public long heapBytes() {
        if (heapBytes == UNWEIGHED) {
            heapBytes = 0;
            bags.values().forEach(bag -> heapBytes += bag.heapBytes());
        }
        return heapBytes;
    }

    /** Whole bags have come or gone. */
    void weighAgain() {
        heapBytes = UNWEIGHED;
    }

    public FeedLog feed() {
        return feed;
    }

    public EventDates eventDates() {
        return eventDates;
    }

    /** Makes the bag, or empties it. */
    void reset(String name) {
        if (exported.contains(name)) {
            entries(name).forEach(entry -> remove(name, entry.id()));
        }
        bags.put(name, new IndexedBag());
        eventDates.forget(name);
        weighAgain();
        changed.add(name);
    }

    /** Empties it of all but these events, which keep their dates. */
    void resetButFor(String name, Predicate<Entry> isKept) {
        IndexedBag kept = new IndexedBag();
        for (Entry entry : entries(name)) {
            if (isKept.test(entry)) {
                kept.add(entry);
            } else if (exported.contains(name)) {
                remove(name, entry.id());
            }
        }
        bags.put(name, kept);
        weighAgain();
        changed.add(name);
    }

    void add(String name, Entry entry) {
        add(name, bags.get(name), entry);
    }

    private void add(String name, @Nullable IndexedBag bag, Entry entry) {
        if (bag != null) {
            bag.add(entry);
            grow(entry.tuple().heapBytes());
            if (!DeviceTupleIds.isSampled(entry.id())) {
                written.add(new Effect.Put(name, entry, false));
            }
            changed.add(name);
            if (exported.contains(name)) {
                export(name, BagChange.newBuilder().addAdded(Protos.data(entry)));
            }
        }
    }

    void remove(String name, long id) {
        remove(name, bags.get(name), id);
    }

    private void remove(String name, @Nullable IndexedBag bag, long id) {
        Entry removed = bag == null ? null : bag.remove(id);
        if (removed != null) {
            grow(-removed.tuple().heapBytes());
            if (!DeviceTupleIds.isSampled(id)) {
                written.add(new Effect.Take(name, removed));
            } else {
                eventDates.forget(name, id);
            }
            changed.add(name);
            if (exported.contains(name)) {
                export(name, BagChange.newBuilder().addRemoved(id));
            }
        }
    }

    /** Puts the tuple in place of any with the same first field. */
    void replace(String name, Entry entry) {

        IndexedBag bag = bags.get(name);
        for (Entry old : bag == null ? List.<Entry>of() : bag.copyOfEntries()) {
            if (old.tuple().get(0).equals(entry.tuple().get(0))) {
                remove(name, bag, old.id());
            }
        }
        add(name, bag, entry);
    }

    /** The point has not been observed for a while, so its room may have changed and changed back. */
    void noteGap(String name, String point, int factVersion) {
        allGaps++;
        gaps.computeIfAbsent(name, any -> new HashMap<>()).merge(point, 1, Integer::sum);
        changed.add(name);
        if (exported.contains(name) && factVersion >= 3) {
            feed.add(name, BagChange.newBuilder().setFollowsGap(true).setGapPoint(point));
        } else if (exported.contains(name)) {
            untoldGaps.add(name);
        }
    }

    /** The feed has none of this bag's latest changes, so it starts afresh there. It goes on unbroken for the others. */
    void feedWhole(BagChange.Builder bag, long siteVersion) {
        feed.add(bag.getBag(), bag.setWhole(true).setSiteVersion(siteVersion));
    }

    /** Something has changed about the bag that is none of its tuples. */
    void touch(String name) {
        changed.add(name);
    }

    /** By this fact, so far. */
    ChangedBags changed() {
        return changed;
    }

    /** Ends a fact, and names the bags that it changed. */
    void endFact(boolean isNews, Consumer<String> onChange) {
        feed.endFact(isNews);
        changed.forEach(onChange);
        changed.clear();
        written.clear();
    }

    /** While a fact is being applied: what it has put into this bag and taken out, apart from readings and events. Do not keep it. */
    public List<Effect> written(String name) {
        return Lists.only(written, write -> write.bag().equals(name));
    }

    private void export(String name, BagChange.Builder change) {
        feed.add(name, change.setFollowsGap(untoldGaps.remove(name)));
    }

    private void grow(int bytes) {
        heapBytes += heapBytes == UNWEIGHED ? 0 : bytes;
    }
}
