package org.rouse.device.commit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.device.Reading;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.ChangeLog;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.RamBudget;
import org.rouse.tuples.Condition;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.LoneCommand;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Answer;

/**
 * The device's side of two-phase commit.
 *
 * <pre>
 * unseen --prepare, and it fits--> locked, "ok"      unseen --prepare, otherwise--> unseen, any other answer
 * locked --commit--> committed --no lower lock writes--> applied, acknowledged
 * unseen or locked --release, or a higher floor--> over;   over --commit--> acknowledged again
 * unseen --a new reading--> offered: locked as if prepared;   offered --prepare--> unseen, and judged afresh
 * unseen --a wake call--> ready: locked for any part that its cover covers
 * ready --a prepare or a commit that it covers--> locked;   ready --another prepare--> unseen, and judged afresh
 * </pre>
 *
 * It reads no clock, so no timer ends a lock. "Committed" is in RAM alone, since a commit is repeated until it is
 * acknowledged. A number has one part, so a ready lock that the gateway could take for a vote is never given up. The
 * caller must let nothing that it learns here leave the device before the changes made so far are in flash.
 */
public final class Voter {
    private final Memory memory;
    private final ChangeLog changes;
    private final Predicate<List<Op>> isFitFor;
    private final IntPredicate isBehindAt;
    private final PartValidator partValidator;

    /** The parts whose commits have come, and that are not applied yet. */
    private final TreeSet<Long> committed = new TreeSet<>();

    private final Map<Long, Start> starts = new HashMap<>(0);

    private final List<Notice> notices = new ArrayList<>(0);
    private Predicate<Op> namesAnExpiredEvent = op -> false;

    /** {@code isBehindAt} says whether a point's bag lags what was sensed. */
    public Voter(Memory memory, ChangeLog changes, Predicate<List<Op>> isFitFor, IntPredicate isBehindAt) {
        this.memory = memory;
        this.changes = changes;
        this.isFitFor = isFitFor;
        this.isBehindAt = isBehindAt;
        this.partValidator = new PartValidator(memory);
    }

    /** An event stays in the bag past its time while a lock vouches for it, and must not pass from that lock to another. */
    public void refuseExpiredEvents(Predicate<Op> namesOne) {
        namesAnExpiredEvent = namesOne;
    }

    /** {@code affordable} says whether the battery account would pay for a new lock. */
    public Verdict prepare(long number, int ask, List<Op> ops, boolean affordable) {
        if (memory.isOver(number)) {
            return new Verdict.Over();
        }
        Lock lock = memory.lock(number);
        if (lock != null && lock.basis() instanceof Lock.Asked asked) {
            return ask > asked.ask() ? new Verdict.Rechecked(memory.recheck(lock, ask)) : new Verdict.Repeated(lock);
        }
        if (lock != null
                && lock.basis() instanceof Lock.Ready ready
                && ready.cover().covers(ops)) {
            return narrow(lock, ask, ops);
        }
        if (lock != null) {
            changes.write(new Change.Retracted(number));
        }
        Answer answer = affordable ? judge(number, ops) : Answer.BUDGET;
        if (answer != Answer.OK) {
            return new Verdict.Declined(answer);
        }
        changes.write(new Change.Locked(number, ask, memory.backlog().newest(), ops));
        return new Verdict.Locked(lockOf(number));
    }

    /** Locks what a rule is likely to want of the reading that has just been numbered, before anyone asks. */
    public void offer(Reading reading) {
        long number = memory.nextNumber();
        long sample = memory.backlog().newest();
        long id = DeviceTupleIds.sampled(memory.incarnation(), sample);
        if (memory.bag().of(reading.point()).stream().noneMatch(tuple -> tuple.id() == id)) {
            return;
        }
        List<Op> ops = List.of(
                memory.points().get(reading.point()).role() == DevicePoint.Role.EVENT
                        ? new Op.GetEvent(reading.point(), sample)
                        : new Op.Rd(reading.point(), Condition.equalTo(reading.value())));
        if (judge(number, ops) == Answer.OK) {
            changes.write(new Change.Locked(number, 0, sample, ops));
            changes.write(new Change.Offered(number));
        }
    }

    /** Locks a point for any part like this one, if the device holds no other lock and could say ok. */
    public Optional<Lock> ready(List<Op> ops) {
        long number = memory.nextNumber();
        if (!memory.locks().isEmpty()
                || memory.poolBytes() >= RamBudget.POOL_FOR_EVENTS_BYTES
                || judge(number, ops) != Answer.OK) {
            return Optional.empty();
        }
        changes.write(new Change.Readied(number, memory.backlog().newest(), ops));
        return Optional.of(lockOf(number));
    }

    /**
     * False if the part was never locked here, which no honest shard commits.
     *
     * @param value what the part commands, in case its lock is only ready, or was taken for an older value
     * @param start null unless its stage has a timed hold and another output
     */
    public boolean commit(long number, @Nullable Value value, @Nullable Start start) {
        if (memory.isOver(number)) {
            notices.add(new Notice.Applied(number));
            return true;
        }
        Lock lock = memory.lock(number);
        if (lock == null || (lock.basis() instanceof Lock.Ready ready && !narrowToPut(ready.cover(), value))) {
            return false;
        }
        if (value != null && LoneCommand.differs(lockOf(number).ops(), value)) {
            if (!memory.points().get(lock.ops().get(0).point()).takes(value)) {
                return false;
            }
            changes.write(new Change.Revalued(number, value));
        }
        if (committed.add(number) && start != null) {
            starts.put(number, start);
        }
        applyInOrder();
        return true;
    }

    /** Whether the part is locked, has a timed hold, and has yet to be committed. */
    public boolean awaitsTimedCommit(long number) {
        Lock lock = memory.lock(number);
        return lock != null && !committed.contains(number) && isAnyHoldOver(lock, Long.MAX_VALUE);
    }

    public void release(long number) {
        if (!memory.isOver(number) && (memory.lock(number) != null || memory.hasRoomForNumber())) {
            changes.write(new Change.Released(number));
            applyInOrder();
        }
    }

    public void raiseFloor(long floor) {
        if (floor > memory.floor()) {
            changes.note(new Change.Floor(floor));
            applyInOrder();
        }
    }

    /** Withdraws the votes that this reading makes untrue. */
    public void sensed(Reading reading) {
        DevicePoint.Role role = memory.points().get(reading.point()).role();
        withdraw(lock -> lock.isBrokenBy(reading.point(), role, reading.value()));
    }

    /** Withdraws the votes that rest on a sensor which has broken. */
    public void sensedNothing(int point) {
        withdraw(lock -> lock.reads(point));
    }

    public void fitnessChanged() {
        withdraw(lock -> !isFitFor.test(lock.ops()));
    }

    /** The locks whose outcomes a committed part has to wait for. */
    public List<Lock> awaited() {
        if (committed.isEmpty()) {
            return List.of();
        }
        return memory.locks().stream()
                .filter(lock -> lock.number() < committed.last() && lock.writes() && !committed.contains(lock.number()))
                .toList();
    }

    /** Hands over the notices since the last call, oldest first. */
    public List<Notice> takeNotices() {
        if (notices.isEmpty()) {
            return List.of();
        }
        List<Notice> taken = List.copyOf(notices);
        notices.clear();
        return taken;
    }

    /**
     * A ready lock is on a sensor's very value, so a sample may have withdrawn it that leaves the part itself true. Such a
     * sample is published by the narrowing, and the part then stands as if it had been locked before the sample came.
     */
    private Verdict narrow(Lock ready, int ask, List<Op> ops) {
        changes.write(new Change.Narrowed(ops));
        int point = ops.get(0).point();
        boolean renews = ready.withdrawn()
                && isFitFor.test(ops)
                && !memory.holdsWhatBreaks(lockOf(ready.number()))
                && !memory.hasNoReadingAt(point)
                && !isBehindAt.test(point);
        if (renews) {
            changes.write(new Change.Renewed(ready.number()));
        }
        Lock lock = lockOf(ready.number());
        return renews || ask > 0 ? new Verdict.Rechecked(memory.recheck(lock, ask)) : new Verdict.Repeated(lock);
    }

    private boolean narrowToPut(Cover cover, @Nullable Value value) {
        List<Op> ops = value == null ? List.of() : List.of(new Op.Put(cover.point(), value));
        if (cover.covers(ops)) {
            changes.write(new Change.Narrowed(ops));
            return true;
        }
        return false;
    }

    private Answer judge(long number, List<Op> ops) {
        if (!isFitFor.test(ops)) {
            return Answer.REFUSED;
        }
        boolean expired = false;
        for (Op op : ops) {
            if (isBehindAt.test(op.point())) {
                return Answer.RETRY;
            }
            expired |= namesAnExpiredEvent.test(op);
        }
        return expired ? Answer.NOK : partValidator.check(number, ops);
    }

    private void withdraw(Predicate<Lock> isBroken) {
        for (Lock lock : List.copyOf(memory.locks())) {
            if (!lock.withdrawn() && isBroken.test(lock)) {
                changes.write(new Change.Withdrew(lock.number()));
                notices.add(new Notice.Withdrawn(lock.number()));
            }
        }
    }

    private void applyInOrder() {
        committed.removeIf(number -> memory.lock(number) == null);
        starts.keySet().retainAll(committed);
        if (committed.isEmpty()) {
            return;
        }
        for (Lock lock : List.copyOf(memory.locks())) {
            if (committed.contains(lock.number()) && partValidator.canApply(lock)) {
                committed.remove(lock.number());
                noteBeginning(lock);
                changes.write(new Change.Applied(lock.number()));
                notices.add(new Notice.Applied(lock.number()));
            } else if (lock.writes()) {
                return;
            }
        }
    }

    private void noteBeginning(Lock lock) {
        Start start = starts.remove(lock.number());
        if (start != null) {
            long afterMs = Math.max(0, start.ageMs().getAsLong());
            boolean dropped = start.shared() && isAnyHoldOver(lock, afterMs);
            changes.write(new Change.Began(lock.number(), afterMs, start.shared(), start.exact(), dropped));
        }
    }

    private static boolean isAnyHoldOver(Lock lock, long afterMs) {
        return lock.ops().stream().anyMatch(op -> op instanceof Op.Hold hold && hold.isOverAfter(afterMs));
    }

    private Lock lockOf(long number) {
        return requireNonNull(memory.lock(number));
    }
}
