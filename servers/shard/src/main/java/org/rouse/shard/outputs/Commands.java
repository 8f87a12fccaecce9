package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.AbleLines;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;

/**
 * What one transaction asks of this building.
 *
 * @param bound the effects that it has already, which are judged again
 * @param step those that it would add
 * @param safetyRule the {@code safety} rule that it acts for, or empty
 * @param follows the stage that it carries out, if any
 * @param resets the latches that it names: a client by their commits, and a rule by their rules
 * @param isTied whether it changes several things, so that a masked command would leave it half applied
 * @param isWhole whether these are all its commands in this building, so that an interlock can judge them
 * @param wasHeld whether a hold or an interlock has stopped it before, or an earlier attempt for its match
 */
public record Commands(
        List<Effect> bound,
        List<Effect> step,
        Urgency urgency,
        String safetyRule,
        @Nullable Stage follows,
        List<String> resets,
        boolean isTied,
        boolean isWhole,
        boolean wasHeld) {

    Commands with(List<Effect> otherBound, List<Effect> otherStep) {
        return new Commands(otherBound, otherStep, urgency, safetyRule, follows, resets, isTied, isWhole, wasHeld);
    }

    /** Each bag's are in the order of their lines. */
    List<Effect> all() {
        return Lists.concat(bound, step);
    }

    Op op(Effect effect) {
        return Ops.op(effect, 0, urgency);
    }

    /** Whether it delivers what was left out. */
    boolean delivers() {
        return follows != null && AbleLines.isOwed(follows.getNumber());
    }

    boolean isSafety() {
        return urgency == Urgency.SAFETY;
    }

    static Map<String, List<Effect>> byBag(List<Effect> effects) {
        if (effects.isEmpty()) {
            return Map.of();
        }
        Map<String, List<Effect>> byBag = new LinkedHashMap<>();
        effects.forEach(effect ->
                byBag.computeIfAbsent(effect.bag(), any -> new ArrayList<>(2)).add(effect));
        return byBag;
    }
}
