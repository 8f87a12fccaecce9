package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Tuple;

/**
 * Keeps a branch from resting on an actuator's base value while a hold keeps the output where its line would not be met. The device
 * checks the base value, and the holds are known here for the reasons that {@link HoldGuard} gives.
 */
final class HeldReads {
    private HeldReads() {}

    /** Judges what the branch has bound and then the step, each line after the holds and releases above it. */
    static @Nullable Progress objection(
            Branch branch, List<Effect> step, Predicate<String> mayBeHeld, Function<String, OutputHolds> holdsBefore) {
        List<Effect> effects = new ArrayList<>();
        for (BagClaim claim : branch.claims.values()) {
            if (claim.device != null && !claim.reader) {
                effects.addAll(claim.effects);
            }
        }
        effects.addAll(step);
        Map<String, OutputHolds> devices = new HashMap<>(0);
        for (Effect effect : effects) {
            if (effect instanceof Effect.Hold) {
                Op op = Ops.op(effect, 0, branch.urgency);
                devices.computeIfAbsent(effect.bag(), holdsBefore).play(op, OutputHolds.Source.OWN);
            } else if (mindsHolds(effect) && (devices.containsKey(effect.bag()) || mayBeHeld.test(effect.bag()))) {
                Op hold = devices.computeIfAbsent(effect.bag(), holdsBefore)
                        .keepers()
                        .filter(keeper ->
                                contradicts(Protos.tuple(keeper.getEntry().getTuple()), effect))
                        .findFirst()
                        .orElse(null);
                if (hold != null) {
                    return HoldGuard.stoppedBy(hold, effect.bag(), branch);
                }
            }
        }
        return null;
    }

    private static boolean mindsHolds(Effect effect) {
        return effect instanceof Effect.Read read
                ? !read.underHolds()
                : effect instanceof Effect.Absent absent && !absent.underHolds();
    }

    private static boolean contradicts(Tuple held, Effect effect) {
        return effect instanceof Effect.Read read
                ? held.get(0).equals(read.entry().tuple().get(0))
                        && !read.pattern().fits(held)
                : ((Effect.Absent) effect).pattern().fits(held);
    }
}
