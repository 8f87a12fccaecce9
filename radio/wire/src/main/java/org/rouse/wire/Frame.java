package org.rouse.wire;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * One frame of the data channel: a payload, and the link header's fields that the protocol fills in.
 *
 * <p>The 27 bytes around a payload are the preamble and length (6), the direction and hop count (1), the source (8),
 * the counter (6), the tag (4) and the checksum (2).
 *
 * @param source a device's hardware id, or whatever a gateway chooses to call itself
 * @param counter 48 bits, unsigned
 */
@SuppressWarnings("ArrayRecordComponent") // Copied on the way in and out, and compared by content.
public record Frame(long source, long counter, int tag, byte[] payload) {
    public static final int MAX_PAYLOAD_BYTES = 106;
    /** Each radio says what its own frames hold, which is never less than this. */
    public static final int LEAST_PAYLOAD_LIMIT_BYTES = 97;

    public static final int HEADER_BYTES = 27;
    public static final long MAX_COUNTER = (1L << 48) - 1;

    public Frame {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "a frame holds at most " + MAX_PAYLOAD_BYTES + " bytes, not " + payload.length);
        }
        if (counter < 0 || counter > MAX_COUNTER) {
            throw new IllegalArgumentException("the link counter " + counter + " does not fit 48 bits");
        }
        payload = payload.clone();
    }

    @Override
    public byte[] payload() {
        return payload.clone();
    }

    public int payloadBytes() {
        return payload.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Frame frame
                && source == frame.source
                && counter == frame.counter
                && tag == frame.tag
                && Arrays.equals(payload, frame.payload);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(source ^ counter ^ tag) + Arrays.hashCode(payload);
    }

    @Override
    public String toString() {
        return "Frame[%016x #%012x tag %08x %s]"
                .formatted(source, counter, tag, HexFormat.of().formatHex(payload));
    }
}
