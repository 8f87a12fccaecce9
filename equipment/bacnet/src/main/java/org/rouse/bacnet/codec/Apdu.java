package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;

/** A message of BACnet's application layer. An {@code invoke} id ties an answer to its request. */
public sealed interface Apdu {
    /** What fits in a datagram of BACnet/IP. */
    int LARGEST_BYTES = 1_476;

    int MOST_SEGMENTS = 64;

    /** A request that is answered. Its sender takes an answer of so many segments of so many bytes. */
    record Confirmed(int invoke, int service, int largestAnswer, int mostSegments, boolean isSegment, ByteString body)
            implements Apdu {
        public static Confirmed of(int invoke, int service, ByteString body) {
            return new Confirmed(invoke, service, LARGEST_BYTES, MOST_SEGMENTS, false, body);
        }
    }

    record Unconfirmed(int service, ByteString body) implements Apdu {}

    /** What comes back for a request. */
    sealed interface Response extends Apdu {
        int invoke();
    }

    record SimpleAck(int invoke, int service) implements Response {}

    record ComplexAck(int invoke, int service, ByteString body) implements Response {
        public static final int HEAD_BYTES = 3;
    }

    /** A piece of a {@link ComplexAck}, counted from zero. */
    record Segment(int invoke, int service, int sequence, int window, boolean hasMore, ByteString body)
            implements Response {
        public static final int HEAD_BYTES = 5;
    }

    record SegmentAck(int invoke, int sequence, int window, boolean isNegative) implements Apdu {}

    /** The request was understood, and could not be carried out. */
    record Failed(int invoke, int service, BacnetError error) implements Response {}

    /** The request was not understood. */
    record Reject(int invoke, int reason) implements Response {
        public static final int INVALID_TAG = 4;
        public static final int OUT_OF_RANGE = 6;
        public static final int UNRECOGNIZED_SERVICE = 9;
    }

    record Abort(int invoke, int reason, boolean isFromServer) implements Response {
        public static final int BUFFER_OVERFLOW = 1;
        public static final int SEGMENTATION_NOT_SUPPORTED = 4;
    }
}
