package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Stage;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Proofs;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ProofWaits;
import org.rouse.shard.state.ShardState;
import org.rouse.shard.state.TimedHoldsAbove;

/** Lets a stage with a proof commit only while its wait lasts, and has each course that a transaction may take judged by itself. */
public final class ProofClause {
    private ProofClause() {}

    /** Whether the stage is the one whose proof is awaited, its time is not up, and neither another commit nor a hold's end has ended its wait. */
    public static boolean isOpen(ShardState state, Stage stage, long nowUs) {
        return Lists.any(
                        ProofWaits.awaited(state, stage.getTxn()),
                        part -> part.getStage().equals(stage) && nowUs <= ProofWaits.dueUs(part))
                && TimedHoldsAbove.lapsed(state, stage.getTxn(), nowUs) == null
                && ProofWaits.overtaken(state, stage.getTxn()) == null;
    }

    /** Only the follow-up of a proof reads. Another home may have committed a prepared branch already, and told its client. */
    static Judgment.@Nullable Objection objection(BuildingOutputs outputs, Commands commands) {
        Stage stage = commands.follows();
        if (stage == null || !Lists.any(commands.all(), Effect.Read.class::isInstance)) {
            return null;
        }
        if (!isOpen(outputs.state(), stage, outputs.nowUs())) {
            return new Judgment.Refuse(
                    Judgment.Plain.SPENT_STAGE, commands.all().get(0).bag(), "the wait for its proof is over");
        }
        for (StagedPart part : outputs.state().staged().of(stage.getTxn())) {
            for (Claim claim : outputs.claims().on(part.getBag())) {
                if (claim.isPrepared()
                        && Lists.any(
                                claim.effects(),
                                effect -> ProofWaits.mayOvertake(Ops.op(effect, 0, claim.urgency()), part))) {
                    return new Judgment.Wait(
                            Judgment.Plain.SPENT_STAGE, part.getBag(), "another command to it is being decided");
                }
            }
        }
        return null;
    }

    /**
     * The commands without their way out, and then the first stage followed by the way out. That may in fact follow later stages, and is
     * judged again when it does.
     */
    static List<Commands> courses(Commands commands) {
        if (!Lists.any(commands.bound(), ProofClause::isWayOut) && !Lists.any(commands.step(), ProofClause::isWayOut)) {
            return List.of(commands);
        }
        return List.of(
                commands.with(course(commands.bound(), false), course(commands.step(), false)),
                commands.with(course(commands.bound(), true), course(commands.step(), true)));
    }

    private static List<Effect> course(List<Effect> effects, boolean wayOut) {
        List<Effect> course = new ArrayList<>(effects);
        course.removeIf(effect ->
                effect instanceof Effect.Later later && !AbleLines.isOwed(later.stage()) && isWayOut(effect) != wayOut);
        return course;
    }

    private static boolean isWayOut(Effect effect) {
        return effect instanceof Effect.Later later && Proofs.isWayOut(later.stage());
    }
}
