package org.rouse.hardware;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;

/** Flash that takes heap only for the pages that have been written. */
public final class MemoryFlash implements Flash {
    private static final int PAGE_BYTES = 512;

    private final byte[] @Nullable [] pages = new byte[Board.FLASH_BYTES / PAGE_BYTES][];

    @Override
    public byte[] read(int offset, int length) {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            int within = (offset + done) % PAGE_BYTES;
            int span = Math.min(length - done, PAGE_BYTES - within);
            byte[] page = pages[(offset + done) / PAGE_BYTES];
            if (page != null) {
                System.arraycopy(page, within, bytes, done, span);
            }
            done += span;
        }
        return bytes;
    }

    @Override
    public void write(int offset, byte[] bytes) {
        for (int done = 0; done < bytes.length; ) {
            int within = (offset + done) % PAGE_BYTES;
            int span = Math.min(bytes.length - done, PAGE_BYTES - within);
            int index = (offset + done) / PAGE_BYTES;
            byte[] page = pages[index];
            if (page == null) {
                page = new byte[PAGE_BYTES];
                pages[index] = page;
            }
            System.arraycopy(bytes, done, page, within, span);
            done += span;
        }
    }

    @Override
    public boolean isNew() {
        return true;
    }

    @Override
    public void wipe() {
        Arrays.fill(pages, null);
    }
}
