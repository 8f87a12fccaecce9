package org.rouse.proxy;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.rouse.tuples.Value;

/**
 * The way to one piece of equipment, in points and values. It is given one request at a time. Each gets exactly one reply, later, on the
 * gateway's loop, unless the port is closed first.
 */
public interface Port {
    /** Divides points that can be read into groups that take one request each. */
    List<List<Integer>> batches(Collection<Integer> points);

    /** Reads one batch. An empty one only asks whether the equipment is there. */
    void read(List<Integer> batch, Urgency urgency, Consumer<Reply> then);

    /** A write that cannot leave the gateway before {@code untilUs} is not sent. */
    void write(int point, Value value, Urgency urgency, long untilUs, Consumer<Reply> then);

    /** False if a write of this value is known to be refused. */
    default boolean canWrite(int point, Value value) {
        return true;
    }

    /** Later writes of the point leave the slots of these ranks as they are, since another writer has filled them. */
    default void spare(int point, Set<Integer> ranks) {}

    /** Has the equipment tell of changes, if it can. The listener is given a point that is worth reading now. */
    default void follow(IntConsumer listener) {}

    /** Whether the equipment has promised to tell of this point's changes. */
    default boolean isFollowed(int point) {
        return false;
    }

    /** What the sensors have reported between readings, if the equipment speaks of its own accord. */
    default ReportQueue reports() {
        return new ReportQueue();
    }

    /** Raises the urgency of a request that still waits for its turn. */
    void hurry(Urgency urgency);

    /** The longest that the equipment may take to answer. */
    long timeoutUs();

    void close();

    /** Who goes first where equipment shares a line, from the first to the last. */
    enum Urgency {
        SAFETY,
        TRANSACTION,
        POLL
    }

    /** How a request ended. */
    sealed interface Reply {}

    /** Equipment that ranks its writers adds a report of each actuator. The reading of one is then of what Rouse has there. */
    record Readings(Map<Integer, Value> byPoint, Map<Integer, OutputReport> reports) implements Reply {
        public Readings(Map<Integer, Value> byPoint) {
            this(byPoint, Map.of());
        }
    }

    /**
     * Where an output stands, and whether it follows Rouse.
     *
     * @param why goes after the point's name
     * @param rank of what hinders it, as in {@link ReadbackCheck#rank}
     * @param slots what is in Rouse's own slots, whoever wrote it, the highest first
     */
    record OutputReport(Value stands, Control control, String why, int rank, List<Value> slots) {
        public OutputReport(Value stands, Control control, String why) {
            this(stands, control, why, ReadbackCheck.ABOVE_ALL, List.of());
        }
    }

    /** Whether an output follows Rouse. */
    enum Control {
        FREE,
        /** It does, and will not move for a while, as a compressor that has just started. */
        PINNED,
        /** Another writer, or a switch at the equipment, goes before Rouse. */
        OUTRANKED,
        FAULTY
    }

    /** The port has learned that the equipment takes less at once, so the points are to be divided again. */
    record TooMany() implements Reply {}

    /** The equipment has taken a write. If it is {@code stillWorking}, it has said that the value may be slow to show. */
    record Accepted(boolean stillWorking) implements Reply {}

    /** The equipment answered, and would not do it. */
    sealed interface Refusal extends Reply {
        String why();
    }

    /** It did nothing. */
    record Refused(String why) implements Refusal {}

    /** It took a part of the value, and not the rest. */
    record HalfWritten(String why) implements Refusal {}

    /** The equipment did nothing and told nothing, though the port has asked it several times. It may be asked again. */
    record Busy(String why) implements Reply {}

    /** A write may have happened, in whole or in part, or not at all. */
    record Unanswered(String why) implements Reply {}

    /** The write's time ran out before its turn came. */
    record NotSent() implements Reply {}
}
