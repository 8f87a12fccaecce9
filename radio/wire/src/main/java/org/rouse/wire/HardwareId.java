package org.rouse.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The 64-bit address that a device's radio is given when it is installed. */
public final class HardwareId {
    private HardwareId() {}

    /** Of the device's first, second or later unit. Each has keys of its own, since those follow from the id. */
    public static long of(String name, int unit) {
        return of(unit == 1 ? name : name + "#" + unit);
    }

    /** As it is printed on a radio, and in a form that a spreadsheet does not take for a number. */
    public static String text(long id) {
        return HexFormat.ofDelimiter(":")
                .formatHex(ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    }

    /** Reads what {@link #text} gave. */
    public static long parse(String text) {
        return ByteBuffer.wrap(HexFormat.ofDelimiter(":").parseHex(text)).getLong();
    }

    /** The first eight bytes of the SHA-256 of the name. */
    public static long of(String name) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(name.getBytes(UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
