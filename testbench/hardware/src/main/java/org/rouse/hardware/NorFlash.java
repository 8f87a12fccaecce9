package org.rouse.hardware;

import static org.rouse.device.BoardFlash.BLANK;
import static org.rouse.device.BoardFlash.CHUNK_BYTES;
import static org.rouse.device.BoardFlash.ERASE_SLICES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;
import static org.rouse.device.BoardFlash.WORD_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * Holds firmware to the rules of {@link org.rouse.device.BoardFlash}, and tears what a power cut strikes. It outlives power
 * cuts, since it alone knows which places are spoilt although they read as blank. Time is {@link FlashController}'s.
 */
final class NorFlash {
    private static final int NO_PAGE = -1;

    /** A bit that a torn write has only half cleared. */
    private record WeakBit(int offset, int mask) {}

    private final Flash bytes;
    private final int pages;
    private final BitSet spoiltWords = new BitSet(0);
    private final List<WeakBit> weakBits = new ArrayList<>(0);
    private int erasing = NO_PAGE;
    private int slicesDone;

    NorFlash(Flash bytes, int pages) {
        this.bytes = bytes;
        this.pages = pages;
    }

    NorFlash copy() {
        NorFlash copy = new NorFlash(new MemoryFlash(pages), pages);
        copy.bytes.write(0, read(0, pages * PAGE_BYTES));
        copy.spoiltWords.or(spoiltWords);
        copy.weakBits.addAll(weakBits);
        copy.erasing = erasing;
        copy.slicesDone = slicesDone;
        return copy;
    }

    int pages() {
        return pages;
    }

    byte[] read(int offset, int length) {
        Objects.checkFromIndexSize(offset, length, pages * PAGE_BYTES);
        return bytes.read(offset, length);
    }

    /** Throws unless this write may begin now. */
    void checkWrite(int offset, int length) {
        if (length == 0 || (offset | length) % WORD_BYTES != 0 || offset % PAGE_BYTES + length > PAGE_BYTES) {
            throw broken(offset, length, "is not whole words of one page");
        }
        int spoilt = spoiltWords.nextSetBit(offset / WORD_BYTES);
        if (offset / PAGE_BYTES == erasing || (spoilt >= 0 && spoilt * WORD_BYTES < offset + length)) {
            throw broken(offset, length, "falls where a write or an erase was left unfinished");
        }
        for (byte old : read(offset, length)) {
            if (old != BLANK) {
                throw broken(offset, length, "falls on bytes that have been written since their last erase");
            }
        }
    }

    void write(int offset, byte[] written) {
        bytes.write(offset, written);
    }

    /** Earlier chunks have landed and later ones have not. */
    void tearWrite(int offset, byte[] written, int chunk, RandomGenerator random) {
        int from = chunk * CHUNK_BYTES;
        byte[] torn = Arrays.copyOf(written, Math.min(written.length, from + CHUNK_BYTES));
        int firstBad = random.nextInt(3) == 0 ? torn.length : random.nextInt(from, torn.length);
        boolean garbles = random.nextBoolean();
        for (int at = firstBad; at < torn.length; at++) {
            torn[at] |= garbles ? (byte) random.nextInt() : BLANK;
        }
        bytes.write(offset, torn);
        BitSet cleared = BitSet.valueOf(Arrays.copyOfRange(torn, from, torn.length));
        cleared.flip(0, (torn.length - from) * Byte.SIZE);
        if (!cleared.isEmpty()) {
            spoiltWords.set((offset + from) / WORD_BYTES, (offset + torn.length) / WORD_BYTES);
        }
        if (cleared.cardinality() > 1 && random.nextBoolean()) {
            int bit = cleared.length() - 1;
            weakBits.add(new WeakBit(offset + from + bit / Byte.SIZE, 1 << (bit % Byte.SIZE)));
        }
    }

    /** From its first slice until its last has ended, a page is being erased. */
    void beginSlice(int page, int slice) {
        Objects.checkIndex(page, pages);
        if (slice != slicesDone || (erasing != NO_PAGE && erasing != page)) {
            throw new IllegalStateException("firmware asked for slice " + slice + " of page " + page + ", after "
                    + slicesDone + " of page " + erasing);
        }
        erasing = page;
    }

    void endSlice() {
        if (++slicesDone == ERASE_SLICES) {
            bytes.write(erasing * PAGE_BYTES, blank(PAGE_BYTES));
            endErase(false);
        }
    }

    /** Tears the erase that is under way, between slices too, and lets each weak bit fall one way or the other. */
    void cutPower(RandomGenerator random) {
        if (erasing != NO_PAGE) {
            byte[] page = bytes.read(erasing * PAGE_BYTES, PAGE_BYTES);
            switch (random.nextInt(4)) {
                case 0 -> Arrays.fill(page, BLANK);
                case 1 -> Arrays.fill(page, 0, random.nextInt(PAGE_BYTES), BLANK);
                case 2 -> {
                    for (int at = 0; at < PAGE_BYTES; at++) {
                        page[at] |= (byte) random.nextInt();
                    }
                }
                default -> {}
            }
            bytes.write(erasing * PAGE_BYTES, page);
            endErase(true);
        }
        for (WeakBit weak : weakBits) {
            int others = bytes.read(weak.offset, 1)[0] & ~weak.mask;
            bytes.write(weak.offset, new byte[] {(byte) (random.nextBoolean() ? others : others | weak.mask)});
        }
    }

    /** Erases all of it, as a programmer's cable does. */
    void wipe() {
        bytes.wipe();
        spoiltWords.clear();
        weakBits.clear();
    }

    static byte[] blank(int length) {
        byte[] blank = new byte[length];
        Arrays.fill(blank, BLANK);
        return blank;
    }

    private void endErase(boolean torn) {
        spoiltWords.set(erasing * PAGE_BYTES / WORD_BYTES, (erasing + 1) * PAGE_BYTES / WORD_BYTES, torn);
        weakBits.removeIf(weak -> weak.offset / PAGE_BYTES == erasing);
        erasing = NO_PAGE;
        slicesDone = 0;
    }

    private static IllegalStateException broken(int offset, int length, String how) {
        return new IllegalStateException("firmware's write of " + length + " bytes of flash at " + offset + " " + how);
    }
}
