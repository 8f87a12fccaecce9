package org.rouse.wire;

import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** One step of a device's part. A point is named by its index in the device's list of points. */
public sealed interface Op {
    /** The level of a {@code safety} hold. That of {@code comfort} is 1. */
    int HIGHEST_LEVEL = 4;

    /** The owner of a hold that was made before holds had owners. Any release of its level ends it. */
    int NO_OWNER = 0;

    int point();

    /** Whether committing it changes the bag. */
    default boolean writes() {
        return this instanceof Put
                || this instanceof Get
                || this instanceof GetEvent
                || this instanceof Hold
                || this instanceof Release;
    }

    /**
     * Some tuple of the point meets the condition.
     *
     * @param pins a sensor keeps the reading that it has now: it holds back new ones, and withdraws only for one that fails
     *     the condition
     */
    record Rd(int point, Condition condition, boolean pins) implements Op {
        public Rd(int point, Condition condition) {
            this(point, condition, false);
        }
    }

    /** No tuple of the point meets the condition. */
    record None(int point, Condition condition) implements Op {}

    /** Commands an actuator, or adds a tuple to a slot. */
    record Put(int point, Value value) implements Op {}

    /**
     * Keeps an actuator's output at this value against lower levels and older holds: for so long, or with zero until its
     * release. It replaces the hold of the same level and owner.
     *
     * @param owner a digest of the owner's name
     */
    record Hold(int point, int level, int owner, Value value, int lastsMs) implements Op {
        public boolean isOverAfter(long ms) {
            return lastsMs > 0 && ms >= lastsMs;
        }
    }

    /** Ends an actuator's hold of this level and owner, if it has one. */
    record Release(int point, int level, int owner) implements Op {}

    /** Takes a slot's oldest tuple with this value. */
    record Get(int point, Value value) implements Op {}

    /**
     * The event with this sample number is in the bag. An actuator has no events, and there the number is the digest that its
     * holds must have.
     */
    record RdEvent(int point, long sample) implements Op {}

    /** Takes the event with this sample number. */
    record GetEvent(int point, long sample) implements Op {}
}
