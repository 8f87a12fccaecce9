package org.rouse.simulation.soak;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.record.RunRecord;

/** How many devices' parts of later stages committed on the votes that were kept for them, and how many were asked afresh. */
public record StageVotes(long kept, long afresh) {
    public static final StageVotes NONE = new StageVotes(0, 0);

    public static StageVotes of(RunRecord record) {
        Set<List<?>> promised = new HashSet<>();
        Set<List<?>> carriedOut = new HashSet<>();
        for (Attempt attempt : record.transactions()) {
            for (RecordedOp op : attempt.committed() ? attempt.ops() : List.<RecordedOp>of()) {
                if (op.number() > 0 && (op.stage() > 0 || attempt.follows() != null)) {
                    (op.stage() > 0 ? promised : carriedOut).add(List.of(op.bag(), op.number()));
                }
            }
        }
        long kept = carriedOut.stream().filter(promised::contains).count();
        return new StageVotes(kept, carriedOut.size() - kept);
    }

    StageVotes plus(StageVotes other) {
        return new StageVotes(kept + other.kept, afresh + other.afresh);
    }
}
