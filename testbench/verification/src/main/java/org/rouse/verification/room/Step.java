package org.rouse.verification.room;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordLine;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Spans;

/**
 * One change of a sensor's reading or of a store bag.
 *
 * @param tuples what it holds from then on, or null if that is not known
 * @param clock the device or building that dated it. The steps of one clock have a sure order
 * @param blurUs how far a shard may misdate it, either way
 * @param loggedUs when its shard had it at the latest, or {@link Spans#FOREVER_US}
 * @param line its proof in the record. The steps of one commit share it
 */
record Step(
        long atUs,
        @Nullable List<Tuple> tuples,
        String clock,
        long blurUs,
        long loggedUs,
        @Nullable RecordLine line) {
    /** What was there before the run. */
    static Step first(@Nullable List<Tuple> tuples) {
        return new Step(-Spans.FOREVER_US, tuples, "", 0, -Spans.FOREVER_US, null);
    }

    Step at(long otherUs) {
        return new Step(otherUs, tuples, clock, blurUs, loggedUs, line);
    }

    Step unblurred() {
        return new Step(atUs, tuples, clock, 0, loggedUs, line);
    }

    Step unknown() {
        return new Step(atUs, null, clock, blurUs, loggedUs, line);
    }
}
