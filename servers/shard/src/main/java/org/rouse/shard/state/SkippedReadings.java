package org.rouse.shard.state;

import java.util.List;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Extremes;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * All that the log has of the readings that a sensor took just before its newest.
 *
 * @param firstId the id that the first would have had
 * @param sinceUs when the first was taken, on the steady clock
 */
public record SkippedReadings(String point, Extremes extremes, long firstId, long sinceUs) {
    public List<Entry> leastAndGreatest() {
        return List.of(showing(extremes.least()), showing(extremes.greatest()));
    }

    /** A tuple to stand for them. */
    public Entry showing(Value value) {
        return new Entry(firstId, Tuple.point(point, value));
    }
}
