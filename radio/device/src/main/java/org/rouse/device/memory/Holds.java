package org.rouse.device.memory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.HoldTerms;
import org.rouse.wire.DevicePool;
import org.rouse.wire.Op;

/** The holds on a device's outputs, at most one for each point, level and owner. They are no part of the bag. */
public final class Holds {

    /** Ids grow with the numbers of parts, so within a level the newest is last. */
    private static final Comparator<Change.Holding> LOWEST_FIRST =
            Comparator.<Change.Holding>comparingInt(hold -> hold.op().level()).thenComparingLong(Change.Holding::id);

    private final List<Change.Holding> holds = new ArrayList<>(0);
    private final List<Change.Holding> view = Collections.unmodifiableList(holds);
    private final Map<Long, Change.Aged> agesById = new HashMap<>(0);

    /** The room that a hold of this op takes. */
    public static int bytesFor(Op.Hold op) {
        return DevicePool.holdBytes(op.value());
    }

    void add(Change.Holding hold) {
        holds.add(hold);
    }

    /** Ends the owner's hold, and one that has no owner. */
    void release(int point, int level, int owner) {
        remove(point, level, owner);
        remove(point, level, Op.NO_OWNER);
    }

    Change.@Nullable Holding remove(int point, int level, int owner) {
        for (Change.Holding hold : holds) {
            if (hold.op().point() == point
                    && hold.op().level() == level
                    && hold.op().owner() == owner) {
                holds.remove(hold);
                agesById.remove(hold.id());
                return hold;
            }
        }
        return null;
    }

    boolean isAnyTimed(int point) {
        return holds.stream()
                .anyMatch(hold -> hold.op().point() == point && hold.op().lastsMs() > 0);
    }

    void copyTo(Holds other, int point) {
        for (Change.Holding hold : holds) {
            if (hold.op().point() == point) {
                other.add(hold);
                Change.Aged aged = agesById.get(hold.id());
                if (aged != null) {
                    other.age(aged);
                }
            }
        }
    }

    void age(Change.Aged aged) {
        agesById.put(aged.id(), aged);
    }

    /** Whether some of the hold's time is known to have gone. That of one with a shared start runs from the first. */
    public boolean isRunning(Change.Holding hold) {
        return agesById.containsKey(hold.id());
    }

    /** What was left of a timed hold when that was last written down. */
    public int leftMs(Change.Holding hold) {
        Change.Aged aged = agesById.get(hold.id());
        return aged == null ? hold.op().lastsMs() : aged.leftMs();
    }

    /** The hold that drives the point's output: the newest of the highest level. */
    public @Nullable StoredTuple highest(int point) {
        return holds.isEmpty()
                ? null
                : holds.stream()
                        .filter(hold -> hold.op().point() == point)
                        .max(LOWEST_FIRST)
                        .map(Change.Holding::tuple)
                        .orElse(null);
    }

    /** See {@link HoldTerms#digest(java.util.stream.LongStream)}. */
    public long digest(int point) {
        return HoldTerms.digest(holds.stream()
                .filter(hold -> hold.op().point() == point
                        && !HoldTerms.isBrief(hold.op().lastsMs()))
                .mapToLong(Change.Holding::id));
    }

    public Collection<Change.Holding> all() {
        return view;
    }

    List<Change> checkpoint() {
        List<Change> changes = new ArrayList<>(holds);
        changes.addAll(agesById.values());
        return changes;
    }

    public int bytes() {
        int bytes = 0;
        for (Change.Holding hold : holds) {
            bytes += bytesFor(hold.op());
        }
        return bytes;
    }
}
