package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TupleData;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;

/**
 * Lets a follow-up do to a bag only what its stage still owes there, and no two follow-ups do it at once. Its home may be another shard,
 * which knows only what this one last told it.
 */
public final class OwedParts {
    /** The cluster version from which one follow-up can span buildings. */
    private OwedParts() {}

    /** Why the branch cannot go on with these effects beside those that it has, or null. */
    static @Nullable Progress objection(Branch branch, List<Effect> step, LeaderContext context, BagClaims claims) {
        Stage stage = branch.follows;
        if (stage == null) {
            return null;
        }

        List<Op> ops = new ArrayList<>(branch.ops());
        step.forEach(effect -> ops.add(Ops.op(effect, 0, branch.urgency)));
        ops.removeIf(Op::getPreempts);
        Map<String, List<TupleData>> byBag = new LinkedHashMap<>();
        ops.forEach(op -> byBag.computeIfAbsent(op.getBag(), any -> new ArrayList<>())
                .add(op.getEntry().getTuple()));
        for (Map.Entry<String, List<TupleData>> bag : byBag.entrySet()) {
            List<TupleData> owed = context.state().staged().on(bag.getKey()).stream()
                    .filter(part -> part.getStage().equals(stage))
                    .flatMap(part -> part.getOpsList().stream())
                    .map(op -> op.getEntry().getTuple())
                    .toList();
            if (!owed.equals(bag.getValue())
                    || claims.allOn(bag.getKey()).stream()
                            .anyMatch(claim -> claim.branch != branch && stage.equals(claim.branch.follows))) {
                return branch.failed(
                        Reason.DEADLINE, bag.getKey(), "some of it has been carried out or superseded meanwhile");
            }
        }
        return null;
    }
}
