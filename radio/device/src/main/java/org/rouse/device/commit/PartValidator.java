package org.rouse.device.commit;

import java.util.List;
import org.rouse.device.DevicePoint;
import org.rouse.device.memory.DeviceBag;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.RamBudget;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Answer;

/** Checks a new part against the bag as the device's lower-numbered locks will leave it. */
final class PartValidator {
    private final Memory memory;

    PartValidator(Memory memory) {
        this.memory = memory;
    }

    Answer check(long number, List<Op> ops) {
        for (Op op : ops) {
            if (!isAllowed(op)) {
                return Answer.REFUSED;
            }
        }
        for (Op op : ops) {
            if (memory.heldAt(op.point()) > 0 || isTakenByALock(op)) {
                return Answer.RETRY;
            }
        }
        DeviceBag bag = memory.bag().copy();
        for (Lock lock : memory.locks()) {
            if (lock.number() < number) {
                overfills(bag, lock.ops());
            }
        }
        // Above the floor, a lower part may have yet to arrive, or be over without the device knowing.
        boolean mayChange = number > memory.floor();
        for (Op op : ops) {
            if (!meets(bag, op)) {
                return mayChange && mayBeMetLater(op) ? Answer.RETRY : Answer.NOK;
            }
            if (overfills(bag, List.of(op))) {
                return mayChange ? Answer.RETRY : Answer.REFUSED;
            }
        }
        for (Lock lock : memory.locks()) {
            if (lock.number() > number && overfills(bag, lock.ops())) {
                return Answer.RETRY;
            }
        }
        if (hasRoomFor(ops)) {
            return Answer.OK;
        }
        return memory.locks().isEmpty() && memory.hasRoomForNumber() && !memory.isRetaining()
                ? Answer.REFUSED
                : Answer.RETRY;
    }

    /** Whether every tuple that the lock takes is there. */
    boolean canApply(Lock lock) {
        DeviceBag bag = memory.bag().copy();
        for (Op op : lock.ops()) {
            if (op.writes() && !bag.meets(op)) {
                return false;
            }
            bag.perform(0, 0, op);
        }
        return true;
    }

    private boolean meets(DeviceBag bag, Op op) {
        return (op instanceof Op.RdEvent rd && namesHolds(op))
                ? memory.holds().digest(op.point()) == rd.sample()
                : bag.meets(op);
    }

    private boolean namesHolds(Op op) {
        return op instanceof Op.RdEvent && memory.points().get(op.point()).role() == DevicePoint.Role.ACTUATOR;
    }

    private static boolean overfills(DeviceBag bag, List<Op> ops) {
        boolean overfull = false;
        for (Op op : ops) {
            bag.perform(0, 0, op);
            overfull |= bag.of(op.point()).size() > RamBudget.TUPLES_A_POINT;
        }
        return overfull;
    }

    /** An event never comes back, so two takers cannot both be right in either order. */
    private boolean isTakenByALock(Op op) {
        return op instanceof Op.GetEvent
                && memory.locks().stream().anyMatch(lock -> lock.ops().contains(op));
    }

    private boolean mayBeMetLater(Op op) {
        return switch (memory.points().get(op.point()).role()) {
            case SENSOR -> false;
            case EVENT -> op instanceof Op.None || memory.bag().meets(op);
            case ACTUATOR, SLOT -> true;
        };
    }

    private boolean hasRoomFor(List<Op> ops) {
        if (memory.locks().size() >= RamBudget.LOCKS || !memory.hasRoomForNumber()) {
            return false;
        }
        int bytes = Lock.bytesFor(ops);
        return memory.poolBytes() + bytes <= RamBudget.POOL_FOR_LOCKS_BYTES
                || (memory.locks().isEmpty()
                        && memory.poolBytes() + bytes <= RamBudget.POOL_BYTES
                        && bytes <= RamBudget.SMALL_PART_BYTES
                        && ops.stream().noneMatch(op -> op instanceof Op.Put || op instanceof Op.Hold));
    }

    private boolean isAllowed(Op op) {
        if (op.point() >= memory.points().size()) {
            return false;
        }
        DevicePoint point = memory.points().get(op.point());
        if (memory.hasNoReadingAt(op.point())) {
            return false;
        } else if (op instanceof Op.Put put) {
            return (point.role() == DevicePoint.Role.ACTUATOR || point.role() == DevicePoint.Role.SLOT)
                    && point.takes(put.value());
        } else if (op instanceof Op.Hold hold) {
            // Without a base value the output would stay where it is when the hold ends.
            return point.role() == DevicePoint.Role.ACTUATOR
                    && (point.relinquishes() || !memory.bag().of(op.point()).isEmpty())
                    && point.takes(hold.value());
        } else if (op instanceof Op.Release) {
            return point.role() == DevicePoint.Role.ACTUATOR;
        } else if (op instanceof Op.Get) {
            return point.role() == DevicePoint.Role.SLOT;
        } else if (op instanceof Op.GetEvent || op instanceof Op.RdEvent) {
            return point.role() == DevicePoint.Role.EVENT || namesHolds(op);
        }
        return true;
    }
}
