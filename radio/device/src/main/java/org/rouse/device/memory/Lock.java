package org.rouse.device.memory;

import java.util.List;
import org.rouse.device.DevicePoint;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.DevicePool;
import org.rouse.wire.LoneCommand;
import org.rouse.wire.Op;
import org.rouse.wire.OpCodec;

/**
 * A part to which the device has said ok.
 *
 * <pre>
 * Offered --a prepare--> gone, and the prepare is judged afresh
 * Ready --a prepare or a commit that it covers--> Asked;   Ready --another prepare--> gone, and judged afresh
 * </pre>
 *
 * @param sample the newest sample when it was last checked
 * @param withdrawn what it vouched for has since changed. It still stands, and a commit is still applied.
 */
public record Lock(long number, List<Op> ops, Basis basis, long sample, boolean withdrawn) {
    /** Why the device took the lock. */
    public sealed interface Basis {}

    /** For a prepare. It has been checked for asks up to this one. */
    public record Asked(int ask) implements Basis {}

    /** For a new reading, which a rule is likely to want as it stands. */
    public record Offered() implements Basis {}

    /** For a wake call, and for any one part that the cover covers. A put among its ops only stands in for that part's. */
    public record Ready(Cover cover) implements Basis {
        static Ready of(List<DevicePoint> points, Op op) {
            if (op instanceof Op.Rd rd && rd.condition() instanceof Condition.Compare equal) {
                return new Ready(new Cover.Reading(op.point(), equal.operand()));
            }
            DevicePoint actuator = points.get(op.point());
            return new Ready(
                    actuator.type() == DevicePoint.Type.BOOLEAN
                            ? new Cover.Switch(op.point())
                            : new Cover.Range(op.point(), actuator.min(), actuator.max()));
        }
    }

    /** The room for holding these ops and for applying them. */
    public static int bytesFor(List<Op> ops) {
        int bytes = DevicePool.LOCK_BYTES + OpCodec.sizeOf(ops);
        for (Op op : ops) {
            bytes += op instanceof Op.Put put ? StoredTuple.bytesFor(put.value()) : 0;
            bytes += op instanceof Op.Hold hold ? Holds.bytesFor(hold) : 0;
        }
        return bytes;
    }

    public boolean writes() {
        return ops.stream().anyMatch(Op::writes);
    }

    /** Whether publishing this reading would make untrue something that the lock vouches for. */
    public boolean isBrokenBy(int point, DevicePoint.Role role, Value value) {
        for (Op op : ops) {
            if (op.point() != point) {
                continue;
            }
            if (op instanceof Op.None none && none.condition().accepts(value)) {
                return true;
            }
            if (op instanceof Op.Rd rd
                    && role == DevicePoint.Role.SENSOR
                    && !rd.condition().accepts(value)) {
                return true;
            }
        }
        return false;
    }

    /** Whether this reading has to wait for the lock to end. */
    boolean holdsBack(int point, DevicePoint.Role role, Value value) {
        return isBrokenBy(point, role, value)
                || ops.stream().anyMatch(op -> op instanceof Op.Rd rd && rd.pins() && rd.point() == point);
    }

    public boolean reads(int point) {
        return ops.stream().anyMatch(op -> op.point() == point && !op.writes());
    }

    /** Whether the lock keeps this event from expiring. */
    public boolean vouchesFor(int point, long event, Value value) {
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

    /** Whether the device chose its number itself. */
    public boolean isUnasked() {
        return !(basis instanceof Asked);
    }

    Lock on(Basis other) {
        return new Lock(number, ops, other, sample, withdrawn);
    }

    Lock narrowedTo(List<Op> part) {
        return new Lock(number, part, new Asked(0), sample, withdrawn);
    }

    Lock withValue(Value value) {
        return new Lock(number, LoneCommand.with(ops, value), basis, sample, withdrawn);
    }

    Lock withdrawn(boolean now) {
        return new Lock(number, ops, basis, sample, now);
    }
}
