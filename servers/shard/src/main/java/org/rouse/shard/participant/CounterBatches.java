package org.rouse.shard.participant;

import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Advance;

/**
 * Groups the users of a counter by their homes. A branch of another shard holds it for two commits and a trip each way, and
 * so do any number of that home's branches that follow it directly: a convoy. Taken strictly by rank, each would have a
 * convoy to itself, and on a slow network the counter would fall behind for good. This shard's own branches form convoys too, if
 * they go on to a counter abroad.
 *
 * <p>This orders only branches of one priority that bind their last lines. One may go before an older one in two cases, and
 * neither can keep that waiting long: it is this shard's own and is decided at once, or it joins a convoy that has just begun.
 */
final class CounterBatches {
    /** A convoy that keeps others waiting takes in newcomers for half the time of a slow commit, and at most this. */
    private static final long LONGEST_OPEN_US = 250_000;

    private static final int FURTHEST_IN_QUEUE = 64;

    private final LeaderContext context;
    private final BagClaims claims;

    CounterBatches(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    /**
     * Whether the branch queues behind this claim instead of chaining on it. It could not be decided before the holder has
     * ended anyway, and chaining would cut the convoy short.
     */
    boolean waitsFor(Branch branch, BagClaim held) {
        return branch.wantsVotes() && isInConvoy(held) && !sharesHome(branch, held.branch);
    }

    boolean mayPass(Branch branch, Branch first, String bag) {
        if (!branch.wantsVotes() || !first.wantsVotes() || branch.urgency != first.urgency) {
            return false;
        }
        List<BagClaim> held = claims.on(bag);
        if (isOwn(branch) && !branch.request.getGoesOn()) {
            return !isOwn(first)
                    && held.stream().allMatch(claim -> isOwn(claim.branch) && claim.branch.place.boundLate);
        }
        if (isOwn(branch) && first.place.hasDisplaced) {
            // It would have to give way at once, and comes back with no trip in between, so it would pass again without
            // end.
            return false;
        }
        long openUs = Math.min(context.leaderLag().worstUs() / 2, LONGEST_OPEN_US);
        return !held.isEmpty()
                && !sharesHome(branch, first)
                && held.stream().allMatch(claim -> isInConvoy(claim) && sharesHome(branch, claim.branch))
                && branch.place.admittedUs <= held.get(held.size() - 1).branch.place.convoySinceUs + openUs;
    }

    boolean wouldLead(Branch branch) {
        return branch.wantsVotes() && !isOwn(branch);
    }

    /** The oldest in the queue that may go before its first. */
    @Nullable
    Branch passer(SortedSet<Branch> queue, String bag) {
        Branch first = queue.first();
        return queue.stream()
                .limit(FURTHEST_IN_QUEUE)
                .filter(queued -> mayPass(queued, first, bag))
                .findFirst()
                .orElse(null);
    }

    /** A convoy's time runs only while it keeps somebody waiting. */
    void bound(Branch branch, boolean passed) {
        branch.place.boundLate = branch.wantsVotes() && !branch.onlyRechecks;
        branch.place.convoySinceUs = context.steadyUs();
        if (passed) {
            branch.predecessors.forEach(earlier ->
                    branch.place.convoySinceUs = Math.min(branch.place.convoySinceUs, earlier.place.convoySinceUs));
        }
    }

    private boolean isOwn(Branch branch) {
        return branch.txn.getHome().equals(context.building());
    }

    private static boolean isInConvoy(BagClaim claim) {
        return claim.device == null
                && (claim.branch.request.getGoal() == Advance.Goal.PREPARE || claim.branch.request.getGoesOn());
    }

    private static boolean sharesHome(Branch one, Branch other) {
        return one.txn.getHome().equals(other.txn.getHome());
    }
}
