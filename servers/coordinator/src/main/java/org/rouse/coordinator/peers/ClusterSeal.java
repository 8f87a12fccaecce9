package org.rouse.coordinator.peers;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Ends each message between the coordinators of a cluster. Two foundings use the same names, certificates,
 * terms and indexes, so nothing else tells their messages apart. The seal also shuts out releases before 0.3.0, which have none.
 */
record ClusterSeal(long cluster) {
    /** The start of a protobuf field numbered 129 and 16 bytes long, so a sealed message still parses. */
    private static final byte[] MARK = {(byte) 0x8a, 0x08, 16, (byte) 0xf5, 'c', 'l', 'u', 's', 't', 'e', 'r'};

    private static final int BYTES = MARK.length + Long.BYTES;

    byte[] add(byte[] message) {
        return ByteBuffer.allocate(message.length + BYTES)
                .put(message)
                .put(MARK)
                .putLong(cluster)
                .array();
    }

    /** Null if the message is of another cluster, or only one end has yet taken up the identity that an upgrade drew. */
    byte @Nullable [] remove(byte[] message) {
        int end = message.length - BYTES;
        if (end < 0 || !Arrays.equals(message, end, end + MARK.length, MARK, 0, MARK.length)) {
            return null;
        }
        return ByteBuffer.wrap(message).getLong(end + MARK.length) == cluster ? Arrays.copyOf(message, end) : null;
    }
}
