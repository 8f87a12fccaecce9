package org.rouse.shard.participant;

import org.rouse.shard.battery.Spender;
import org.rouse.shard.leading.Tenure;

/** What the end of a branch means for each of its devices: an outcome to tell, and a cost to the battery's ration. */
final class PartEndings {
    /** A part that has gone unanswered for so long has met an outage, and most likely never reached its device. */
    private static final long UNANSWERED_US = 1_000_000;

    private final Tenure tenure;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final Reach reach;
    private final SharedVotes sharing;
    private final Troubles troubles;

    PartEndings(
            Tenure tenure, BagClaims claims, DeviceOrders orders, Reach reach, SharedVotes sharing, Troubles troubles) {
        this.troubles = troubles;
        this.tenure = tenure;
        this.claims = claims;
        this.orders = orders;
        this.reach = reach;
        this.sharing = sharing;
    }

    /** Comes before the branch's parts {@link #end}. */
    void charge(Branch branch, boolean commit) {
        troubles.ending(branch, commit, counts -> {
            double most = 0;
            for (BagClaim claim : branch.claims.values()) {
                NumberedPart part = claim.part;
                if (part != null && part.wasAsked()) {
                    most = Math.max(most, charge(claim, part, commit, counts));
                }
            }
            return most;
        });
    }

    void end(BagClaim claim, boolean commit) {
        NumberedPart part = claim.part;
        if (part == null) {
            return;
        }
        if (commit && claim.writes) {
            claims.remove(part);
            if (claim.branch.prepared) {
                orders.commitAsHomeHas(part.device, part.number, DeviceOrders.effort(claim.branch));
            } else {
                orders.commit(part.device, part.number, DeviceOrders.effort(claim.branch));
            }
        } else {
            sharing.leave(claim, !commit);
        }
    }

    /** A reader that has joined another's vote has cost the sensor nothing, and an outage is not the rule's waste. */
    private double charge(BagClaim claim, NumberedPart part, boolean commit, boolean counts) {
        if (!part.hasAnswered()) {
            reach.unanswered(part);
        }
        Spender spender = claim.branch.spender();
        if (commit) {
            tenure.rations().committed(part.device, spender, claim.branch.txn, claim.paid);
        } else if (claim.paid && (part.hasAnswered() || tenure.steadyUs() - part.firstAskedUs < UNANSWERED_US)) {
            // The release leaves only once the log has caught up.
            long tookUs = tenure.steadyUs()
                    - part.firstAskedUs
                    + tenure.log().commitUs().orElse(0);
            return tenure.rations()
                    .failed(
                            part.device,
                            spender,
                            claim.branch.txn,
                            tookUs,
                            part.listening(claim.branch),
                            claim.earlierPartsUc,
                            counts);
        }
        return 0;
    }
}
