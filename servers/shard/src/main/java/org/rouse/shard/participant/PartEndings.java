package org.rouse.shard.participant;

import org.rouse.messages.proto.Effort;
import org.rouse.shard.battery.Spender;
import org.rouse.shard.leading.Invariants;
import org.rouse.shard.leading.LeaderContext;

/** What the end of a branch means for each of its devices: an outcome to tell, and a cost to the battery's ration. */
final class PartEndings {
    /** A part that has gone unanswered for so long has met an outage, and most likely never reached its device. */
    private static final long UNANSWERED_US = 1_000_000;

    private final LeaderContext context;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final Reachability reach;
    private final SharedVotes sharing;
    private final HeldParts heldParts;
    private final FailureProber failureProber;

    PartEndings(
            LeaderContext context,
            BagClaims claims,
            DeviceOrders orders,
            Reachability reach,
            SharedVotes sharing,
            HeldParts heldParts,
            FailureProber failureProber) {
        this.failureProber = failureProber;
        this.context = context;
        this.claims = claims;
        this.orders = orders;
        this.reach = reach;
        this.sharing = sharing;
        this.heldParts = heldParts;
    }

    /** Charges the branch's round to its devices' rations. It must come before the branch's parts {@link #end}. */
    void charge(Branch branch, boolean commit) {
        failureProber.ending(branch, commit);
        for (BagClaim claim : branch.claims.values()) {
            if (claim.part != null && claim.wasAsked()) {
                charge(claim, claim.part, commit);
            }
        }
    }

    boolean mayHoldFor(Branch committed) {
        return heldParts.mayHoldFor(committed);
    }

    /** With {@code mayHold}, a device of a later stage stays locked. */
    void end(BagClaim claim, boolean commit, boolean mayHold) {
        NumberedPart part = claim.part;
        if (part == null) {
            return;
        }
        if (commit && claim.writes) {
            Invariants.check(part.served.size() == 1, "a part that writes serves one transaction");
            claims.remove(part);
            Effort effort = part.heldFor == null
                    ? DeviceOrders.effort(claim.branch)
                    : DeviceOrders.effort(claim.branch, part.heldFor);
            // A next leader must know what was withheld, and which exempt commands have been given.
            if (claim.branch.state.isPrepared() && !claim.branch.exposed && claim.branch.exemptions.isEmpty()) {
                orders.commitAsHomeHas(part.device, part.number, effort);
            } else {
                orders.commit(part.device, part.number, effort);
            }
        } else if (!(commit && mayHold && heldParts.hold(claim, part))) {
            sharing.leave(claim, !commit);
        }
    }

    /** A reader that has joined another's vote has cost the sensor nothing, and an outage is not the rule's waste. */
    private void charge(BagClaim claim, NumberedPart part, boolean commit) {
        if (!part.hasAnswered()) {
            reach.unanswered(part);
        }
        Spender spender = claim.branch.spender();
        if (commit) {
            context.batteryAdmission().committed(part.device, spender, claim.branch.txn, claim.paid);
        } else if (claim.paid && (part.hasAnswered() || context.steadyUs() - part.firstAskedUs < UNANSWERED_US)) {
            // The release leaves only once the log has caught up.
            long tookUs = context.steadyUs()
                    - part.firstAskedUs
                    + context.log().commitUs().orElse(0);
            context.batteryAdmission()
                    .failed(
                            part.device,
                            spender,
                            claim.branch.txn,
                            tookUs,
                            part.awakeTime(claim.branch),
                            claim.earlierPartsUc);
        }
    }
}
