package org.rouse.shard.participant;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;

/**
 * Keeps a lesser transaction that a hold has kept waiting from undoing a {@code safety} command which has committed since it began. But
 * for the hold it would have come first, and the safety command would have had the last word.
 */
final class NewerSafetyCommands {
    private NewerSafetyCommands() {}

    /** When the transaction began, on this shard's clock. If nobody can tell, every safety command that stands counts as newer. */
    static long sinceUs(Advance request, LeaderContext context, ShardSender peers) {
        String home = request.getTxn().getHome();
        HeldUp held = request.getHeldUp();
        if (home.equals(context.building())) {
            return held.getSinceSteadyUs();
        }
        return held.getCrossedOutage()
                ? Long.MIN_VALUE
                : requireNonNullElse(peers.toOwnUs(home, held.getSinceSteadyUs()), Long.MIN_VALUE);
    }

    /** Why the branch cannot go on with these effects beside those that it has, or null. */
    static @Nullable Progress objection(Branch branch, List<Effect> step, LeaderContext context, BagClaims claims) {
        if (branch.heldUpSinceUs == Long.MAX_VALUE || branch.urgency == Urgency.SAFETY) {
            return null;
        }
        List<Op> ops = new ArrayList<>(branch.ops());
        step.forEach(effect -> ops.add(Ops.op(effect, 0, branch.urgency)));
        for (Op op : ops) {
            if ((op.getVerb() != Verb.PUT && op.getVerb() != Verb.HOLD)
                    || !context.plan().devices().containsKey(op.getBag())) {
                continue;
            }
            SafetyCommand command = context.state().device(op.getBag()).safetyCommand(OutputHolds.point(op));
            if (command != null
                    && command.getSteadyUs() >= branch.heldUpSinceUs
                    && !command.getTuple().equals(op.getEntry().getTuple())) {
                return branch.failed(
                        branch.request.getForClient() ? Reason.NOK : Reason.SUPERSEDED,
                        op.getBag(),
                        "it was kept waiting, and meanwhile "
                                + (command.getRule().isEmpty()
                                        ? "a safety request"
                                        : "the safety rule " + command.getRule())
                                + " commanded " + Protos.tuple(command.getTuple()) + " in "
                                + Protos.text(command.getTxn()));
            }
            if (claims.on(op.getBag()).stream()
                    .takeWhile(claim -> claim.branch != branch)
                    .anyMatch(claim -> claim.branch.urgency == Urgency.SAFETY && (claim.writes || claim.defers))) {
                return branch.stop(
                        Progress.Status.UNREADY,
                        Reason.DEADLINE,
                        op.getBag(),
                        "a safety command to the device is being decided");
            }
        }
        return null;
    }
}
