package org.rouse.translator.standins;

import static org.rouse.translator.standins.Layout.HASH;
import static org.rouse.translator.standins.Layout.WORD;
import static org.rouse.translator.standins.Layout.get;
import static org.rouse.translator.standins.Layout.put;

import org.teavm.interop.Address;
import org.teavm.interop.Unmanaged;
import org.teavm.runtime.Mutator;
import org.teavm.runtime.RuntimeClass;

/**
 * The garbage collector. It marks what is reachable, and slides that to the bottom of the {@link Heap}, in order.
 *
 * <p>Any word on the stack that points into an object, or just past it, keeps that object alive and where it is. So compiled
 * code needs no list of its references and no barrier on its stores. An object with an identity hash stays too, which leaves
 * the hash word of every other free: first to link it into the list of those to scan, and then for its new address.
 */
@Unmanaged
final class Compactor {
    // A string in flash has both bits for good.
    private static final int MARKED = 1 << 31;
    private static final int STAYS = 1 << 30;

    private static int unscanned;

    private Compactor() {}

    static void run(int stackFrom, int stackTo) {
        for (int word = stackFrom; word < stackTo; word += WORD) {
            pin(Heap.objectAround(get(word)));
            pin(Heap.objectAround(get(word) - 1));
        }
        visitStatics(true);
        while (unscanned != 0) {
            int object = unscanned;
            unscanned = get(object + HASH);
            put(object + HASH, 0);
            visitFields(object, true);
        }
        plan();
        visitStatics(false);
        for (int object = Heap.nextMapped(Heap.start); object < Heap.end; object = Heap.nextMapped(object + WORD)) {
            visitFields(object, false);
        }
        move();
    }

    private static void pin(int object) {
        if (object != 0) {
            mark(object);
            put(object, get(object) | STAYS);
        }
    }

    private static void mark(int object) {
        if ((get(object) & MARKED) == 0) {
            put(object, get(object) | MARKED);
            Heap.map(object);
            if (get(object + HASH) == 0) {
                put(object + HASH, unscanned);
                unscanned = object;
            } else {
                put(object, get(object) | STAYS);
                visitFields(object, true);
            }
        }
    }

    private static void visitStatics(boolean marking) {
        int roots = Mutator.getStaticGCRoots().toInt();
        for (int root = get(roots); root > 0; root--) {
            visit(get(roots + root * WORD), marking);
        }
    }

    private static void visitFields(int object, boolean marking) {
        RuntimeClass type = Layout.typeOf(object);
        if (type.itemType == null) {
            for (; type != null; type = type.superclass) {
                // A count, and then the offset of each reference.
                Address offsets = type.layout;
                for (int field = offsets == null ? 0 : offsets.getShort(); field > 0; field--) {
                    visit(object + offsets.add(field * Short.BYTES).getShort(), marking);
                }
            }
        } else if (!RuntimeClass.isPrimitive(type.itemType)) {
            for (int item = get(object + Layout.LENGTH) - 1; item >= 0; item--) {
                visit(object + Layout.ITEMS + item * WORD, marking);
            }
        }
    }

    /** Marks what a reference leads to, or else points the reference at where that will be. */
    private static void visit(int reference, boolean marking) {
        int object = get(reference);
        if (object != 0 && marking) {
            mark(object);
        } else if (object != 0 && (get(object) & STAYS) == 0) {
            put(reference, get(object + HASH));
        }
    }

    /** Leaves only survivors in the map, and gives each its place. */
    private static void plan() {
        int place = Heap.start;
        for (int object = Heap.nextMapped(Heap.start); object < Heap.end; object = Heap.nextMapped(object + WORD)) {
            if ((get(object) & MARKED) == 0) {
                Heap.unmap(object);
            } else if (object == place || (get(object) & STAYS) != 0) {
                put(object, get(object) | STAYS);
                place = object + Layout.bytesOf(object);
            } else {
                put(object + HASH, place);
                place += Layout.bytesOf(object);
            }
        }
    }

    private static void move() {
        int place = Heap.start;
        for (int object = Heap.nextMapped(Heap.start); object < Heap.end; object = Heap.nextMapped(object + WORD)) {
            int header = get(object);
            int bytes = Layout.bytesOf(object);
            put(object, header & ~(MARKED | STAYS));
            if ((header & STAYS) == 0) {
                put(object + HASH, 0);
                for (int at = 0; at < bytes; at += WORD) {
                    put(place + at, get(object + at));
                }
                Heap.unmap(object);
                Heap.map(place);
            } else if (place < object) {
                Heap.addGap(place, object);
                place = object;
            }
            place += bytes;
        }
        Heap.addGap(place, Heap.end);
    }
}
