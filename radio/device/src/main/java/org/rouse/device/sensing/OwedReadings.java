package org.rouse.device.sensing;

import java.util.BitSet;
import java.util.function.IntPredicate;

/** The sensors whose newest readings have found no room. The board still shows those, so a bit for each is enough. */
public final class OwedReadings {
    private final BitSet points = new BitSet();
    /** The point after the last that was settled in its turn. */
    private int nextInTurn;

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

    /** The points take turns, or the first few would use all the room that comes free. */
    void removeIf(Precedence precedence, IntPredicate isSettled) {
        for (int point = points.nextSetBit(0); point >= 0; point = points.nextSetBit(point + 1)) {
            points.set(point, !(precedence.goesFirst(point) && isSettled.test(point)));
        }
        int end = points.length();
        int first = nextInTurn < end ? nextInTurn : 0;
        for (int step = 0; step < end; step++) {
            int point = (first + step) % end;
            if (!points.get(point) || precedence.goesFirst(point)) {
                continue;
            }
            if (precedence.refusesTheRest()) {
                return;
            }
            if (isSettled.test(point)) {

                points.clear(point);
                nextInTurn = point + 1;
            }
        }
    }

    void clear() {
        points.clear();
    }
}
