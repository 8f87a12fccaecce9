package org.rouse.replication.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The sound frames at the start of a file. A frame is its length, its payload's checksum, a checksum of those two and
 * of its place in the file, and the payload. With the place in it, a payload that looks like a frame is not one.
 */
record FileFrames(List<ByteBuffer> payloads, int soundBytes) {
    static final int HEADER_BYTES = 12;

    /** Adds a frame that will stand at {@code offset}, and returns the offset after it. */
    static long add(List<ByteBuffer> out, long offset, byte[] payload) {
        int checksum = checksum(ByteBuffer.wrap(payload));
        out.add(ByteBuffer.allocate(HEADER_BYTES)
                .putInt(payload.length)
                .putInt(checksum)
                .putInt(headerChecksum(offset, payload.length, checksum))
                .flip());
        out.add(ByteBuffer.wrap(payload));
        return offset + HEADER_BYTES + payload.length;
    }

    /** A bad last frame may be a torn write, and is left out. A bad frame before a sound one is damage. */
    static FileFrames read(String name, byte[] bytes) throws IOException {
        ByteBuffer file = ByteBuffer.wrap(bytes);
        List<ByteBuffer> payloads = new ArrayList<>();
        int offset = 0;
        while (isSound(file, offset, 0)) {
            int length = file.getInt(offset);
            payloads.add(file.slice(offset + HEADER_BYTES, length));
            offset += HEADER_BYTES + length;
        }
        for (int later = offset + 1; later < bytes.length; later++) {
            if (isSound(file, later, 0)) {
                throw new IOException(name + " has a corrupt record at byte " + offset);
            }
        }
        return new FileFrames(payloads, offset);
    }

    /** The payloads of whole frames that were read from {@code start} in a file, which must all be sound. */
    static List<ByteBuffer> readPart(String name, byte[] bytes, long start) throws IOException {
        ByteBuffer part = ByteBuffer.wrap(bytes);
        List<ByteBuffer> payloads = new ArrayList<>();
        for (int offset = 0; offset < bytes.length; offset += HEADER_BYTES + part.getInt(offset)) {
            if (!isSound(part, offset, start)) {
                throw new IOException(name + " has a corrupt record at byte " + (start + offset));
            }
            payloads.add(part.slice(offset + HEADER_BYTES, part.getInt(offset)));
        }
        return payloads;
    }

    private static boolean isSound(ByteBuffer file, int offset, long start) {
        int room = file.limit() - offset - HEADER_BYTES;
        if (room < 0) {
            return false;
        }
        int length = file.getInt(offset);
        int checksum = file.getInt(offset + 4);
        return length > 0
                && length <= room
                && file.getInt(offset + 8) == headerChecksum(start + offset, length, checksum)
                && checksum == checksum(file.slice(offset + HEADER_BYTES, length));
    }

    private static int headerChecksum(long offset, int length, int checksum) {
        return checksum(ByteBuffer.allocate(16)
                .putLong(offset)
                .putInt(length)
                .putInt(checksum)
                .flip());
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
