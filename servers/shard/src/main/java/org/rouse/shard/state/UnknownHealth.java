package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * The devices whose health a restore could not give. Each has a tuple of its name alone in the bag {@code health} until it is judged. No line
 * fits such a tuple, and no client is shown it, but it reaches every building that follows the bag in order with the rest.
 */
public final class UnknownHealth {
    private UnknownHealth() {}

    /** Whether the line reads the health of such a device, so that it may be met or unmet only for lack of a tuple. */
    public static boolean clouds(ShardState state, Line line) {
        return line instanceof Line.Seek seek
                && Names.isHealth(seek.bag())
                && state.shardBags
                        .find(seek.bag(), named(seek.fields().get(0).condition()))
                        .hasNext();
    }

    /** The bag as a client sees it. */
    public static IndexedBag leftOut(String name, IndexedBag bag) {
        if (!Names.isHealth(name) || !bag.find(named(Condition.ANY)).hasNext()) {
            return bag;
        }
        IndexedBag judged = new IndexedBag();
        bag.copyOfEntries().stream().filter(entry -> !isOne(entry)).forEach(judged::add);
        return judged;
    }

    static boolean isOne(Entry entry) {
        return entry.tuple().size() == 1;
    }

    /** The ids are negative, so as not to meet a leader's. */
    static void noteAll(ShardState state) {
        forget(state, Condition.ANY);
        long id = 0;
        for (String device : state.plan.devices().keySet()) {
            if (HealthFacts.shown(state, device) == null) {
                state.shardBags.add(state.plan.health(), new Entry(--id, new Tuple(List.of(Value.of(device)))));
            }
        }
    }

    static void forget(ShardState state, Condition device) {
        List<Entry> found = new ArrayList<>(0);
        state.shardBags.find(state.plan.health(), named(device)).forEachRemaining(found::add);
        found.forEach(entry -> state.shardBags.remove(state.plan.health(), entry.id()));
    }

    private static Pattern named(Condition device) {
        return new Pattern(List.of(device));
    }
}
