package org.rouse.wire;

import java.util.Arrays;
import java.util.List;

/** Reads what {@link ByteWriter} wrote. Anything else ends in a {@link MalformedException}. */
public final class ByteReader {
    /** Part and sample numbers stay below this, so that sums and tuple ids made of them cannot overflow. */
    private static final long NUMBER_LIMIT = 1L << 55;

    private final byte[] buffer;
    private int position;

    public ByteReader(byte[] buffer) {
        this.buffer = buffer;
    }

    public boolean hasMore() {
        return position < buffer.length;
    }

    int remaining() {
        return buffer.length - position;
    }

    public int u8() {
        require(hasMore(), "it ends in the middle of a field");
        return buffer[position++] & 0xFF;
    }

    public long fixed(int width) {
        long value = 0;
        for (int index = 0; index < width; index++) {
            value = value << 8 | u8();
        }
        return value;
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw malformed("a varint is longer than ten bytes");
    }

    public long signed() {
        long value = varint();
        return (value >>> 1) ^ -(value & 1);
    }

    /** A varint that is a part's or a sample's number, or a long time. */
    public long number() {
        return checkedNumber(varint());
    }

    /** A number written as its signed difference from another. */
    public long numberFrom(long base) {
        return checkedNumber(base + signed());
    }

    /** A varint from zero to {@code most}. */
    public int upTo(int most) {
        long value = varint();
        require(value >= 0 && value <= most, "a field is out of range");
        return (int) value;
    }

    /** A varint that fits an int. */
    public int natural() {
        return upTo(Integer.MAX_VALUE);
    }

    public byte[] bytes(int length) {
        require(length <= buffer.length - position, "it ends in the middle of a field");
        position += length;
        return Arrays.copyOfRange(buffer, position - length, position);
    }

    public byte[] sized() {
        return bytes(natural());
    }

    /** The choice that a code stands for. */
    public <T> T choice(List<T> choices, int code) {
        require(code < choices.size(), "a code is unknown");
        return choices.get(code);
    }

    public void require(boolean holds, String otherwise) {
        if (!holds) {
            throw malformed(otherwise);
        }
    }

    public MalformedException malformed(String cause) {
        return new MalformedException("at byte " + position + " of " + buffer.length + ", " + cause);
    }

    private long checkedNumber(long number) {
        require(number >= 0 && number < NUMBER_LIMIT, "a number is out of range");
        return number;
    }
}
