package org.rouse.shard;

import java.util.ArrayDeque;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.DeviceTupleIds;

/**
 * Tells the host when clients can see a sample or an applied part. Only a leader does. A follower keeps the latest, since
 * its leader may die before telling of them, and tells of those if it takes over.
 */
final class VisibilityReports {
    private static final int MOST_UNTOLD = 1_024;

    private final ShardHost host;
    private final ArrayDeque<Runnable> untold = new ArrayDeque<>();

    VisibilityReports(ShardHost host) {
        this.host = host;
    }

    /** The fact is committed, and is about to be applied to this state. */
    void note(Fact fact, int version, ShardState state) {
        if (fact.hasSampled() && fact.getSampled().getSample().getPoint() >= 0) {
            String device = fact.getSampled().getDevice();
            long id = DeviceTupleIds.sampled(
                    state.device(device).incarnation(),
                    fact.getSampled().getSample().getNumber());
            untold.add(() -> host.shownSample(device, id));
            if (fact.getSampled().getSample().hasSkipped()) {
                host.skipped(device, id, fact.getSampled().getSample().getSkipped());
            }
        } else if (fact.hasApplied()) {
            String device = fact.getApplied().getDevice();
            PendingPart part =
                    state.device(device).pending().get(fact.getApplied().getNumber());
            if (part != null) {
                noteApplied(part.getTxn(), device);
            }
        } else if (fact.hasJoined() && version < 3) {
            String device = fact.getJoined().getDevice();
            state.device(device).pending().values().forEach(part -> noteApplied(part.getTxn(), device));
        }
    }

    void endEntry(boolean leads) {
        while (untold.size() > (leads ? 0 : MOST_UNTOLD)) {
            Runnable oldest = untold.remove();
            if (leads) {
                oldest.run();
            }
        }
    }

    private void noteApplied(TxnId txn, String device) {
        untold.add(() -> host.shownApplied(txn, device));
    }
}
