package org.rouse.verification.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** The left-out commands that a device was still owed at a snapshot. If one ends a hold, the snapshot may have carried them all out. */
public final class OwedAtAJoin {
    private final List<Decided> owed = new ArrayList<>();
    private final List<Decided> everOwed = new ArrayList<>();

    /** An op, and the commit that has it. */
    public record Decided(RecordedOp op, Commit commit) {}

    public OwedAtAJoin(List<Commit> commits, String device, long atUs) {
        for (Commit commit : commits) {
            for (RecordedOp op : commit.attempt().ops()) {
                if (commit.decidedUs() <= atUs
                        && op.bag().equals(device)
                        && op.writes()
                        && (op.stage() == 0 || op.isOwed())) {
                    owed.removeIf(earlier -> shareAPlace(op, earlier.op));
                    if (op.isOwed()) {
                        owed.add(new Decided(op, commit));
                        everOwed.add(new Decided(op, commit));
                    }
                }
            }
        }
    }

    /** Whether another commit, decided by that time, has left out this hold's release or its owner's next hold. */
    public boolean replaces(Decided hold, long byUs) {
        return owed.stream()
                .anyMatch(later -> !later.commit.equals(hold.commit)
                        && later.commit.decidedUs() <= byUs
                        && shareAPlace(later.op, hold.op));
    }

    /** Whether such a commit has left out a put to the hold's output. */
    public boolean hasPutOver(RecordedOp hold, Predicate<Commit> such) {
        return everOwed.stream()
                .anyMatch(put -> put.op.verb() == RecordedOp.Verb.PUT
                        && DeviceHistory.point(put.op.tuple()).equals(DeviceHistory.point(hold.tuple()))
                        && such.test(put.commit));
    }

    /** The value of an owed put in place of this base value, if the snapshot has that. */
    public Tuple base(Tuple logged, List<Tuple> snapshot) {
        return snapshot.stream()
                .filter(tuple -> DeviceHistory.point(tuple).equals(DeviceHistory.point(logged)))
                .filter(tuple -> owed.stream()
                        .anyMatch(put -> put.op.verb() == RecordedOp.Verb.PUT && tuple.equals(put.op.tuple())))
                .findAny()
                .orElse(logged);
    }

    /** The owed holds that the snapshot has, with the ids that it gave them. A point's base value comes before its holds. */
    List<Decided> holdsGiven(DeviceHistory device, DeviceLine restore) {
        List<Decided> left = new ArrayList<>(owed);
        List<Decided> given = new ArrayList<>();
        Set<String> based = new HashSet<>();
        for (Entry entry : restore.held()) {
            if (device.claim(entry.id()) == null && !based.add(DeviceHistory.point(entry.tuple()))) {
                left.stream()
                        .filter(hold -> hold.op.verb() == RecordedOp.Verb.HOLD
                                && entry.tuple().equals(hold.op.tuple()))
                        .findFirst()
                        .ifPresent(hold -> {
                            left.remove(hold);
                            given.add(new Decided(withId(hold.op, entry.id()), hold.commit));
                        });
            }
        }
        return given;
    }

    private static RecordedOp withId(RecordedOp hold, long id) {
        return new RecordedOp(
                hold.verb(), hold.bag(), hold.tuple(), id, null, DeviceTupleIds.partNumber(id), hold.claim(), 0);
    }

    private static boolean shareAPlace(RecordedOp one, RecordedOp other) {
        return DeviceHistory.point(one.tuple()).equals(DeviceHistory.point(other.tuple()))
                && Objects.equals(holder(one), holder(other));
    }

    private static String holder(RecordedOp op) {
        return op.claim() == null
                ? ""
                : op.claim().priority() + " " + op.claim().owner();
    }
}
