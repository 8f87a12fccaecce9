package org.rouse.gateway.cell;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One device's parts, in the order of their numbers. They are few, and read far more often than changed, so each change makes a new
 * array. A loop over them may therefore change the book.
 */
final class PartBook {
    private static final Part[] NONE = {};

    private Part[] parts = NONE;

    /** The caller must not write to the array. */
    Part[] all() {
        return parts;
    }

    Part[] below(long number) {
        int count = countBelow(number);
        return count == 0 ? NONE : Arrays.copyOf(parts, count);
    }

    int size() {
        return parts.length;
    }

    @Nullable
    Part get(long number) {
        int place = countBelow(number);
        return place < parts.length && parts[place].number() == number ? parts[place] : null;
    }

    /** Does nothing if the book has this very part. */
    void add(Part part) {
        Part known = get(part.number());
        if (known == null) {
            int place = countBelow(part.number());
            Part[] more = new Part[parts.length + 1];
            System.arraycopy(parts, 0, more, 0, place);
            System.arraycopy(parts, place, more, place + 1, parts.length - place);
            more[place] = part;
            parts = more;
        } else if (known != part) {
            throw new IllegalStateException("two parts of one device have the number " + part.number());
        }
    }

    /** Does nothing unless the book has this very part. */
    void remove(Part part) {
        int place = countBelow(part.number());
        if (place < parts.length && parts[place] == part) {
            Part[] fewer = parts.length == 1 ? NONE : new Part[parts.length - 1];
            System.arraycopy(parts, 0, fewer, 0, place);
            System.arraycopy(parts, place + 1, fewer, place, fewer.length - place);
            parts = fewer;
        }
    }

    void clear() {
        parts = NONE;
    }

    private int countBelow(long number) {
        int low = 0;
        for (int high = parts.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (parts[middle].number() < number) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
