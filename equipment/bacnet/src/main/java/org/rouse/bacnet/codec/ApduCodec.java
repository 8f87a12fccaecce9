package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;

/** The heads of application messages. Their bodies stay bytes, since a segment may end within a tag. */
final class ApduCodec {
    private static final List<Integer> SIZES = List.of(50, 128, 206, 480, 1_024, Apdu.LARGEST_BYTES);
    private static final int SEGMENTED = 0x08;
    private static final int MORE = 0x04;
    private static final int TAKES_SEGMENTS = 0x02;
    private static final int NEGATIVE = 0x02;

    private ApduCodec() {}

    static ByteString encode(Apdu apdu) {
        if (apdu instanceof Apdu.Confirmed request) {
            int flags = (request.mostSegments() > 1 ? TAKES_SEGMENTS : 0) | (request.isSegment() ? SEGMENTED : 0);
            int limits =
                    Integer.numberOfTrailingZeros(request.mostSegments()) << 4 | SIZES.indexOf(request.largestAnswer());
            return bytes(flags, limits, request.invoke())
                    .concat(request.isSegment() ? bytes(0, 1) : bytes())
                    .concat(bytes(request.service()))
                    .concat(request.body());
        } else if (apdu instanceof Apdu.Unconfirmed request) {
            return bytes(0x10, request.service()).concat(request.body());
        } else if (apdu instanceof Apdu.SimpleAck ack) {
            return bytes(0x20, ack.invoke(), ack.service());
        } else if (apdu instanceof Apdu.ComplexAck ack) {
            return bytes(0x30, ack.invoke(), ack.service()).concat(ack.body());
        } else if (apdu instanceof Apdu.Segment piece) {
            return bytes(
                            0x30 | SEGMENTED | (piece.hasMore() ? MORE : 0),
                            piece.invoke(),
                            piece.sequence(),
                            piece.window(),
                            piece.service())
                    .concat(piece.body());
        } else if (apdu instanceof Apdu.SegmentAck ack) {
            return bytes(0x40 | (ack.isNegative() ? NEGATIVE : 0), ack.invoke(), ack.sequence(), ack.window());
        } else if (apdu instanceof Apdu.Failed failed) {
            return bytes(0x50, failed.invoke(), failed.service())
                    .concat(TagCodec.encode(failed.error().encoded()));
        } else if (apdu instanceof Apdu.Reject reject) {
            return bytes(0x60, reject.invoke(), reject.reason());
        }
        Apdu.Abort abort = (Apdu.Abort) apdu;
        return bytes(abort.isFromServer() ? 0x71 : 0x70, abort.invoke(), abort.reason());
    }

    static Apdu decode(ByteBuffer in) {
        int head = next(in);
        return switch (head >> 4) {
            case 0 -> confirmed(head, in);
            case 1 -> new Apdu.Unconfirmed(next(in), ByteString.copyFrom(in));
            case 2 -> new Apdu.SimpleAck(next(in), next(in));
            case 3 ->
                (head & SEGMENTED) == 0
                        ? new Apdu.ComplexAck(next(in), next(in), ByteString.copyFrom(in))
                        : segment(head, in);
            case 4 -> new Apdu.SegmentAck(next(in), next(in), next(in), (head & NEGATIVE) != 0);
            case 5 -> new Apdu.Failed(next(in), next(in), BacnetError.read(TagCodec.decode(ByteString.copyFrom(in))));
            case 6 -> new Apdu.Reject(next(in), next(in));
            case 7 -> new Apdu.Abort(next(in), next(in), (head & 1) != 0);
            default -> throw new BadPacketException("there is no message of type " + (head >> 4));
        };
    }

    private static Apdu confirmed(int head, ByteBuffer in) {
        int limits = next(in);
        int invoke = next(in);
        boolean isSegment = (head & SEGMENTED) != 0;
        if (isSegment) {
            in.getChar();
        }
        int power = limits >> 4 & 7;
        int segments = (head & TAKES_SEGMENTS) == 0 ? 1 : power == 0 ? Apdu.MOST_SEGMENTS : 1 << power;
        return new Apdu.Confirmed(
                invoke,
                next(in),
                SIZES.get(Math.min(limits & 15, SIZES.size() - 1)),
                segments,
                isSegment,
                ByteString.copyFrom(in));
    }

    private static Apdu segment(int head, ByteBuffer in) {
        int invoke = next(in);
        int sequence = next(in);
        int window = next(in);
        return new Apdu.Segment(invoke, next(in), sequence, window, (head & MORE) != 0, ByteString.copyFrom(in));
    }

    static int next(ByteBuffer in) {
        return Byte.toUnsignedInt(in.get());
    }

    static ByteString bytes(int... values) {
        byte[] bytes = new byte[values.length];
        for (int index = 0; index < values.length; index++) {
            bytes[index] = (byte) values[index];
        }
        return ByteString.copyFrom(bytes);
    }
}
