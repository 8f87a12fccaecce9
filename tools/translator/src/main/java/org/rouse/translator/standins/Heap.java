package org.rouse.translator.standins;

import static org.rouse.translator.standins.Layout.WORD;
import static org.rouse.translator.standins.Layout.get;
import static org.rouse.translator.standins.Layout.put;

import org.teavm.interop.Address;
import org.teavm.interop.Export;
import org.teavm.interop.Import;
import org.teavm.interop.Unmanaged;
import org.teavm.runtime.RuntimeClass;

/**
 * The chip's heap. Objects are cut, one after another, from gaps that {@link Compactor} has left full of zeros.
 *
 * <p>A map has a bit for each word. Between collections it is set at the start of every survivor, and of a new object every
 * so often. So the object around any address is found by a short walk.
 */
@Unmanaged
final class Heap {
    static final int LONGEST_ARRAY = 1 << 20;

    private static final int LONGEST_WALK_BYTES = 512;
    // A gap that waits to be used begins with a zero header, and then these.
    private static final int GAP_END = 4;
    private static final int NEXT_GAP = 8;
    private static final int LEAST_GAP_BYTES = 12;

    static int start;
    /** The map follows the objects. */
    static int end;

    private static int top;
    private static int limit;
    private static int gapEnd;
    private static int nextGap;
    private static int lastGap;
    private static int waitingBytes;
    private static int everFreedBytes;
    private static int liveBytes;

    private Heap() {}

    static void begin() {
        start = memoryStart();
        int wordsOfMap = (memoryEnd() - start) / WORD / (Integer.SIZE + 1);
        end = start + wordsOfMap * Integer.SIZE * WORD;
        Address.fillZero(Address.fromInt(end), wordsOfMap * WORD);
        addGap(start, end);
    }

    static int allocate(RuntimeClass type, int bytes) {
        int object = top;
        if (object + bytes > limit) {
            object = makeRoom(bytes);
        }
        top = object + bytes;
        put(object, type.pack());
        return object;
    }

    /** As the last collection found. */
    @Export(name = "chip_heap_live_bytes")
    static int liveBytes() {
        return liveBytes;
    }

    @Export(name = "chip_heap_free_bytes")
    static int freeBytes() {
        return gapEnd - top + waitingBytes;
    }

    /** It wraps round, and counts the ends of gaps that were too short to use. */
    @Export(name = "chip_heap_allocated_bytes")
    static int allocatedBytes() {
        return everFreedBytes - freeBytes();
    }

    /** The stack between these addresses holds the registers too. */
    @Export(name = "chip_heap_collect")
    static void collect(int stackFrom, int stackTo) {
        everFreedBytes -= freeBytes();
        top = 0;
        limit = 0;
        gapEnd = 0;
        nextGap = 0;
        waitingBytes = 0;
        Compactor.run(stackFrom, stackTo);
        liveBytes = end - start - waitingBytes;
    }

    /** In ascending order. */
    static void addGap(int from, int to) {
        Address.fillZero(Address.fromInt(from), to - from);
        if (to - from >= LEAST_GAP_BYTES) {
            put(from + GAP_END, to);
            if (nextGap == 0) {
                nextGap = from;
            } else {
                put(lastGap + NEXT_GAP, from);
            }
            lastGap = from;
            waitingBytes += to - from;
            everFreedBytes += to - from;
        }
    }

    /** The object that has this byte, or zero. */
    static int objectAround(int address) {
        if (address < start || address >= end) {
            return 0;
        }
        int word = mapWord(address);
        int bits = get(word) & ((mapBit(address) << 1) - 1);
        while (bits == 0 && word > end) {
            word -= WORD;
            bits = get(word);
        }
        int object = bits == 0 ? start : firstAddress(word) + (Integer.SIZE - 1 - leadingZeros(bits)) * WORD;
        while (get(object) != 0) {
            int after = object + Layout.bytesOf(object);
            if (address < after) {
                return object;
            }
            object = after;
        }
        return 0;
    }

    static void map(int object) {
        put(mapWord(object), get(mapWord(object)) | mapBit(object));
    }

    static void unmap(int object) {
        put(mapWord(object), get(mapWord(object)) & ~mapBit(object));
    }

    /** The first object in the map at or after an address, or the heap's end. */
    static int nextMapped(int address) {
        if (address >= end) {
            return end;
        }
        int word = mapWord(address);
        int bits = get(word) & -mapBit(address);
        for (int mapEnd = mapWord(end); bits == 0; bits = get(word)) {
            word += WORD;
            if (word == mapEnd) {
                return end;
            }
        }
        return firstAddress(word) + (Integer.SIZE - 1 - leadingZeros(bits & -bits)) * WORD;
    }

    private static int makeRoom(int bytes) {
        if (!findGap(bytes)) {
            collectFromHere();
            if (!findGap(bytes)) {
                overflow();
            }
        }
        map(top);
        limit = top + bytes + LONGEST_WALK_BYTES < gapEnd ? top + bytes + LONGEST_WALK_BYTES : gapEnd;
        return top;
    }

    private static boolean findGap(int bytes) {
        while (top + bytes > gapEnd) {
            if (nextGap == 0) {
                return false;
            }
            top = nextGap;
            gapEnd = get(top + GAP_END);
            nextGap = get(top + NEXT_GAP);
            put(top + GAP_END, 0);
            put(top + NEXT_GAP, 0);
            waitingBytes -= gapEnd - top;
        }
        return true;
    }

    private static int mapWord(int address) {
        return end + ((address - start) >>> 7) * WORD;
    }

    private static int mapBit(int address) {
        return 1 << ((address - start) >>> 2);
    }

    private static int firstAddress(int mapWord) {
        return start + (mapWord - end) * Integer.SIZE;
    }

    @Import(name = "__builtin_clz")
    private static native int leadingZeros(int bits);

    @Import(name = "chip_memory_start")
    private static native int memoryStart();

    @Import(name = "chip_memory_end")
    private static native int memoryEnd();

    @Import(name = "chip_collect")
    private static native void collectFromHere();

    @Import(name = "chip_heap_overflow")
    static native void overflow();
}
