package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.List;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/** The left-out commands that a device was still owed at a snapshot. If one is a release, the snapshot may have carried them out. */
final class OwedAtAJoin {
    private final List<RecordedOp> owed = new ArrayList<>();

    OwedAtAJoin(History history, DeviceLine restore) {
        for (Commit commit : history.commits()) {
            for (RecordedOp op : commit.attempt().ops()) {
                if (commit.decidedUs() <= restore.atUs()
                        && op.bag().equals(restore.device())
                        && (op.stage() == 0 || op.isOwed())) {
                    owed.removeIf(earlier -> ReplayedPlant.shareAPlace(op, earlier));
                    if (op.isOwed()) {
                        owed.add(op);
                    }
                }
            }
        }
    }

    boolean releases(RecordedOp hold) {
        return owed.stream()
                .anyMatch(op -> op.verb() == RecordedOp.Verb.RELEASE && ReplayedPlant.shareAPlace(op, hold));
    }

    /** The value of an owed put in place of this base value, if the snapshot has that. */
    Tuple base(Tuple logged, List<Tuple> snapshot) {
        return owed.stream().noneMatch(op -> op.verb() == RecordedOp.Verb.RELEASE)
                ? logged
                : snapshot.stream()
                        .filter(tuple -> DeviceHistory.point(tuple).equals(DeviceHistory.point(logged)))
                        .filter(tuple -> owed.stream()
                                .anyMatch(op -> op.verb() == RecordedOp.Verb.PUT && tuple.equals(op.tuple())))
                        .findAny()
                        .orElse(logged);
    }
}
