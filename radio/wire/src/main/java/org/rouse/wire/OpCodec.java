package org.rouse.wire;

import java.util.ArrayList;
import java.util.List;

/** The bytes of a part's ops, on the radio and in flash. */
public final class OpCodec {
    private static final int MORE = 0x80;
    private static final int FAR_POINT = 15;
    private static final int POINT_BITS = 16;
    private static final int MAX_POINT = (1 << POINT_BITS) - 1;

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
                ValueCodec.write(head(out, more, RD, op), rd.condition());
            } else if (op instanceof Op.None none) {
                ValueCodec.write(head(out, more, NONE, op), none.condition());
            } else if (op instanceof Op.Put put) {
                ValueCodec.write(head(out, more, PUT, op), put.value());
            } else if (op instanceof Op.Get get) {
                ValueCodec.write(head(out, more, GET, op), get.value());
            } else if (op instanceof Op.Hold hold) {
                ValueCodec.write(
                        head(out, more, HOLD, op).varint(hold.level() - 1).varint(hold.lastsMs()), hold.value());
            } else if (op instanceof Op.Release release) {
                head(out, more, RELEASE, op).varint(release.level() - 1);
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
                        case RD -> new Op.Rd(point, ValueCodec.readCondition(in));
                        case NONE -> new Op.None(point, ValueCodec.readCondition(in));
                        case PUT -> new Op.Put(point, ValueCodec.read(in));
                        case GET -> new Op.Get(point, ValueCodec.read(in));
                        case RD_EVENT -> new Op.RdEvent(point, in.number());
                        case GET_EVENT -> new Op.GetEvent(point, in.number());
                        case HOLD -> readHold(in, point);
                        default -> new Op.Release(point, readLevel(in));
                    });
        } while ((head & MORE) != 0);
        return List.copyOf(ops);
    }

    /** A level goes above the bits of the point, so that a base value costs no more for it. */
    public static void write(ByteWriter out, Downlink.Held held) {
        ValueCodec.write(out.varint(held.level() << POINT_BITS | held.point()).signed(held.id()), held.value());
    }

    public static Downlink.Held readHeld(ByteReader in) {
        int place = in.upTo(Op.HIGHEST_LEVEL << POINT_BITS | MAX_POINT);
        return new Downlink.Held(place & MAX_POINT, in.signed(), ValueCodec.read(in), place >> POINT_BITS);
    }

    private static Op readHold(ByteReader in, int point) {
        int level = readLevel(in);
        int lastsMs = in.natural();
        return new Op.Hold(point, level, ValueCodec.read(in), lastsMs);
    }

    private static int readLevel(ByteReader in) {
        return in.upTo(Op.HIGHEST_LEVEL - 1) + 1;
    }

    private static ByteWriter head(ByteWriter out, boolean more, int verb, Op op) {
        out.u8((more ? MORE : 0) | verb << 4 | Math.min(op.point(), FAR_POINT));
        return op.point() < FAR_POINT ? out : out.varint(op.point());
    }
}
