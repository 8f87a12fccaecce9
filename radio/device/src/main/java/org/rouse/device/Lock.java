package org.rouse.device;

import java.util.List;
import org.rouse.tuples.Value;
import org.rouse.wire.Op;
import org.rouse.wire.OpCodec;
import org.rouse.wire.Uplink;

/**
 * A part to which the device has said ok.
 *
 * @param ask the newest ask that it has been checked for
 * @param sample the newest sample at that check
 */
record Lock(long number, List<Op> ops, int ask, long sample, boolean withdrawn) {
    private static final int OVERHEAD_BYTES = 20;

    /** The room for holding these ops and for applying them. */
    static int bytesFor(List<Op> ops) {
        int bytes = OVERHEAD_BYTES + OpCodec.sizeOf(ops);
        for (Op op : ops) {
            bytes += op instanceof Op.Put put ? Stored.bytesFor(put.value()) : 0;
            bytes += op instanceof Op.Hold hold ? Stored.bytesFor(hold.value()) : 0;
        }
        return bytes;
    }

    boolean writes() {
        return ops.stream().anyMatch(Op::writes);
    }

    /** Whether publishing this reading would make untrue something that the lock vouches for. */
    boolean isBrokenBy(int point, Point.Role role, Value value) {
        for (Op op : ops) {
            if (op.point() != point) {
                continue;
            }
            if (op instanceof Op.None none && none.condition().accepts(value)) {
                return true;
            }
            if (op instanceof Op.Rd rd
                    && role == Point.Role.SENSOR
                    && !rd.condition().accepts(value)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the lock keeps this event from expiring. */
    boolean vouchesFor(int point, long event, Value value) {
        for (Op op : ops) {
            boolean names = op.equals(new Op.GetEvent(point, event)) || op.equals(new Op.RdEvent(point, event));
            if (names
                    || (op instanceof Op.Rd rd
                            && rd.point() == point
                            && rd.condition().accepts(value))) {
                return true;
            }
        }
        return false;
    }

    Uplink.Vote vote() {
        return new Uplink.Vote(number, withdrawn ? Uplink.Answer.WITHDRAWN : Uplink.Answer.OK, ask, sample);
    }
}
