package org.rouse.shard.state;

import java.util.Collection;
import java.util.List;

/**
 * Numbers the bags of one plan from zero, in the order given. It never changes, so any thread may read it.
 *
 * <p>A large building has more devices than a processor's caches hold, so most of a look-up by name is spent waiting for
 * memory. All of a shard's {@link BagMap}s share this one table, so a name is paid for once and not once in each map.
 */
public final class BagNumbers {
    public static final BagNumbers NONE = new BagNumbers(List.of());
    static final int ABSENT = -1;

    private final String[] names;
    /** Open addressing. A slot has the name's hash in its upper half and its number plus one in the lower, or is zero. */
    private final long[] slots;

    private final int shift;

    /** The names must differ. */
    BagNumbers(Collection<String> bags) {
        names = bags.toArray(String[]::new);
        slots = new long[Integer.highestOneBit(3 * names.length + 1) << 1];
        shift = Integer.numberOfLeadingZeros(slots.length) + 1;
        for (int number = 0; number < names.length; number++) {
            int hash = names[number].hashCode();
            int slot = firstSlot(hash);
            while (slots[slot] != 0) {
                slot = nextSlot(slot);
            }
            slots[slot] = ((long) hash << Integer.SIZE) | (number + 1);
        }
    }

    int of(String name) {
        int hash = name.hashCode();
        for (int slot = firstSlot(hash); slots[slot] != 0; slot = nextSlot(slot)) {
            int number = (int) slots[slot] - 1;
            if ((int) (slots[slot] >> Integer.SIZE) == hash && name.equals(names[number])) {
                return number;
            }
        }
        return ABSENT;
    }

    String name(int number) {
        return names[number];
    }

    int size() {
        return names.length;
    }

    /** Names that differ in one digit have hashes side by side, which the golden ratio spreads. */
    private int firstSlot(int hash) {
        return (hash * 0x9E3779B9) >>> shift;
    }

    private int nextSlot(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
