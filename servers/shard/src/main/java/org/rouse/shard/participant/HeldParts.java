package org.rouse.shard.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.ProofWaits;

/**
 * Keeps the devices of later stages locked after the commit, so that their follow-ups need no call and no vote.
 *
 * <pre>
 * voted --its commit is decided--> held --its stage's follow-up binds it--> adopted, and from then on that follow-up's part like any other
 * held --time is up, another transaction asks the device, or its vote is void--> released, and the follow-up asks afresh
 * </pre>
 *
 * <p>A held part is as undecided as it was before the commit. It moves nothing until the log has its follow-up, which is begun and judged as
 * if nothing were held. So it is in no fact, may be released at any moment, and keeps nobody waiting. A new leader's floor ends it.
 */
final class HeldParts {
    private static final int CLUSTER_VERSION = 6;

    /** A stage above that takes longer has met a fault, and a device pays for each moment that it is locked. */
    private static final long HELD_US = 3_000_000;

    /** No round keeps a device longer. */
    private static final long LONGEST_LOCK_US = Limits.DEADLINE.toNanos() / 1000;

    private final LeaderContext context;
    private final BagClaims claims;
    private final SharedVotes sharing;

    /** @param isAwaited whether a later stage or a client waits for its acknowledgement */
    record HeldFor(Stage stage, boolean isAwaited) {}

    HeldParts(LeaderContext context, BagClaims claims, SharedVotes sharing) {
        this.context = context;
        this.claims = claims;
        this.sharing = sharing;
    }

    /** For a branch that has just committed. A wait for a sensor takes far too long. */
    boolean mayHoldFor(Branch branch) {
        return branch.request.getStaged()
                && context.clusterVersion() >= CLUSTER_VERSION
                && ProofWaits.awaited(context.state(), branch.txn).isEmpty();
    }

    /** Takes the part from such a branch's claim, if all that the device has locked is one later stage. */
    boolean hold(BagClaim claim, NumberedPart part) {
        Branch branch = claim.branch;
        int stage = claim.defers ? onlyStageOf(claim.effects) : 0;
        if (stage == 0 || part.waived || !mayStayFor(part, HELD_US)) {
            return false;
        }
        part.heldFor = new HeldFor(
                Stage.newBuilder().setTxn(branch.txn).setNumber(stage).build(),
                stage < branch.request.getLastStage() || branch.kind == WorkKind.REQUEST);
        part.open = true;
        part.served.remove(claim);
        claim.part = null;
        context.trace().released(claim.bag, part.number);
        context.agenda().after(HELD_US, () -> sharing.close(part));
        return true;
    }

    /**
     * Settles what a branch that is about to ask its devices means for held parts. It releases those in its way, since a device applies
     * its parts in order.
     *
     * @return why the branch must bind again, or null
     */
    @Nullable
    Progress beforeAsking(Branch branch) {
        for (BagClaim claim : branch.claims.values()) {
            NumberedPart own = claim.sealed ? null : claim.part;
            if (own != null && own.heldFor != null) {
                if (!mayStayFor(own, branch.request.getLeftUs()) || !locksJust(own, claim)) {
                    return branch.lost(claim.bag, "the device has to vote again");
                }
                context.trace().called(branch.txn, claim.bag, own.number);
                context.trace().voted(claim.bag, own.number, false);
            } else if (own != null && claims.parts(claim.bag).size() > 1) {
                claims.parts(claim.bag).stream()
                        .filter(part -> part.heldFor != null)
                        .toList()
                        .forEach(sharing::close);
            }
        }
        return null;
    }

    private boolean mayStayFor(NumberedPart part, long us) {
        return context.steadyUs() + us - part.firstAskedUs <= LONGEST_LOCK_US;
    }

    /** The judge may have added to the stage, as when a {@code safety} put has to end holds. */
    private static boolean locksJust(NumberedPart part, BagClaim claim) {
        return ops(part, part.effects, part.urgency).equals(ops(part, claim.toVoteOn(), claim.branch.urgency));
    }

    private static List<DeviceOp> ops(NumberedPart part, List<Effect> effects, Urgency urgency) {
        return effects.stream()
                .map(effect -> DeviceLines.op(part.device, effect, urgency))
                .toList();
    }

    /** Zero unless they all belong to the same later stage. */
    private static int onlyStageOf(List<Effect> effects) {
        int stage = effects.get(0) instanceof Effect.Later first ? first.stage() : 0;
        return effects.stream().allMatch(effect -> effect instanceof Effect.Later later && later.stage() == stage)
                ? stage
                : 0;
    }
}
