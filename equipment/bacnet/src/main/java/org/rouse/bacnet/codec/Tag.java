package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * One tagged value. The {@code number} of an application tag is its type. That of a context tag is its place in a service, which alone says how its
 * {@code bytes} are read. A constructed one has {@code children} instead.
 */
public record Tag(Form form, int number, ByteString bytes, List<Tag> children) {
    public static final Tag NULL = application(0, new byte[0]);

    static final int BOOLEAN = 1;
    private static final int UNSIGNED = 2;
    private static final int SIGNED = 3;
    private static final int REAL = 4;
    private static final int DOUBLE = 5;
    private static final int TEXT = 7;
    private static final int BITS = 8;
    private static final int ENUMERATED = 9;
    private static final int OBJECT_ID = 12;
    private static final int UCS_2 = 4;
    private static final int LATIN_1 = 5;

    /** The three ways to tag a value. */
    public enum Form {
        APPLICATION,
        CONTEXT,
        CONSTRUCTED
    }

    public static Tag of(boolean truth) {
        return application(BOOLEAN, new byte[] {(byte) (truth ? 1 : 0)});
    }

    public static Tag of(String text) {
        return application(TEXT, ("\0" + text).getBytes(StandardCharsets.UTF_8));
    }

    public static Tag of(ObjectId object) {
        return application(
                OBJECT_ID,
                ByteBuffer.allocate(Integer.BYTES).putInt(object.bits()).array());
    }

    public static Tag ofReal(float number) {
        return application(
                REAL, ByteBuffer.allocate(Float.BYTES).putFloat(number).array());
    }

    public static Tag ofUnsigned(long number) {
        return application(UNSIGNED, shortest(number));
    }

    public static Tag ofEnumerated(long number) {
        return application(ENUMERATED, shortest(number));
    }

    public static Tag ofBits(int length, Collection<Integer> set) {
        byte[] bytes = new byte[1 + (length + 7) / 8];
        bytes[0] = (byte) (-length & 7);
        for (int bit : set) {
            bytes[1 + bit / 8] |= (byte) (0x80 >> (bit % 8));
        }
        return application(BITS, bytes);
    }

    static Tag constructed(int number, List<Tag> children) {
        return new Tag(Form.CONSTRUCTED, number, ByteString.EMPTY, children);
    }

    /** The same value under a context tag. */
    Tag in(int place) {
        return new Tag(Form.CONTEXT, place, bytes, List.of());
    }

    /** Empty unless it is an application tag with a finite number. A boolean or an enumeration counts as its number. */
    public Optional<BigDecimal> decimal() {
        if (is(REAL) && bytes.size() == Float.BYTES) {
            float real = bytes.asReadOnlyByteBuffer().getFloat();
            return Float.isFinite(real) ? Optional.of(new BigDecimal(Float.toString(real))) : Optional.empty();
        }
        if (is(DOUBLE) && bytes.size() == Double.BYTES) {
            return Optional.of(bytes.asReadOnlyByteBuffer().getDouble())
                    .filter(Double::isFinite)
                    .map(BigDecimal::valueOf);
        }
        if (bytes.isEmpty()
                || bytes.size() > Long.BYTES
                || !(is(BOOLEAN) || is(UNSIGNED) || is(ENUMERATED) || is(SIGNED))) {
            return Optional.empty();
        }
        return Optional.of(new BigDecimal(
                is(SIGNED) ? new BigInteger(bytes.toByteArray()) : new BigInteger(1, bytes.toByteArray())));
    }

    /** Older controllers send their code page under the number that now means UTF-8. */
    public Optional<String> text() {
        if (!is(TEXT) || bytes.isEmpty()) {
            return Optional.empty();
        }
        ByteString characters = bytes.substring(1);
        return Optional.of(characters.toString(
                bytes.byteAt(0) == UCS_2
                        ? StandardCharsets.UTF_16BE
                        : bytes.byteAt(0) == LATIN_1 || !characters.isValidUtf8()
                                ? StandardCharsets.ISO_8859_1
                                : StandardCharsets.UTF_8));
    }

    public boolean hasBit(int bit) {
        return is(BITS) && bytes.size() > 1 + bit / 8 && (bytes.byteAt(1 + bit / 8) & (0x80 >> (bit % 8))) != 0;
    }

    public boolean isReal() {
        return is(REAL);
    }

    public boolean isEnumerated() {
        return is(ENUMERATED);
    }

    public boolean isObjectId() {
        return is(OBJECT_ID) && bytes.size() == Integer.BYTES;
    }

    public ObjectId objectId() {
        if (bytes.size() != Integer.BYTES) {
            throw new BadPacketException("an object's id has " + bytes.size() + " bytes");
        }
        return ObjectId.of((int) unsigned());
    }

    long unsigned() {
        if (bytes.isEmpty() || bytes.size() > Integer.BYTES) {
            throw new BadPacketException("a number has " + bytes.size() + " bytes");
        }
        long value = 0;
        for (int index = 0; index < bytes.size(); index++) {
            value = value << Byte.SIZE | Byte.toUnsignedLong(bytes.byteAt(index));
        }
        return value;
    }

    int small() {
        return (int) Math.min(unsigned(), Integer.MAX_VALUE);
    }

    private boolean is(int type) {
        return form == Form.APPLICATION && number == type;
    }

    private static Tag application(int type, byte[] bytes) {
        return new Tag(Form.APPLICATION, type, ByteString.copyFrom(bytes), List.of());
    }

    private static byte[] shortest(long number) {
        byte[] all = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
        return Arrays.copyOfRange(all, Long.numberOfLeadingZeros(number | 1) / Byte.SIZE, Long.BYTES);
    }
}
