package org.rouse.shard.clients;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PartState;
import org.rouse.rules.Line;
import org.rouse.rules.Proofs;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ProofWaits;

/** Tells clients which course a commit with a proof has taken. */
final class ProofStates {
    private ProofStates() {}

    /** Why a client's lines cannot run here, or null. */
    static @Nullable String objection(LeaderContext context, List<Line> lines) {
        return context.clusterVersion() < Proofs.CLUSTER_VERSION && Proofs.areIn(lines)
                ? "not every coordinator can wait for a proof yet; finish the upgrade first"
                : Proofs.objection(context.building(), lines);
    }

    /** Corrects the parts that count as applied only because nothing more is owed to them. */
    static void mark(Answer.Builder answer, int failedStage) {
        answer.getPartsBuilderList().stream()
                .filter(part -> part.getState() == PartState.State.APPLIED)
                .forEach(part -> part.setState(ofFinished(answer.getDecision(), part.getDevice(), failedStage)));
    }

    private static PartState.State ofFinished(Decision commit, String bag, int failedStage) {
        List<Op> own = commit.getOpsList().stream()
                .filter(op -> op.getBag().equals(bag) && (Ops.writes(op) || ProofWaits.isProof(op)))
                .toList();
        if (Lists.any(own, op -> ProofWaits.isProof(op) && op.getStage() == failedStage)) {
            return PartState.State.UNPROVEN;
        }
        boolean someRan = Lists.any(
                own,
                op -> Proofs.isWayOut(op.getStage())
                        ? failedStage > 0
                        : failedStage == 0 || op.getStage() < failedStage);
        return someRan || own.isEmpty() ? PartState.State.APPLIED : PartState.State.SKIPPED;
    }

    /** A sentence to follow the decision's outcome. Empty if it has no proof. */
    static String sentence(LeaderContext context, Decision decision) {
        List<Op> proofs =
                decision.getOpsList().stream().filter(ProofWaits::isProof).toList();
        if (proofs.isEmpty()) {
            return "";
        }
        for (StagedPart part : ProofWaits.awaited(context.state(), decision.getTxn())) {
            return " It waits up to " + Explainer.seconds(ProofWaits.dueUs(part) - context.steadyUs()) + " more for "
                    + part.getBag() + " to show "
                    + Protos.pattern(part.getProofs(0).getPatternList()) + ".";
        }
        Settled unapplied = context.state().unapplied().of(decision.getTxn());
        for (Op proof : proofs) {
            if (proof.getStage() == unapplied.getUnproven()) {
                return " Its proof by " + proof.getBag() + " failed, so the lines after that were given up"
                        + (Lists.any(decision.getOpsList(), op -> Proofs.isWayOut(op.getStage()))
                                ? " for its else."
                                : ".");
            }
        }
        return Lists.any(proofs, proof -> unapplied.getSupersededList().contains(proof.getBag()))
                ? " A part that was to prove it was superseded."
                : " Its proof came.";
    }
}
