package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Resets;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Tuple;

/**
 * Stops a lesser command that would give a latched output another value without naming each of its latches. No time is compared: a client
 * can know a commit's id only after that commit, and a rule vouches for its reset with its own lines.
 *
 * <p>Nor may a lesser put take the place of a {@code safety} one that is claimed or owed.
 */
final class LatchClause {
    /** A refusal is logged, so its size has a bound. */
    private static final int MOST_TOLD = 32;

    private LatchClause() {}

    static Judgment.@Nullable Objection objection(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        if (commands.isSafety() || kind.isFollowUp()) {
            return null;
        }
        List<SafetyCommand> unnamed = new ArrayList<>(0);
        String latched = "";
        Judgment.Wait wait = null;
        for (Effect effect : commands.all()) {
            boolean holds = effect.eventual() instanceof Effect.Hold hold && !hold.releases();
            if (!holds && !(effect.eventual() instanceof Effect.Put put && put.replaces())) {
                continue;
            }
            Output output = outputs.get(effect);
            Tuple command = Ops.entry(effect).tuple();
            latched = unnamed.isEmpty() ? effect.bag() : latched;
            for (SafetyCommand latch :
                    holds ? Lists.concat(output.committedLatches(), output.owedLatches()) : output.committedLatches()) {
                if (!isNamed(latch, commands, kind)
                        && !Protos.tuple(latch.getTuple()).equals(command)) {
                    unnamed.add(latch);
                }
            }
            String why = wait == null ? causeToWait(output, command, holds) : null;
            wait = why == null ? wait : new Judgment.Wait(Judgment.Plain.SAFETY_COMMAND, effect.bag(), why);
        }
        return unnamed.isEmpty() ? wait : objection(latched, unnamed, kind);
    }

    private static boolean isNamed(SafetyCommand latch, Commands commands, WorkKind kind) {
        return kind == WorkKind.REQUEST
                ? commands.resets().contains(Protos.text(latch.getTxn()))
                : Lists.any(commands.resets(), name -> Resets.covers(name, latch.getRule()));
    }

    /** A client is told at once. A rule waits, as for a hold. */
    private static Judgment.Objection objection(String device, List<SafetyCommand> unnamed, WorkKind kind) {
        SafetyCommand first = unnamed.get(0);
        List<TxnId> commits = unnamed.stream()
                .map(SafetyCommand::getTxn)
                .distinct()
                .limit(MOST_TOLD)
                .toList();
        String why = "the output is latched at " + Protos.tuple(first.getTuple()) + " by "
                + (first.getRule().isEmpty() ? "a safety request" : "the safety rule " + first.getRule())
                + "; to reset it, begin a request with: "
                + Resets.line(commits.stream().map(Protos::text).toList());
        Judgment.Cause cause = new Judgment.Latched(commits);
        return kind == WorkKind.REQUEST
                ? new Judgment.Refuse(cause, device, why)
                : new Judgment.Wait(cause, device, why);
    }

    private static @Nullable String causeToWait(Output output, Tuple command, boolean holds) {
        for (Output.Claimed other : output.claimed()) {
            Claim claim = other.claim();
            if (claim.isAhead()
                    && claim.urgency() == Urgency.SAFETY
                    && other.op().getVerb() != Verb.RELEASE
                    && (claim.mayChange() || !PriorityLayers.value(other.op()).equals(command.get(1)))) {
                return "a safety command to the output is being decided";
            }
        }
        for (Output.Owed owed : holds ? List.<Output.Owed>of() : output.owed()) {
            if (owed.part().getUrgency() == Urgency.SAFETY
                    && owed.op().getVerb() == Verb.PUT
                    && !LeftOut.is(owed.part())) {
                return "the safety commit " + Protos.text(owed.part().getStage().getTxn())
                        + " has a command here that waits for its then";
            }
        }
        return null;
    }
}
