package org.rouse.platform.mesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Mesh} adds after each message. The relay of a message adds the sender's name after that.
 *
 * @param life differs at each start of the sender
 * @param route counts the sender's changes of route to this node, or is {@link #PROBE}
 * @param sentUs by the sender's monotonic clock
 * @param echoUs the {@code sentUs} of the last message that the sender had from this node
 * @param origin the sender, if the message came through a relay
 */
record Stamp(
        int life,
        int route,
        long sentUs,
        long echoUs,
        @Nullable String origin,
        int messageBytes) {
    /** A probe goes by any route, and shows nothing about the one in use. */
    static final int PROBE = -1;

    private static final int BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + Short.BYTES;

    static byte[] add(byte[] message, int life, int route, long sentUs, long echoUs) {
        return ByteBuffer.allocate(message.length + BYTES)
                .put(message)
                .putInt(life)
                .putInt(route)
                .putLong(sentUs)
                .putLong(echoUs)
                .array();
    }

    /** The name's length goes last, so a name that the sender put there itself is never read. */
    static byte[] addOrigin(ByteBuffer stamped, String origin) {
        byte[] name = origin.getBytes(UTF_8);
        stamped.limit(Math.max(stamped.position(), stamped.limit() - Short.BYTES));
        return ByteBuffer.allocate(stamped.remaining() + name.length + Short.BYTES)
                .put(stamped)
                .put(name)
                .putShort((short) name.length)
                .array();
    }

    /** Null if the bytes are too few to hold one. */
    static @Nullable Stamp read(byte[] stamped) {
        if (stamped.length < BYTES) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(stamped);
        int nameEnd = stamped.length - Short.BYTES;
        int nameBytes = Short.toUnsignedInt(buffer.getShort(nameEnd));
        int messageBytes = stamped.length - BYTES - nameBytes;
        if (messageBytes < 0) {
            return null;
        }
        buffer.position(messageBytes);
        return new Stamp(
                buffer.getInt(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.getLong(),
                nameBytes == 0 ? null : new String(stamped, nameEnd - nameBytes, nameBytes, UTF_8),
                messageBytes);
    }
}
