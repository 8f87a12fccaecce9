package org.rouse.shard.state;

import java.util.Arrays;

/**
 * Says which of a {@link KeyBook}'s answers may be a key's. Answers are numbered as they come. Only {@link #HASH_BITS} of a key's hash
 * are kept, so among ten million keys one new key in 50,000 is taken for another until that one's answer has been read.
 *
 * <p>It is many small tables with open addressing, so that none takes a millisecond to rebuild. A slot has 32 bits of the hash and the low
 * 32 of the number, or is zero.
 */
final class KeyIndex {
    static final int HASH_BITS = 40;
    /** The most, just after a rebuild. */
    static final int BYTES_A_KEY = 14;

    private static final int TABLES = 1 << (HASH_BITS - Integer.SIZE);
    private static final long[] NONE = {};

    private final long[][] tables = new long[TABLES][];
    private final int[] used = new int[TABLES];
    private long first;
    private long end;
    private int tidied;

    KeyIndex() {
        Arrays.fill(tables, NONE);
    }

    static long shorten(long hash) {
        return hash >>> (Long.SIZE - HASH_BITS);
    }

    /** The number that the next answer will have. */
    long end() {
        return end;
    }

    long size() {
        return end - first;
    }

    void add(long shortHash) {
        int table = (int) (shortHash >>> Integer.SIZE);
        if ((used[table] + 1) * 5L > tables[table].length * 4L) {
            rebuild(table);
        }
        insert(tables[table], (mark(shortHash) << Integer.SIZE) | Integer.toUnsignedLong((int) end++));
        used[table]++;
    }

    /** In rising order. */
    long[] candidates(long shortHash) {
        long[] slots = tables[(int) (shortHash >>> Integer.SIZE)];
        long[] found = NONE;
        long mark = mark(shortHash);
        for (int at = home(slots, mark); slots.length > 0 && slots[at] != 0; at = after(slots, at)) {
            if (slots[at] >>> Integer.SIZE == mark && number(slots[at]) < end) {
                found = Arrays.copyOf(found, found.length + 1);
                found[found.length - 1] = number(slots[at]);
            }
        }
        Arrays.sort(found);
        return found;
    }

    /** A number from {@code newEnd} on will be given again, and may then be a false candidate for its former key. */
    void keepOnly(long newFirst, long newEnd) {
        first = newFirst;
        end = newEnd;
        if (first == end) {
            Arrays.fill(tables, NONE);
            Arrays.fill(used, 0);
        } else {
            // Tables that gain no keys must shrink too.
            tidied = (tidied + 1) % TABLES;
            rebuild(tidied);
        }
    }

    private void rebuild(int table) {
        int live = 0;
        long[] old = tables[table];
        for (long slot : old) {
            if (slot != 0 && number(slot) < end) {
                old[live++] = slot;
            }
        }
        tables[table] = new long[4 + live * BYTES_A_KEY / Long.BYTES];
        used[table] = live;
        for (int at = 0; at < live; at++) {
            insert(tables[table], old[at]);
        }
    }

    /** That of a forgotten answer comes out beyond the end. */
    private long number(long slot) {
        return first + Integer.toUnsignedLong((int) (slot - first));
    }

    private static void insert(long[] slots, long slot) {
        int at = home(slots, slot >>> Integer.SIZE);
        while (slots[at] != 0) {
            at = after(slots, at);
        }
        slots[at] = slot;
    }

    private static long mark(long shortHash) {
        return Integer.toUnsignedLong((int) shortHash | 1);
    }

    private static int home(long[] slots, long mark) {
        return (int) ((mark * slots.length) >>> Integer.SIZE);
    }

    private static int after(long[] slots, int at) {
        return at + 1 == slots.length ? 0 : at + 1;
    }
}
