package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.List;
import org.rouse.shard.leading.Invariants;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.proto.Resolved;

/** Commits and aborts branches, frees what they held, and carries each ending on to the branches that are chained to it. */
final class BranchEndings {
    private final LeaderContext context;
    private final BagClaims claims;
    private final Admission admission;
    private final ChainLimits chains;
    private final PointReservations reservations;
    private final BranchGuard guard;
    private final Searches searches;
    private final WideRounds wideRounds;
    private final PartEndings parts;
    private final Listener listener;

    interface Listener {
        void over(Branch branch);

        /** A branch before it has ended. */
        void mayGoOn(Branch successor);

        /** A branch falls with one whose effects it has seen. */
        void lost(Progress why);
    }

    BranchEndings(
            LeaderContext context,
            BagClaims claims,
            Admission admission,
            ChainLimits chains,
            PointReservations reservations,
            BranchGuard guard,
            Searches searches,
            WideRounds wideRounds,
            PartEndings parts,
            Listener listener) {
        this.context = context;
        this.claims = claims;
        this.admission = admission;
        this.chains = chains;
        this.reservations = reservations;
        this.guard = guard;
        this.searches = searches;
        this.wideRounds = wideRounds;
        this.parts = parts;
        this.listener = listener;
    }

    /** The home committed its predecessors first, though the word of that may have been lost. */
    void commit(Branch branch) {
        Invariants.check(
                branch.state.isPrepared()
                        || branch.claims.isEmpty()
                        || branch.txn.getHome().equals(context.building()),
                "another shard's branch that holds anything commits only once it is prepared");
        while (!branch.predecessors.isEmpty()) {
            Branch earlier = branch.predecessors.iterator().next();
            earlier.decidedUs = earlier.decidedUs != null ? earlier.decidedUs : branch.decidedUs;
            commit(earlier);
        }
        chains.committed(branch);

        List<String> withheld = guard.withhold(branch);
        resolve(branch, true, withheld);

        reservations.committed(branch);

        guard.committed(branch, withheld);
        for (Branch successor : List.copyOf(branch.successors)) {
            successor.predecessors.remove(branch);
            successor.restsOn.remove(branch);
            listener.mayGoOn(successor);
        }
    }

    void abort(Branch first) {
        chains.broken(first);
        ArrayDeque<Branch> doomed = new ArrayDeque<>(List.of(first));
        while (!doomed.isEmpty()) {
            Branch branch = doomed.remove();
            wideRounds.aborted(branch);
            resolve(branch, false, List.of());
            branch.predecessors.forEach(predecessor -> predecessor.successors.remove(branch));
            for (Branch successor : branch.successors) {
                successor.predecessors.remove(branch);
                if (!successor.restsOn.contains(branch)) {
                    if (successor.state.isPrepared()) {
                        // Until the log has this abort, the next leader would take the successor's commit for this
                        // one's too.
                        successor.awaitLog(context.log());
                    }
                    context.agenda().soon(() -> listener.mayGoOn(successor));
                } else if (successor.end == null) {
                    successor.end = successor.lost(successor.working().getBag(), "a transaction before it let go");
                    successor.gaveWayIn = successor.firstBagAmong(branch.claims.keySet());
                    successor.fellWithItsRule = successor.request.getCause() == branch.request.getCause();
                    listener.lost(successor.end);
                    doomed.add(successor);
                }
            }
        }
    }

    private void resolve(Branch branch, boolean commit, List<String> withheld) {
        listener.over(branch);
        admission.leave(branch);
        // A prepared branch may commit although a device has withdrawn its vote since.
        boolean votesStand = branch.end == null;
        branch.end = branch.end != null ? branch.end : branch.lost("", "it is over");
        if (branch.state.isPrepared()) {
            Resolved.Builder resolved = Resolved.newBuilder()
                    .setTxn(branch.txn)
                    .setCommit(commit)
                    .setSteadyUs(context.steadyUs())
                    .addAllTimings(branch.timings)
                    .addAllWithheld(withheld);
            if (branch.spread != null) {
                resolved.setSpread(branch.spread);
            }
            // A date from before an outage comes out too early, as do those of feeds. It then only orders the steps of
            // rules.
            if (branch.decidedUs != null && context.state().outages().missedSinceUs(branch.decidedUs) == 0) {

                resolved.setDecidedSteadyUs(branch.decidedUs);
            }
            long preparedUs =
                    requireNonNull(context.state().prepared(branch.txn)).getSteadyUs();
            long decidedUs = requireNonNullElse(branch.decidedUs, context.steadyUs());
            Fact.Builder fact = Fact.newBuilder().setResolved(resolved);
            if (branch.decidedUs == null && preparedUs != 0) {
                context.log().recordUndatedShare(preparedUs, fact);
            } else {
                context.log().recordAsOf(preparedUs == 0 ? decidedUs : Math.max(decidedUs, preparedUs), fact);
            }
        }
        parts.charge(branch, commit);
        boolean mayHold = commit && votesStand && parts.mayHoldFor(branch);
        for (BagClaim claim : branch.claims.values()) {
            claims.remove(claim);
            searches.resolved(claim, commit);
            admission.freed(claim.bag);
            if (claim.sealed && (claim.writes || branch.state.isPrepared())) {
                context.wakeups().signal(claim.bag);
            }
            parts.end(claim, commit && (!withheld.contains(claim.bag) || claim.leavesCommandsOut()), mayHold);
        }
    }
}
