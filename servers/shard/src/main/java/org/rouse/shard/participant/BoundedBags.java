package org.rouse.shard.participant;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.state.Indexer;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;

/** The bags for one try at binding, which yield only so many tuples. Once a search has been cut short, the try's result means nothing. */
final class BoundedBags implements Bags {
    private final Bags bags;
    private final Indexer indexer;
    private final int mostTuples;

    int tuples;

    /** The bag that has no index for its pattern yet. */
    @Nullable
    String unindexed;

    /** The bag that had more to yield. */
    @Nullable
    String cutShort;

    BoundedBags(Bags bags, Indexer indexer, int mostTuples) {
        this.bags = bags;
        this.indexer = indexer;
        this.mostTuples = mostTuples;
    }

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        if (unindexed == null && !indexer.admits(bag, pattern)) {
            unindexed = bag;
        }
        Iterator<Entry> found = unindexed == null ? bags.find(bag, pattern) : Collections.emptyIterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                if (cutShort == null && tuples == mostTuples && found.hasNext()) {
                    cutShort = bag;
                }
                return cutShort == null && found.hasNext();
            }

            @Override
            public Entry next() {
                tuples++;
                return found.next();
            }
        };
    }

    @Override
    public Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
        return bags.put(bag, tuple, earlier);
    }

    @Override
    public boolean mayTake(String bag, Entry entry) {
        return bags.mayTake(bag, entry);
    }
}
