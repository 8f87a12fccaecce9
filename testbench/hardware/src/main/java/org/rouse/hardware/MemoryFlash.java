package org.rouse.hardware;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;

/** Flash that takes heap only for the blocks that have been written. */
public final class MemoryFlash implements Flash {
    private static final int BLOCK_BYTES = 512;

    private final byte[] @Nullable [] blocks;

    public MemoryFlash() {
        this(Physics.FLASH_PAGES);
    }

    MemoryFlash(int pages) {
        blocks = new byte[pages * Board.PAGE_BYTES / BLOCK_BYTES][];
    }

    @Override
    public byte[] read(int offset, int length) {
        byte[] bytes = NorFlash.blank(length);
        for (int done = 0; done < length; ) {
            int within = (offset + done) % BLOCK_BYTES;
            int span = Math.min(length - done, BLOCK_BYTES - within);
            byte[] block = blocks[(offset + done) / BLOCK_BYTES];
            if (block != null) {
                System.arraycopy(block, within, bytes, done, span);
            }
            done += span;
        }
        return bytes;
    }

    @Override
    public void write(int offset, byte[] bytes) {
        for (int done = 0; done < bytes.length; ) {
            int within = (offset + done) % BLOCK_BYTES;
            int span = Math.min(bytes.length - done, BLOCK_BYTES - within);
            int index = (offset + done) / BLOCK_BYTES;
            byte[] block = blocks[index];
            if (block == null) {
                block = NorFlash.blank(BLOCK_BYTES);
                blocks[index] = block;
            }
            System.arraycopy(bytes, done, block, within, span);
            done += span;
        }
    }

    @Override
    public boolean isNew() {
        return true;
    }

    @Override
    public void wipe() {
        Arrays.fill(blocks, null);
    }
}
