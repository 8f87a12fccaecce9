package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.shard.leading.Invariants;
import org.rouse.shard.participant.Bindings;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.WatchedWrite;
import org.rouse.shard.state.SpreadCommits;

/** The last step of a round: it puts the branches' ops together into the one fact that commits them all. */
final class RoundDecision {
    private final Home home;
    private final HomeTransaction transaction;
    private final Script script;
    private final RoundValues values;

    RoundDecision(Home home, HomeTransaction transaction, Script script, RoundValues values) {
        this.home = home;
        this.transaction = transaction;
        this.script = script;
        this.values = values;
    }

    /** Commits the transaction, stops the round, or asks the home's own branch again. */
    void take(BranchHandles branches, RoundRequests requests) {
        List<Op> ops = new ArrayList<>();
        List<List<WatchedWrite>> watched = new ArrayList<>();
        for (BranchHandle branch : branches.all()) {
            if (branch.mayHaveAnExpiredEvent()) {
                fail(branch.progress.getExpiringBag(), "the event expired before the decision");
                return;
            } else if (branch.isHome()) {
                List<Op> own = home.participant.readyOps(transaction.id);
                if (own == null) {
                    // The branch has just stopped, has yet to wait for those before it, or has a reader that has had to
                    // ask afresh.
                    requests.ask(branch, -1, branch.request.getGoal());
                    return;
                }
                ops.addAll(own);
                watched.add(SpreadCommits.watchedWrites(home.context.plan(), own));
            } else {
                Invariants.check(
                        !branch.holds || branch.isPrepared(),
                        "every other shard's branch is prepared before the decision");
                ops.addAll(branch.progress.getOpsList());
                watched.add(branch.progress.getWatchedWritesList());
            }
        }
        if (!script.far().puts().isEmpty() && !addFarPuts(ops)) {
            return;
        }
        Decided.Builder owed =
                home.deliveries.owedBy(transaction.id, transaction.work.owner(), branches.all(), watched).toBuilder();
        if (home.context.clusterVersion() >= 6) {
            branches.eventsLastUntilUs().ifPresent(owed::setEventsLastUntilUs);
        }
        transaction.commit(
                ProofWatch.among(transaction.work.program().proofs, script.inLineOrder(ops)),
                branches.voteAgeMs(),
                owed.build(),
                script.sent().isEmpty() ? Map.of() : Bindings.read(values.bound()));
    }

    /** Adds the puts at other sites. Returns false if the transaction has had to abort instead. */
    private boolean addFarPuts(List<Op> ops) {
        for (Line.Put put : script.far().puts()) {
            String building = Names.building(put.bag());
            if (transaction.work.urgency() != Urgency.SAFETY && home.parcels.isBackedUp(building)) {
                fail(
                        put.bag(),
                        "the bags of " + building + " are full; take tuples out, or give its coordinators more heap");
                return false;
            }
        }
        String why = "too much of " + home.context.building()
                + "'s is waiting to reach other sites; mend the line, or give the coordinators more heap";
        try {
            if (home.parcels.hasRoomFor(transaction.work.urgency())) {
                ops.addAll(script.far().ops(Bindings.read(values.bound())));
                return true;
            }
        } catch (ArithmeticException | IllegalArgumentException fault) {
            why = String.valueOf(fault.getMessage());
        }
        fail(script.far().puts().get(0).bag(), why);
        return false;
    }

    private void fail(String bag, String why) {
        transaction.stopped(script, RoundStops.failed(bag, why), -1, List.of());
    }
}
