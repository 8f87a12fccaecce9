package org.rouse.device.memory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.device.DevicePoint;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;
import org.rouse.wire.DevicePool;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;

/**
 * All that a device keeps across a power cut. It changes by {@link #apply} alone, which reads neither clock nor board,
 * so replaying flash rebuilds it exactly.
 *
 * <pre>
 * a number:   unseen --Locked--> locked --Applied or Released--> finished --Floor--> below the floor
 *             unseen --Released--> finished;  unseen or locked --Floor--> below the floor
 * a reading:  Sampled --> published, or held while it would break a lock or its point holds another
 *             held --the last lock in its way ends--> published
 *             published --its sensor breaks, and no lock reads it--> gone
 * </pre>
 *
 * A number never moves left, so a late or repeated frame finds nothing to change.
 */
public final class Memory {
    private final List<DevicePoint> points;
    private final NavigableMap<Long, Lock> locks = new TreeMap<>(Long::compare);
    private final TreeSet<Long> finished = new TreeSet<>(Long::compare);
    private final NavigableMap<Long, Change.Began> began = new TreeMap<>();
    private final LinkMemory link = new LinkMemory();
    private final List<Change.Kept> held = new ArrayList<>();
    private final TreeSet<Integer> unreadable = new TreeSet<>();
    private DeviceOutputs deviceOutputs;
    private Backlog backlog;

    private int address;
    private int incarnation;
    private long floor;
    private int checkpointedBytes;
    private int retainedBytes;

    private BoardCondition fitness = BoardCondition.OK;
    private long spentMs;
    private Change.@Nullable Installed installed;

    public Memory(List<DevicePoint> points) {
        this.points = points;
        this.deviceOutputs = new DeviceOutputs(points, List.of());
        this.backlog = new Backlog(0, 0, boards());
    }

    /** Adds to {@code effects} what is to happen once the change is in flash. */
    public void apply(Change change, List<OutsideEffect> effects) {
        boolean retains = retainedBytes < checkpointedBytes;
        int beforeBytes = retains ? liveBytes() : 0;
        alter(change, effects);
        if (retains) {
            retainedBytes = Math.min(checkpointedBytes, retainedBytes + Math.max(0, beforeBytes - liveBytes()));
        }
    }

    private void alter(Change change, List<OutsideEffect> effects) {
        if (change instanceof Change.Joined joined) {
            join(joined, effects);
        } else if (change instanceof Change.Sampled sampled) {
            sample(sampled, effects);
        } else if (change instanceof Change.Locked locked) {
            long number = locked.number();
            locks.put(number, new Lock(number, locked.ops(), new Lock.Asked(locked.ask()), locked.sample(), false));
            effects.add(new OutsideEffect.Locked(number));
        } else if (change instanceof Change.Offered offer) {
            locks.computeIfPresent(offer.number(), (n, lock) -> lock.on(new Lock.Offered()));
        } else if (change instanceof Change.Readied readied) {
            Lock.Ready ready = Lock.Ready.of(points, readied.ops().get(0));
            locks.put(readied.number(), new Lock(readied.number(), readied.ops(), ready, readied.sample(), false));
            effects.add(new OutsideEffect.Readied(readied.number()));
        } else if (change instanceof Change.Narrowed narrowed) {
            narrow(narrowed.ops(), effects);
        } else if (change instanceof Change.Revalued revalued) {
            locks.computeIfPresent(revalued.number(), (n, lock) -> lock.withValue(revalued.value()));
        } else if (change instanceof Change.Retracted retracted) {
            unlock(retracted.number(), effects);
        } else if (change instanceof Change.Withdrew withdrew) {
            locks.computeIfPresent(withdrew.number(), (n, lock) -> lock.withdrawn(true));
        } else if (change instanceof Change.Renewed renewed) {
            locks.computeIfPresent(renewed.number(), (n, lock) -> lock.withdrawn(false));
        } else if (change instanceof Change.Applied applied) {
            perform(applied.number(), effects);
            finish(applied.number(), effects);
        } else if (change instanceof Change.Released released) {
            finish(released.number(), effects);
        } else if (change instanceof Change.Floor raised) {
            floor = raised.floor();
            List.copyOf(locks.headMap(floor).keySet()).forEach(number -> finish(number, effects));
            finished.headSet(floor).clear();
            began.headMap(floor).clear();
        } else if (change instanceof Change.Logged logged) {
            backlog.dropUpTo(logged.sample());
        } else if (change instanceof Change.Lapsed lapsed) {
            deviceOutputs.lapse(lapsed, effects);
        } else if (change instanceof Change.Expired expired) {
            deviceOutputs
                    .bag
                    .perform(0, 0, new Op.GetEvent(expired.point(), expired.sample()))
                    .ifPresent(event -> effects.add(new OutsideEffect.Expire(expired.point(), event)));
        } else {
            set(change);
        }
    }

    /** The changes that rebuild this memory from nothing. */
    public List<Change> checkpoint() {
        List<Change> changes = new ArrayList<>(List.of(
                new Change.Joined(address, incarnation, floor, List.of()),
                new Change.Counted(backlog.logged(), backlog.loggedAtMs(), fitness),
                new Change.Spent(spentMs)));
        changes.addAll(link.checkpoint());
        backlog.samples().forEach(sample -> changes.add(new Change.Unlogged(sample)));
        finished.forEach(number -> changes.add(new Change.Released(number)));
        changes.addAll(began.values());
        for (int point = 0; point < points.size(); point++) {
            for (StoredTuple tuple : deviceOutputs.bag.of(point)) {
                changes.add(new Change.Kept(point, tuple, false));
            }
        }
        for (Lock lock : locks.values()) {
            changes.add(
                    lock.basis() instanceof Lock.Ready
                            ? new Change.Readied(lock.number(), lock.sample(), lock.ops())
                            : new Change.Locked(
                                    lock.number(),
                                    lock.basis() instanceof Lock.Asked asked ? asked.ask() : 0,
                                    lock.sample(),
                                    lock.ops()));
            if (lock.basis() instanceof Lock.Offered) {
                changes.add(new Change.Offered(lock.number()));
            }
            if (lock.withdrawn()) {
                changes.add(new Change.Withdrew(lock.number()));
            }
        }
        changes.addAll(held);
        changes.addAll(deviceOutputs.holds.checkpoint());
        if (installed != null) {
            changes.add(0, installed);
        }
        unreadable.forEach(point -> changes.add(new Change.Unreadable(point)));
        return changes;
    }

    /** Notes a fresh check of a lock. It needs no flash: after a power cut the vote is only older than it might be. */
    public Lock recheck(Lock lock, int ask) {
        Lock checked = new Lock(lock.number(), lock.ops(), new Lock.Asked(ask), backlog.newest(), lock.withdrawn());
        locks.put(lock.number(), checked);
        return checked;
    }

    public List<DevicePoint> points() {
        return points;
    }

    /** Null until the device has written down what it was installed with. */
    public Change.@Nullable Installed installed() {
        return installed;
    }

    public boolean isBlank() {
        return incarnation == 0;
    }

    public int address() {
        return address;
    }

    public int incarnation() {
        return incarnation;
    }

    public long floor() {
        return floor;
    }

    public boolean isOver(long number) {
        return number < floor || finished.contains(number);
    }

    /** Null unless the part's commit gave its stage's age, and the floor has yet to pass it. */
    public Change.@Nullable Began began(long number) {
        return began.get(number);
    }

    public boolean isInDoubt(long number) {
        Change.Began part = began.isEmpty() ? null : began.get(number);
        return part != null && part.isInDoubt();
    }

    /** The highest floor that the device may give itself. Only the shard's floor shows that it has heard when a part began. */
    public long highestOwnFloor() {
        return began.isEmpty() ? Long.MAX_VALUE : began.firstKey();
    }

    /** Zero if it has no lock. */
    public long lowestLockNumber() {
        return locks.isEmpty() ? 0 : locks.firstKey();
    }

    public boolean hasOffer() {
        for (Lock lock : locks.values()) {
            if (lock.basis() instanceof Lock.Offered) {
                return true;
            }
        }
        return false;
    }

    /** The number that the shard will give out next, unless this device has missed some. */
    public long nextNumber() {
        return Math.max(
                floor, 1 + Math.max(finished.isEmpty() ? 0 : finished.last(), locks.isEmpty() ? 0 : locks.lastKey()));
    }

    public boolean hasRoomForNumber() {
        return finished.size() + locks.size() < RamBudget.NUMBERS;
    }

    public @Nullable Lock lock(long number) {
        return locks.get(number);
    }

    /** Lowest number first. */
    public Collection<Lock> locks() {
        return locks.values();
    }

    public DeviceBag bag() {
        return deviceOutputs.bag;
    }

    public Holds holds() {
        return deviceOutputs.holds;
    }

    public @Nullable StoredTuple output(int point) {
        return deviceOutputs.output(point);
    }

    public @Nullable StoredTuple outputAtBoot(int point) {
        return deviceOutputs.outputAtBoot(point);
    }

    public Backlog backlog() {
        return backlog;
    }

    public int heldAt(int point) {
        int count = 0;
        for (int index = 0; index < held.size(); index++) {
            count += held.get(index).point() == point ? 1 : 0;
        }
        return count;
    }

    /** Whether this sensor's newest sample says that it has no reading. */
    public boolean hasNoReadingAt(int point) {
        return unreadable.contains(point);
    }

    /** Whether a reading that is held back makes the lock untrue. */
    public boolean holdsWhatBreaks(Lock lock) {
        return held.stream()
                .anyMatch(kept -> lock.isBrokenBy(
                        kept.point(),
                        points.get(kept.point()).role(),
                        kept.tuple().value()));
    }

    /**
     * A checkpoint of this memory is being written, or no longer is. It is written from the records as they stood, so the
     * room of those that end meanwhile comes free only afterwards.
     */
    public void setCheckpointing(boolean checkpointing) {
        checkpointedBytes = checkpointing ? liveBytes() : 0;
        retainedBytes = 0;
    }

    public boolean isRetaining() {
        return retainedBytes > 0;
    }

    /** For each board's worth of points, so that the limits in {@link RamBudget} hold for large wired equipment too. */
    public int poolBytes() {
        return (liveBytes() + retainedBytes) / boards();
    }

    private int boards() {
        return DevicePool.boards(points.size());
    }

    private int liveBytes() {
        int bytes = deviceOutputs.bag.bytes() + deviceOutputs.holds.bytes() + began.size() * RamBudget.BEGAN_BYTES;
        for (Lock lock : locks.values()) {
            bytes += Lock.bytesFor(lock.ops())
                    + (lock.basis() instanceof Lock.Ready ? RamBudget.FOR_READY_VALUE_BYTES : 0);
        }
        for (Change.Kept kept : held) {
            bytes += kept.tuple().bytes();
        }
        return bytes;
    }

    /** The newest word on it in the samples. */
    public BoardCondition fitness() {
        return fitness;
    }

    /** A sensor's newest numbered reading, whether published or held back. */
    public @Nullable Value newestAt(int point) {
        Value newest = deviceOutputs.bag.of(point).isEmpty()
                ? null
                : deviceOutputs.bag.of(point).get(0).value();
        for (Change.Kept kept : held) {
            newest = kept.point() == point ? kept.tuple().value() : newest;
        }
        return newest;
    }

    /** The newest sample's time. A boot counts on from it, so this powered time never runs ahead of real time. */
    public long clockMs() {
        return backlog.newestAtMs();
    }

    public long spentMs() {
        return spentMs;
    }

    public LinkMemory link() {
        return link;
    }

    private void set(Change change) {
        if (change instanceof Change.OfLink ofLink) {
            link.apply(ofLink);
        } else if (change instanceof Change.Holding hold) {
            deviceOutputs.holds.add(hold);
        } else if (change instanceof Change.Began part) {
            began.put(part.number(), part);
        } else if (change instanceof Change.Aged aged) {
            deviceOutputs.holds.age(aged);
        } else if (change instanceof Change.Installed stamp) {
            installed = stamp;
        } else if (change instanceof Change.Unreadable sensor) {
            unreadable.add(sensor.point());

        } else if (change instanceof Change.Spent spent) {
            spentMs = spent.ms();
        } else if (change instanceof Change.Kept kept) {
            if (kept.held()) {
                held.add(kept);
            } else {
                deviceOutputs.bag.add(kept.point(), kept.tuple());
            }
        } else if (change instanceof Change.Counted counted) {
            backlog = new Backlog(counted.logged(), counted.loggedAtMs(), boards());
            fitness = counted.fitness();
        } else {
            backlog.add(((Change.Unlogged) change).sample());
        }
    }

    private void join(Change.Joined joined, List<OutsideEffect> effects) {
        locks.keySet().forEach(number -> effects.add(new OutsideEffect.Unlocked(number)));
        locks.clear();
        finished.clear();
        began.clear();
        held.clear();
        unreadable.clear();
        deviceOutputs =
                joined.incarnation() == 0 ? deviceOutputs.timedOnly() : new DeviceOutputs(points, joined.tuples());
        backlog = new Backlog(0, 0, boards());
        address = joined.address();
        incarnation = joined.incarnation();
        floor = joined.floor();
        fitness = BoardCondition.OK;
        link.joined();
        if (!isBlank()) {
            effects.add(new OutsideEffect.Restore(floor, joined.tuples()));
        }
    }

    private void sample(Change.Sampled sampled, List<OutsideEffect> effects) {
        backlog.add(sampled);
        for (BoardCondition told : BoardCondition.values()) {
            fitness = told.sample() == sampled.kind() ? told : fitness;
        }
        Value value = sampled.value();
        if (sampled.kind() == Uplink.Sample.Kind.NO_READING) {
            unreadable.add(sampled.point());
            publishUnblocked(effects);
        } else if (value != null && points.get(sampled.point()).role() != DevicePoint.Role.ACTUATOR) {
            unreadable.remove(sampled.point());
            long atMs = points.get(sampled.point()).role() == DevicePoint.Role.EVENT ? sampled.atMs() : 0;
            StoredTuple tuple = new StoredTuple(DeviceTupleIds.sampled(incarnation, backlog.newest()), value, atMs);
            makeRoomToHold(sampled.point());
            held.add(new Change.Kept(sampled.point(), tuple, true));
            publishUnblocked(effects);
        }
    }

    /**
     * A sensor must go on reporting however long it is locked. Its held readings enter the bag one after another when the lock ends, so with
     * no room for more the newest gives way. That has been numbered, and is reported all the same.
     */
    private void makeRoomToHold(int point) {
        if (points.get(point).role() == DevicePoint.Role.SENSOR && heldAt(point) >= RamBudget.TUPLES_A_POINT - 1) {
            held.remove(held.stream()
                    .filter(kept -> kept.point() == point)
                    .reduce((older, newer) -> newer)
                    .orElseThrow());
        }
    }

    /** A part that pins begins to do so only now, so the readings that the ready lock has held back come first. */
    private void narrow(List<Op> part, List<OutsideEffect> effects) {
        for (Lock lock : List.copyOf(locks.values())) {
            if (lock.basis() instanceof Lock.Ready) {
                List<Op> unpinned = part.stream()
                        .map(op -> op instanceof Op.Rd rd ? new Op.Rd(rd.point(), rd.condition()) : op)
                        .toList();
                locks.put(lock.number(), lock.narrowedTo(unpinned));
                publishUnblocked(effects);
                locks.put(lock.number(), lock.narrowedTo(part));
            }
        }
    }

    private void perform(long number, List<OutsideEffect> effects) {
        Lock lock = locks.get(number);
        if (lock == null) {
            throw new IllegalStateException("part " + number + " is applied without its lock");
        }
        Change.Began timed = began.get(number);
        deviceOutputs.perform(
                lock,
                timed != null && timed.shared() ? OptionalLong.of(timed.afterMs()) : OptionalLong.empty(),
                effects);
    }

    private void finish(long number, List<OutsideEffect> effects) {
        finished.add(number);
        unlock(number, effects);
    }

    private void unlock(long number, List<OutsideEffect> effects) {
        if (locks.remove(number) != null) {
            effects.add(new OutsideEffect.Unlocked(number));
            publishUnblocked(effects);
        }
    }

    private void publishUnblocked(List<OutsideEffect> effects) {
        boolean[] blocked = new boolean[points.size()];
        for (var samples = held.iterator(); samples.hasNext(); ) {
            Change.Kept sample = samples.next();
            int point = sample.point();
            DevicePoint.Role role = points.get(point).role();
            blocked[point] |= locks().stream()
                    .anyMatch(lock -> lock.holdsBack(point, role, sample.tuple().value()));
            if (!blocked[point]) {
                samples.remove();
                deviceOutputs.bag.add(point, sample.tuple());
                effects.add(new OutsideEffect.Publish(point, sample.tuple()));
            }
        }
        for (int point : unreadable) {
            if (locks().stream().noneMatch(lock -> lock.reads(point))) {
                deviceOutputs.bag.of(point).forEach(reading -> effects.add(new OutsideEffect.Expire(point, reading)));
                deviceOutputs.bag.of(point).clear();
            }
        }
    }
}
