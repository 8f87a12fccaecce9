package org.rouse.device.memory;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.HoldTerms;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;

/** A device's bag together with its holds: what a committed part does to them, and which outputs move for it. */
final class DeviceOutputs {
    final DeviceBag bag;
    final Holds holds = new Holds();
    private final List<DevicePoint> points;

    /** From a snapshot. */
    DeviceOutputs(List<DevicePoint> points, List<Downlink.Held> tuples) {
        this.points = points;
        this.bag = new DeviceBag(points);
        for (Downlink.Held tuple : tuples) {
            if (tuple.level() == 0) {
                bag.add(tuple.point(), new StoredTuple(tuple.id(), tuple.value(), 0));
            } else {
                int shortMs = HoldTerms.shortRemainderMs(tuple.lastsMs());
                int lastsMs = shortMs > 0 ? HoldTerms.leftOfLong(shortMs) : tuple.lastsMs();
                holds.add(new Change.Holding(
                        tuple.id(), new Op.Hold(tuple.point(), tuple.level(), tuple.owner(), tuple.value(), lastsMs)));
                if (shortMs > 0) {
                    holds.age(new Change.Aged(tuple.id(), shortMs));
                }
            }
        }
    }

    /** What a device keeps while it is blank: all that bears on the outputs that have a timed hold, so that this still ends. */
    DeviceOutputs timedOnly() {
        DeviceOutputs kept = new DeviceOutputs(points, List.of());
        for (int point = 0; point < points.size(); point++) {
            if (holds.isAnyTimed(point)) {
                holds.copyTo(kept.holds, point);
                for (StoredTuple base : bag.of(point)) {
                    kept.bag.add(point, base);
                }
            }
        }
        return kept;
    }

    /** What should drive the point if it is an actuator: its highest hold, or else its tuple. */
    @Nullable
    StoredTuple output(int point) {
        StoredTuple hold = holds.highest(point);
        return hold != null || bag.of(point).isEmpty() ? hold : bag.of(point).get(0);
    }

    /** The same when power returns, which gives no momentary command again, and ends a brief hold of one. */
    @Nullable
    StoredTuple outputAtBoot(int point) {
        StoredTuple output = output(point);
        boolean staysHeld = holds.all().stream()
                .anyMatch(hold -> hold.tuple().equals(output)
                        && !HoldTerms.isBrief(hold.op().lastsMs()));
        return output == null || staysHeld ? output : atRest(point, output);
    }

    /** What an old command leaves of itself. */
    private StoredTuple atRest(int point, StoredTuple command) {
        DevicePoint spec = points.get(point);
        return spec.momentary()
                ? new StoredTuple(command.id(), requireNonNull(spec.initial()), command.atMs())
                : command;
    }

    /** {@code spentMs} is how much of its timed holds' time has gone, if they count from their stage's start. */
    void perform(Lock lock, OptionalLong spentMs, List<OutsideEffect> effects) {
        long number = lock.number();
        for (int index = 0; index < lock.ops().size(); index++) {
            Op op = lock.ops().get(index);
            long id = DeviceTupleIds.put(number, index);
            StoredTuple before = output(op.point());
            if (op instanceof Op.Hold hold) {
                holds.remove(op.point(), hold.level(), hold.owner());
                effects.add(hold(number, new Change.Holding(id, hold), spentMs));
                follow(number, op.point(), before, effects);
            } else if (op instanceof Op.Release release) {
                holds.release(op.point(), release.level(), release.owner());
                effects.add(new OutsideEffect.Release(number, op.point(), id));
                follow(number, op.point(), before, effects);
            } else {
                bag.perform(number, index, op).ifPresent(tuple -> effects.add(effectOf(number, op, tuple)));
            }
        }
    }

    void lapse(Change.Lapsed lapsed, List<OutsideEffect> effects) {
        StoredTuple before = output(lapsed.point());
        Change.Holding hold = requireNonNull(holds.remove(lapsed.point(), lapsed.level(), lapsed.owner()));
        effects.add(new OutsideEffect.Lapse(lapsed.point(), hold.tuple()));
        follow(0, lapsed.point(), before, effects);
    }

    private OutsideEffect hold(long number, Change.Holding hold, OptionalLong spentMs) {
        Op.Hold op = hold.op();
        if (spentMs.isPresent() && op.isOverAfter(spentMs.getAsLong())) {
            return new OutsideEffect.Drop(number, op.point(), hold.tuple());
        }
        holds.add(hold);
        if (spentMs.isPresent() && op.lastsMs() > 0) {
            holds.age(new Change.Aged(hold.id(), (int) (op.lastsMs() - spentMs.getAsLong())));
        }
        return new OutsideEffect.Hold(number, op.point(), hold.tuple());
    }

    /** Moves the output if something else drives it now. */
    private void follow(long number, int point, @Nullable StoredTuple before, List<OutsideEffect> effects) {
        StoredTuple now = output(point);
        if (now != null && !now.equals(before)) {
            boolean isNew = number > 0 && DeviceTupleIds.partNumber(now.id()) == number;
            effects.add(new OutsideEffect.Act(
                    number, point, isNew || holds.highest(point) != null ? now : atRest(point, now)));
        }
    }

    private OutsideEffect effectOf(long number, Op op, StoredTuple tuple) {
        if (!(op instanceof Op.Put)) {
            return new OutsideEffect.Take(number, op.point(), tuple);
        }
        if (holds.highest(op.point()) != null) {
            return new OutsideEffect.Base(number, op.point(), tuple);
        }
        return points.get(op.point()).role() == DevicePoint.Role.ACTUATOR
                ? new OutsideEffect.Act(number, op.point(), tuple)
                : new OutsideEffect.Add(number, op.point(), tuple);
    }
}
