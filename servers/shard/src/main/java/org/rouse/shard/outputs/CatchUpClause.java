package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.EarlierOutput;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;

/**
 * Keeps an output that is owed a left-out command from moving anywhere but to its committed value. A command that would move it elsewhere
 * waits for its {@link CatchUp}. Deliveries and the ends of timed holds always pass.
 */
final class CatchUpClause {
    private CatchUpClause() {}

    static Judgment.@Nullable Objection objection(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        if (commands.delivers()) {
            return null;
        }
        Map<List<String>, List<Op>> byOutput = new LinkedHashMap<>(0);
        for (Effect effect : commands.all()) {
            if (!(effect instanceof Effect.Later) && effect.writes() && mayBeBehind(outputs, effect.bag())) {
                byOutput.computeIfAbsent(List.of(effect.bag(), Ops.point(effect)), any -> new ArrayList<>(2))
                        .add(commands.op(effect));
            }
        }
        for (Map.Entry<List<String>, List<Op>> each : byOutput.entrySet()) {
            String device = each.getKey().get(0);
            String why = causeToWait(outputs, device, each.getKey().get(1), each.getValue(), kind);
            if (why != null) {
                return new Judgment.Wait(Judgment.Plain.BEHIND, device, why);
            }
        }
        return null;
    }

    /** A stage goes on without an earlier one only while that one's device is absent. */
    static Judgment.@Nullable Objection order(BuildingOutputs outputs, Commands commands) {
        Stage stage = commands.follows();
        if (stage == null || commands.delivers()) {
            return null;
        }
        for (EarlierOutput earlier : outputs.state().earlierStages().before(stage)) {
            String device = earlier.getDevice();
            if (outputs.state().plan().devices().containsKey(device)
                    && LeftOut.absence(outputs.state(), device) == null
                    && !earlier.getPoint().isEmpty()
                    && !outputs.claims().isStopped(device, earlier.getPoint())
                    && (outputs.state().device(device).isCatchingUp()
                            || !outputs.get(device, earlier.getPoint())
                                    .catchUp()
                                    .isThere())) {
                return new Judgment.Wait(
                        Judgment.Plain.BEHIND,
                        device,
                        "it is back, and has yet to be given what an earlier stage left out");
            }
        }
        return null;
    }

    private static boolean mayBeBehind(BuildingOutputs outputs, String device) {
        return LeftOut.isBehind(outputs.state(), device)
                || Lists.any(
                        outputs.claims().on(device),
                        claim -> Lists.any(claim.effects(), other -> other.leftOut() != null));
    }

    private static @Nullable String causeToWait(
            BuildingOutputs outputs, String device, String point, List<Op> ops, WorkKind kind) {
        Output output = outputs.get(device, point);
        CatchUp catchUp = output.catchUp();
        if (kind == WorkKind.END_OF_HOLD
                && !Lists.any(
                        catchUp.given.holds(),
                        hold -> hold.getToBeReleased() && hold.getLastsMs() == 0 && Ops.replaces(ops.get(0), hold))) {
            return null;
        }
        List<Op> ahead = output.claimed().stream()
                .filter(other -> other.claim().isAhead() && !other.claim().delivers())
                .map(Output.Claimed::op)
                .filter(op -> op.getStage() == 0 || AbleLines.isOwed(op.getStage()))
                .toList();
        // A branch falls with a claim ahead of it that moves holds, but not with a put.
        for (List<Op> first : List.of(ahead, Lists.only(ahead, op -> op.getVerb() != Verb.PUT))) {
            OutputValues before = catchUp.given.after(Lists.only(first, op -> op.getStage() == 0));
            OutputValues after = before.after(ops);
            OutputValues committed = catchUp.committed.after(first).after(ops);
            if (!after.isOnCourse(before, committed)
                    && !after.isOnCourse(before, committed.without(catchUp.passedHolds()))) {
                return "it has yet to be given a command to " + point + " that was left out";
            }
            for (Op op : outputs.claims().isStopped(device, point) ? List.<Op>of() : ops) {
                Op older = op.getVerb() == Verb.HOLD ? catchUp.olderThan(op, committed) : null;
                if (older != null) {
                    return "it has yet to be given " + ActuatorHolds.named(older) + " on " + point
                            + ", which was left out";
                }
            }
        }
        return null;
    }
}
