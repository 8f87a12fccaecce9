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

/** The bags for one try at binding. Once a search has been put off, the try's result means nothing. */
final class Rationed implements Bags {
    private final Bags bags;
    private final Indexer indexer;

    @Nullable
    String putOff;

    Rationed(Bags bags, Indexer indexer) {
        this.bags = bags;
        this.indexer = indexer;
    }

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        if (putOff == null && !indexer.admits(bag, pattern)) {
            putOff = bag;
        }
        return putOff == null ? bags.find(bag, pattern) : Collections.emptyIterator();
    }

    @Override
    public Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
        return bags.put(bag, tuple, earlier);
    }
}
