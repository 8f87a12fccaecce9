package org.rouse.device;

/** A board's NOR flash. Each write and each slice of an erase ends with a {@link Firmware#flashWritten}, in order. */
public interface BoardFlash {
    /** The least flash that a board has. */
    int FLASH_BYTES = 32 * 1024;
    /** Flash is erased in whole pages. */
    int PAGE_BYTES = 4 * 1024;
    /** Flash is written in whole words. */
    int WORD_BYTES = 4;
    /** A write goes on in chunks of this size, of 1 ms each. */
    int CHUNK_BYTES = 32;
    /** An erase is this many slices, of 1 ms each. */
    int ERASE_SLICES = 85;
    /** What erased flash reads as. */
    byte BLANK = (byte) 0xFF;

    int flashPages();

    byte[] readFlash(int offset, int length);

    /**
     * Queues a write of whole words, within one page. No word is written twice between erases.
     *
     * <p>A power cut can tear the chunk in progress, so that only some of its bits are cleared. If none is, it was not begun.
     * Otherwise all of it counts as written, and it may read as whole at one boot and not at the next, but never as blank.
     */
    void writeFlash(int offset, byte[] bytes);

    /**
     * Queues one slice of a page's erase. Slices go in order from 0, and other pages can be written between them.
     *
     * <p>A power cut before the last has ended tears the erase. The page must then be erased anew, even if it reads as blank.
     */
    void eraseFlash(int page, int slice);
}
