package org.rouse.wire;

import java.util.Arrays;

/** Writes the primitives that frames and flash records are made of. {@link ByteReader} reads them. */
public final class ByteWriter {
    private byte[] buffer = new byte[32];
    private int size;

    public ByteWriter u8(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    /** The low {@code width} bytes, most significant first. */
    public ByteWriter fixed(long value, int width) {
        for (int shift = (width - 1) * 8; shift >= 0; shift -= 8) {
            u8((int) (value >>> shift));
        }
        return this;
    }

    /** Seven bits a byte, least significant first; the top bit says that more follow. */
    public ByteWriter varint(long value) {
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            u8((int) (rest & 0x7F) | 0x80);
            rest >>>= 7;
        }
        return u8((int) rest);
    }

    /** A varint of 0, -1, 1, -2 … as 0, 1, 2, 3 … */
    public ByteWriter signed(long value) {
        return varint((value << 1) ^ (value >> 63));
    }

    static int signedBytes(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(((value << 1) ^ (value >> 63)) | 1)) / 7;
    }

    public ByteWriter bytes(byte[] bytes) {
        reserve(bytes.length);
        System.arraycopy(bytes, 0, buffer, size, bytes.length);
        size += bytes.length;
        return this;
    }

    /** A varint length, then the bytes. */
    public ByteWriter sized(byte[] bytes) {
        return varint(bytes.length).bytes(bytes);
    }

    public int size() {
        return size;
    }

    /** Forgets all but the first bytes. */
    public void truncate(int bytes) {
        size = Math.min(size, bytes);
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer, size);
    }

    private void reserve(int more) {
        if (size + more > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size + more, buffer.length * 2));
        }
    }
}
