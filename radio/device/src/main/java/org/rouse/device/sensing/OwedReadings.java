package org.rouse.device.sensing;

import java.util.BitSet;
import java.util.function.IntPredicate;

/** The sensors whose newest readings have found no room. The board still shows those, so a bit for each is enough. */
public final class OwedReadings {
    private final BitSet points = new BitSet();

    /** Whether the point's bag lags what was sensed. */
    public boolean has(int point) {
        return points.get(point);
    }

    boolean isEmpty() {
        return points.isEmpty();
    }

    void set(int point, boolean owed) {
        points.set(point, owed);
    }

    void removeIf(IntPredicate isSettled) {
        for (int point = points.nextSetBit(0); point >= 0; point = points.nextSetBit(point + 1)) {
            points.set(point, !isSettled.test(point));
        }
    }

    void clear() {
        points.clear();
    }
}
