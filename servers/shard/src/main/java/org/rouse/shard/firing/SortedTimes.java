package org.rouse.shard.firing;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** A sorted set of times. Each rule has several, which every review reads and which are mostly empty, so they lie in one array. */
final class SortedTimes {
    private static final long[] NONE = {};

    private long[] sorted = NONE;
    private int size;

    /** False if it was there. */
    boolean add(long atUs) {
        int place = placeOf(atUs);
        if (place < size && sorted[place] == atUs) {
            return false;
        }
        if (size == sorted.length) {
            sorted = Arrays.copyOf(sorted, Math.max(2, 2 * size));
        }
        System.arraycopy(sorted, place, sorted, place + 1, size++ - place);
        sorted[place] = atUs;
        return true;
    }

    /** The first from this time on, or {@link Long#MAX_VALUE}. */
    long from(long atUs) {
        int place = placeOf(atUs);
        return place < size ? sorted[place] : Long.MAX_VALUE;
    }

    /** The last before this time, or {@link Long#MIN_VALUE}. */
    long before(long atUs) {
        int place = placeOf(atUs);
        return place > 0 ? sorted[place - 1] : Long.MIN_VALUE;
    }

    /** Removes those from the one time up to the other, which stays. */
    void remove(long fromUs, long untilUs) {
        int first = placeOf(fromUs);
        int end = Math.max(first, placeOf(untilUs));
        System.arraycopy(sorted, end, sorted, first, size - end);
        size -= end - first;
    }

    void forEach(LongConsumer action) {
        for (int place = 0; place < size; place++) {
            action.accept(sorted[place]);
        }
    }

    private int placeOf(long atUs) {
        int found = size == 0 ? 0 : Arrays.binarySearch(sorted, 0, size, atUs);
        return found >= 0 ? found : -found - 1;
    }
}
