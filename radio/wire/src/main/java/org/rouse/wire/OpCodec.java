package org.rouse.wire;

import java.util.ArrayList;
import java.util.List;

/** The bytes of a part's ops, on the radio and in flash. */
public final class OpCodec {
    private static final int MORE = 0x80;
    private static final int FAR_POINT = 15;
    private static final int POINT_BITS = 16;
    private static final int MAX_POINT = (1 << POINT_BITS) - 1;

    /** Flags beside a level. Flash that was written before they existed has neither. */
    private static final int OWNED = 8;

    private static final int TIMED = 16;
    private static final int LEVEL_MASK = OWNED - 1;
    /** Stands before the condition of an rd that pins. No condition begins so. */
    private static final int PINS = 8;

    private static final int RD = 0;
    private static final int NONE = 1;
    private static final int PUT = 2;
    private static final int GET = 3;
    private static final int RD_EVENT = 4;
    private static final int GET_EVENT = 5;
    private static final int HOLD = 6;
    private static final int RELEASE = 7;

    private OpCodec() {}

    public static int sizeOf(List<Op> ops) {
        ByteWriter out = new ByteWriter();
        write(out, ops);
        return out.size();
    }

    public static void write(ByteWriter out, List<Op> ops) {
        for (int index = 0; index < ops.size(); index++) {
            Op op = ops.get(index);
            boolean more = index < ops.size() - 1;
            if (op instanceof Op.Rd rd) {
                head(out, more, RD, op);
                ValueCodec.write(rd.pins() ? out.u8(PINS) : out, rd.condition());
            } else if (op instanceof Op.None none) {
                ValueCodec.write(head(out, more, NONE, op), none.condition());
            } else if (op instanceof Op.Put put) {
                ValueCodec.write(head(out, more, PUT, op), put.value());
            } else if (op instanceof Op.Get get) {
                ValueCodec.write(head(out, more, GET, op), get.value());
            } else if (op instanceof Op.Hold hold) {
                writePlace(head(out, more, HOLD, op), hold.level(), hold.owner());
                ValueCodec.write(out.varint(hold.lastsMs()), hold.value());
            } else if (op instanceof Op.Release release) {
                writePlace(head(out, more, RELEASE, op), release.level(), release.owner());
            } else if (op instanceof Op.RdEvent rd) {
                head(out, more, RD_EVENT, op).varint(rd.sample());
            } else {
                head(out, more, GET_EVENT, op).varint(((Op.GetEvent) op).sample());
            }
        }
    }

    public static List<Op> read(ByteReader in) {
        List<Op> ops = new ArrayList<>();
        int head;
        do {
            in.require(ops.size() < Downlink.Prepare.MAX_OPS, "a part has too many ops");
            head = in.u8();
            int point = (head & FAR_POINT) == FAR_POINT ? in.upTo(MAX_POINT) : head & FAR_POINT;
            ops.add(
                    switch ((head >> 4) & 7) {
                        case RD -> readRd(in, point);
                        case NONE -> new Op.None(point, ValueCodec.readCondition(in, in.u8()));
                        case PUT -> new Op.Put(point, ValueCodec.read(in));
                        case GET -> new Op.Get(point, ValueCodec.read(in));
                        case RD_EVENT -> new Op.RdEvent(point, in.number());
                        case GET_EVENT -> new Op.GetEvent(point, in.number());
                        case HOLD -> readHold(in, point);
                        default -> readRelease(in, point);
                    });
        } while ((head & MORE) != 0);
        return List.copyOf(ops);
    }

    /** A level goes above the bits of the point, so that a base value costs no more for it. */
    public static void write(ByteWriter out, Downlink.Held held) {
        int place = held.level() | flagOf(held.owner()) | (held.lastsMs() > 0 ? TIMED : 0);
        writeOwner(out.varint(place << POINT_BITS | held.point()), held.owner());
        if (held.lastsMs() > 0) {
            out.varint(held.lastsMs());
        }
        ValueCodec.write(out.signed(held.id()), held.value());
    }

    public static Downlink.Held readHeld(ByteReader in) {
        int head = in.upTo((TIMED | OWNED | Op.HIGHEST_LEVEL) << POINT_BITS | MAX_POINT);
        int place = head >> POINT_BITS;
        in.require((place & LEVEL_MASK) <= Op.HIGHEST_LEVEL, "a level is unknown");
        int owner = readOwner(in, place);
        int lastsMs = (place & TIMED) == 0 ? 0 : in.natural();
        return new Downlink.Held(
                head & MAX_POINT, in.signed(), ValueCodec.read(in), place & LEVEL_MASK, owner, lastsMs);
    }

    private static Op readRd(ByteReader in, int point) {
        int kind = in.u8();
        return new Op.Rd(point, ValueCodec.readCondition(in, kind == PINS ? in.u8() : kind), kind == PINS);
    }

    private static Op readHold(ByteReader in, int point) {
        Op.Release place = readRelease(in, point);
        int lastsMs = in.natural();
        return new Op.Hold(point, place.level(), place.owner(), ValueCodec.read(in), lastsMs);
    }

    private static Op.Release readRelease(ByteReader in, int point) {
        int place = in.upTo(OWNED | LEVEL_MASK);
        in.require((place & LEVEL_MASK) < Op.HIGHEST_LEVEL, "a level is unknown");
        return new Op.Release(point, (place & LEVEL_MASK) + 1, readOwner(in, place));
    }

    private static void writePlace(ByteWriter out, int level, int owner) {
        writeOwner(out.varint((level - 1) | flagOf(owner)), owner);
    }

    private static int flagOf(int owner) {
        return owner == Op.NO_OWNER ? 0 : OWNED;
    }

    private static void writeOwner(ByteWriter out, int owner) {
        if (owner != Op.NO_OWNER) {
            out.fixed(owner, Integer.BYTES);
        }
    }

    private static int readOwner(ByteReader in, int place) {
        return (place & OWNED) == 0 ? Op.NO_OWNER : (int) in.fixed(Integer.BYTES);
    }

    private static ByteWriter head(ByteWriter out, boolean more, int verb, Op op) {
        out.u8((more ? MORE : 0) | verb << 4 | Math.min(op.point(), FAR_POINT));
        return op.point() < FAR_POINT ? out : out.varint(op.point());
    }
}
