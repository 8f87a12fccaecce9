package org.rouse.verification.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Tuple;

/** What one commit asks of one device, set against what the device did about it. */
public final class CommittedPart {
    private final Commit commit;
    private final DeviceHistory device;
    private final List<RecordedOp> ops = new ArrayList<>(1);
    private final List<DeviceLine> changes = new ArrayList<>(0);
    private List<RecordedOp> missing = List.of();
    private List<DeviceLine> surplus = List.of();
    private @Nullable LockSpan lock;
    private @Nullable DeviceLine restore;

    CommittedPart(Commit commit, DeviceHistory device) {
        this.commit = commit;
        this.device = device;
    }

    public Commit commit() {
        return commit;
    }

    public DeviceHistory device() {
        return device;
    }

    public List<RecordedOp> ops() {
        return ops;
    }

    public long number() {
        return ops.get(0).number();
    }

    public boolean writes() {
        return ops.stream().anyMatch(RecordedOp::writes);
    }

    /** Its {@code act}, {@code add} and {@code take} lines. */
    public List<DeviceLine> changes() {
        return changes;
    }

    /** The changes that no op asked for, or asked for only once. */
    public List<DeviceLine> surplus() {
        return surplus;
    }

    /** The last lock under its number that began before the decision. */
    public @Nullable LockSpan lock() {
        return lock;
    }

    /** The snapshot that settled it, if the device was wiped before it had applied everything. */
    public @Nullable DeviceLine restore() {
        return restore;
    }

    /** Whether its device was wiped before a command that no snapshot repeats. It is over then, but was not carried out. */
    public boolean lost() {
        return restore != null && missing.stream().anyMatch(this::isFleeting);
    }

    /** Whether a timed hold of it came after its end. */
    public boolean cameTooLate() {
        return changes.stream().anyMatch(change -> change.event() == DeviceLine.Event.DROP);
    }

    /** Or {@link #lost}, or {@link #cameTooLate}. */
    public boolean applied() {
        return missing.isEmpty() || restore != null;
    }

    /** When the last of it was applied. It means something only if it was. */
    public long appliedUs() {
        if (restore != null) {
            return restore.atUs();
        }
        return changes.isEmpty()
                ? commit.decidedUs()
                : changes.get(changes.size() - 1).atUs();
    }

    public boolean commands() {
        return ops.stream().anyMatch(op -> changeFor(op) == DeviceLine.Event.ACT || op.claim() != null);
    }

    void locked(LockSpan candidate, long slackUs) {
        if (isUnderItsNumber(candidate.taken()) && candidate.taken().atUs() <= commit.decidedUs() + slackUs) {
            lock = candidate;
        }
    }

    /** Pairs ops with changes, once all the device's lines are in. */
    void reconcile() {
        List<RecordedOp> open = new ArrayList<>(ops);
        List<DeviceLine> unasked = new ArrayList<>(0);
        DeviceLine previous = null;
        for (DeviceLine change : changes) {
            boolean followsAClaim = followsAClaim(change, previous, open);
            previous = change;
            if (followsAClaim) {
                continue;
            }
            int at = 0;
            while (at < open.size() && !carriesOut(change, open.get(at))) {
                at++;
            }
            if (at < open.size()) {
                open.remove(at);
            } else {
                unasked.add(change);
            }
        }
        open.removeIf(op -> !op.writes() || leavesNoTrace(op));
        missing = List.copyOf(open);
        surplus = List.copyOf(unasked);
        if (!missing.isEmpty()) {
            restore = device.restores().stream()
                    .filter(line -> line.number() > number())
                    .findFirst()
                    .orElse(null);
        }
    }

    /** Such an {@code act} carries out no op of its own. The check of the priority array judges it. */
    private static boolean followsAClaim(DeviceLine change, @Nullable DeviceLine previous, List<RecordedOp> open) {
        return change.event() == DeviceLine.Event.ACT
                && previous != null
                && (previous.event() == DeviceLine.Event.HOLD
                        || previous.event() == DeviceLine.Event.DROP
                        || previous.event() == DeviceLine.Event.RELEASE)
                && DeviceHistory.point(previous.tuple()).equals(DeviceHistory.point(change.tuple()))
                && open.stream().noneMatch(op -> op.verb() == RecordedOp.Verb.PUT && op.id() == change.id());
    }

    private boolean isFleeting(RecordedOp op) {
        Tuple rest = device.restOf(op.tuple());
        if (op.verb() == RecordedOp.Verb.HOLD) {
            return rest != null || HoldTerms.isBrief(requireNonNull(op.claim()).lastsUs() / 1000);
        }
        return op.verb() == RecordedOp.Verb.PUT && rest != null && !rest.equals(op.tuple());
    }

    private boolean isUnderItsNumber(DeviceLine line) {
        return line.number() == number() || line.number() == 0 || number() == 0;
    }

    // A slot's equal tuples are interchangeable, and the radio names them by value.
    private boolean carriesOut(DeviceLine change, RecordedOp op) {
        boolean masked = change.event() == DeviceLine.Event.BASE && device.wasClaimed(change.tuple());
        DeviceLine.Event event = change.event() == DeviceLine.Event.DROP ? DeviceLine.Event.HOLD : change.event();
        return (masked ? DeviceLine.Event.ACT : event) == changeFor(op)
                && isUnderItsNumber(change)
                && Objects.equals(change.tuple(), op.tuple())
                && (change.id() == op.id() || device.role(op.tuple()) != Point.Role.EVENT);
    }

    private DeviceLine.@Nullable Event changeFor(RecordedOp op) {
        return switch (op.verb()) {
            case GET -> DeviceLine.Event.TAKE;
            case PUT -> device.role(op.tuple()) == Point.Role.ACTUATOR ? DeviceLine.Event.ACT : DeviceLine.Event.ADD;
            case HOLD -> DeviceLine.Event.HOLD;
            case RELEASE -> DeviceLine.Event.RELEASE;
            case RD, NONE -> null;
        };
    }

    /** A command that a later line replaces, or a tuple that is put and taken again. */
    private boolean leavesNoTrace(RecordedOp op) {
        if (changeFor(op) == DeviceLine.Event.ACT) {
            return ops.subList(ops.indexOf(op) + 1, ops.size()).stream()
                    .anyMatch(later -> later.verb() == RecordedOp.Verb.PUT
                            && DeviceHistory.point(later.tuple()).equals(DeviceHistory.point(op.tuple())));
        }
        return changes.stream().noneMatch(change -> change.id() == op.id())
                && ops.stream().anyMatch(other -> other.writes() && other.verb() != op.verb() && other.id() == op.id());
    }
}
