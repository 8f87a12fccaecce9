package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.SlowCommits;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.state.ProofWaits;
import org.rouse.shard.state.StagedParts;

/** Tells which of this shard's devices have yet to apply a commit. */
public final class PendingParts {
    public static final long GRACE_US = 10_000_000;

    private PendingParts() {}

    public static Settled of(LeaderContext context, TxnId txn) {
        Settled.Builder settled =
                context.state().unapplied().of(txn).toBuilder().setTxn(txn).setBuilding(context.building());
        for (String device : context.state().pending().getOrDefault(txn, Set.of())) {
            for (PendingPart part : context.state().device(device).pending().values()) {
                if (part.getTxn().equals(txn)) {
                    String named = part.getCommittedAs().isEmpty() ? device : part.getCommittedAs();
                    if (context.steadyUs() > dueUs(context, device, part)) {
                        settled.addOverdue(named);
                    } else {
                        settled.addPending(named);
                    }
                }
            }
        }
        if (context.state().staged().transactions().contains(txn)) {
            Set<String> told = new HashSet<>(settled.getPendingList());
            told.addAll(settled.getOverdueList());
            context.state().staged().of(txn).stream()
                    .filter(part -> !ProofWaits.onlyWatches(part))
                    .map(StagedParts::nameInCommit)
                    .filter(told::add)
                    .forEach(settled::addPending);
            settled.setStage(context.state().staged().firstUnfinished(txn));
        }
        return settled.build();
    }

    /** When the part becomes overdue, on the steady clock. One with no date may have waited for its commit for as long as is not logged. */
    public static long dueUs(LeaderContext context, String device, PendingPart part) {
        return (part.hasCommittedSteadyUs()
                        ? part.getCommittedSteadyUs()
                        : part.getSinceSteadyUs() + SlowCommits.SLOW_US)
                + requireNonNull(context.plan().devices().get(device)).getWakePeriodMs() * 1000L
                + GRACE_US;
    }
}
