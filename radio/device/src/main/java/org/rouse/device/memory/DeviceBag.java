package org.rouse.device.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.rouse.device.DevicePoint;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.wire.Op;

/** A device's tuples, point by point and oldest first, and what an op means for them. */
public final class DeviceBag {
    private final List<DevicePoint> points;
    private final List<List<StoredTuple>> tuples = new ArrayList<>();

    public DeviceBag(List<DevicePoint> points) {
        this.points = points;
        points.forEach(point -> tuples.add(new ArrayList<>(1)));
    }

    public DeviceBag copy() {
        DeviceBag copy = new DeviceBag(points);
        for (int point = 0; point < points.size(); point++) {
            copy.tuples.get(point).addAll(tuples.get(point));
        }
        return copy;
    }

    public List<StoredTuple> of(int point) {
        return tuples.get(point);
    }

    public List<Entry> entries() {
        List<Entry> entries = new ArrayList<>();
        for (int point = 0; point < points.size(); point++) {
            for (StoredTuple tuple : of(point)) {
                entries.add(new Entry(tuple.id(), Tuple.point(points.get(point).name(), tuple.value())));
            }
        }
        return entries;
    }

    public int bytes() {
        int bytes = 0;
        for (List<StoredTuple> ofPoint : tuples) {
            for (StoredTuple tuple : ofPoint) {
                bytes += tuple.bytes();
            }
        }
        return bytes;
    }

    /** A sensor's or an actuator's tuple replaces the one before it. */
    public void add(int point, StoredTuple tuple) {
        DevicePoint.Role role = points.get(point).role();
        if (role == DevicePoint.Role.SENSOR || role == DevicePoint.Role.ACTUATOR) {
            of(point).clear();
        }
        of(point).add(tuple);
    }

    /** Whether the op's pattern is met. A put, a hold and a release have none. */
    public boolean meets(Op op) {
        return op instanceof Op.Put || isClaim(op) || find(op).isPresent() != (op instanceof Op.None);
    }

    /** Carries out the op at this index of this part, and gives the tuple that it put or took. */
    public Optional<StoredTuple> perform(long number, int index, Op op) {
        if (op instanceof Op.Put put) {
            StoredTuple tuple = new StoredTuple(DeviceTupleIds.put(number, index), put.value(), 0);
            add(op.point(), tuple);
            return Optional.of(tuple);
        }
        Optional<StoredTuple> taken = op.writes() && !isClaim(op) ? find(op) : Optional.empty();
        taken.ifPresent(of(op.point())::remove);
        return taken;
    }

    private static boolean isClaim(Op op) {
        return op instanceof Op.Hold || op instanceof Op.Release;
    }

    private Optional<StoredTuple> find(Op op) {
        return of(op.point()).stream().filter(named(op)).findFirst();
    }

    private static Predicate<StoredTuple> named(Op op) {
        if (op instanceof Op.Rd rd) {
            return tuple -> rd.condition().accepts(tuple.value());
        } else if (op instanceof Op.None none) {
            return tuple -> none.condition().accepts(tuple.value());
        } else if (op instanceof Op.Get get) {
            return tuple -> get.value().equals(tuple.value());
        }
        long event = op instanceof Op.RdEvent rd ? rd.sample() : ((Op.GetEvent) op).sample();
        return tuple -> DeviceTupleIds.sampleNumber(tuple.id()) == event;
    }
}
