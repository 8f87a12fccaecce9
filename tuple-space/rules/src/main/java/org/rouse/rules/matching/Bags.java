package org.rouse.rules.matching;

import java.util.Iterator;
import java.util.List;
import org.rouse.rules.Line;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;

/** The tuples that lines are matched against. */
@FunctionalInterface
public interface Bags {
    /** The tuples that fit, oldest first. */
    Iterator<Entry> find(String bag, Pattern pattern);

    /** The same for a line that asks with this pattern. Holds on an actuator can change the answer. */
    default Iterator<Entry> seek(Line.Seek line, Pattern pattern) {
        return find(line.bag(), pattern);
    }

    /** What putting this tuple would do, after the given effects of earlier lines. */
    default Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
        return new Effect.Put(bag, new Entry(Long.MIN_VALUE + earlier.size(), tuple), false);
    }

    /** Whether a {@code get} may choose this tuple. */
    default boolean mayTake(String bag, Entry entry) {
        return true;
    }
}
