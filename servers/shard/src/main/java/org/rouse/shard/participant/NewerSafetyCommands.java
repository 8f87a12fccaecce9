package org.rouse.shard.participant;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Tuple;

/**
 * Keeps a lesser transaction from undoing a {@code safety} command which has committed since it began, whatever it has waited for.
 * Nor may it take the place of one that is still owed after {@code then}.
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
        if (branch.urgency == Urgency.SAFETY || branch.request.getFollowUp()) {
            return null;
        }
        List<Effect> effects = new ArrayList<>(step);
        branch.claims.values().forEach(claim -> effects.addAll(claim.effects));
        Progress wait = null;
        for (Effect effect : effects) {
            Tuple command = commandOf(effect);
            if (command == null || !context.plan().devices().containsKey(effect.bag())) {
                continue;
            }
            for (SafetyCommand last :
                    context.state().device(effect.bag()).safetyCommands(Protos.data(command.get(0)))) {
                // Nothing lesser can undo a hold. It only makes stale what another hold has kept from before the
                // emergency.
                if (last.getSteadyUs() > branch.startUs
                        && !wasFoundOlder(last, branch.request.getHeldUp(), context.building())
                        && !(last.getIsHold() && branch.request.getNeverHeld())
                        && !Protos.tuple(last.getTuple()).equals(command)) {
                    return superseded(branch, effect.bag(), last);
                }
            }
            String why = causeToWait(branch, effect, command, context, claims);
            if (wait == null && why != null) {
                wait = branch.stop(Progress.Status.UNREADY, Reason.DEADLINE, effect.bag(), why);
            }
        }
        return wait;
    }

    private static boolean wasFoundOlder(SafetyCommand command, HeldUp wait, String building) {
        return wait.getCrossedOutage()
                && wait.getFarCommandsList().stream()
                                .filter(dated -> dated.getBuilding().equals(building)
                                        && dated.getTxn().equals(command.getTxn()))
                                .mapToLong(HeldUp.FarCommand::getSteadyUs)
                                .max()
                                .orElse(Long.MAX_VALUE)
                        <= wait.getSinceSteadyUs();
    }

    private static Progress superseded(Branch branch, String device, SafetyCommand by) {
        return branch.failed(
                branch.request.getForClient() ? Reason.NOK : Reason.SUPERSEDED,
                device,
                "it was kept waiting, and meanwhile "
                        + (by.getRule().isEmpty() ? "a safety request" : "the safety rule " + by.getRule())
                        + " commanded " + Protos.tuple(by.getTuple()) + " in " + Protos.text(by.getTxn()));
    }

    private static @Nullable String causeToWait(
            Branch branch, Effect effect, Tuple command, LeaderContext context, BagClaims claims) {
        for (BagClaim claim : claims.on(effect.bag())) {
            if (claim.branch == branch) {
                break;
            }
            if (claim.branch.urgency == Urgency.SAFETY
                    && Lists.any(claim.effects, other -> mayDiffer(claim.branch, commandOf(other), command))) {
                return "a safety command to the output is being decided";
            }
        }
        for (StagedPart part : context.state().staged().on(effect.bag())) {
            if (part.getUrgency() == Urgency.SAFETY
                    && effect.eventual() instanceof Effect.Put
                    && Lists.any(
                            part.getOpsList(),
                            op -> op.getVerb() == Verb.PUT
                                    && Protos.tuple(op.getEntry().getTuple())
                                            .get(0)
                                            .equals(command.get(0)))) {
                return "the safety commit " + Protos.text(part.getStage().getTxn())
                        + " has a command here that waits for its then";
            }
        }
        return null;
    }

    /** A command that carries a sensor's value may yet be given a newer one. */
    private static boolean mayDiffer(Branch safety, @Nullable Tuple its, Tuple command) {
        return its != null && its.get(0).equals(command.get(0)) && !(its.equals(command) && safety.commands.isEmpty());
    }

    /** The point and value of a put to an actuator, or of a hold. */
    private static @Nullable Tuple commandOf(Effect effect) {
        if (effect.eventual() instanceof Effect.Put put && put.replaces()) {
            return put.entry().tuple();
        }
        return effect.eventual() instanceof Effect.Claim hold && !hold.releases()
                ? hold.entry().tuple()
                : null;
    }
}
