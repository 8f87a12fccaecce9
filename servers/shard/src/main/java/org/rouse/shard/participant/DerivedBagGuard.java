package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Derivation;
import org.rouse.rules.Setting;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Tuple;

/** Lets others change a derived bag only by giving a setting a sound order, or by taking one back. */
final class DerivedBagGuard {
    private DerivedBagGuard() {}

    /** A follow-up cannot be refused. What it puts wrongly is passed over, or put right. */
    static @Nullable Progress objection(LeaderContext context, Branch branch, List<Effect> effects) {
        if (context.plan().derivations().isEmpty() || branch.kind.isFollowUp()) {
            return null;
        }
        for (Effect effect : effects) {
            Derivation derivation = context.plan().derivations().get(effect.bag());
            if (derivation instanceof Setting
                    && !effect.eventual().writes()
                    && readsPastOwnChange(context, branch, effects, effect.bag())) {
                return branch.failed(
                        Reason.NOK,
                        effect.bag(),
                        "it reads the setting below its own change of it; read it first, or use the value that it sets");
            }
            if (derivation == null || !effect.eventual().writes()) {
                continue;
            }
            Tuple tuple = Ops.entry(effect).tuple();
            boolean isOrder = derivation instanceof Setting && tuple.size() > 1;
            if (isOrder && branch.kind == WorkKind.REQUEST && !branch.request.getExplained()) {
                return branch.failed(
                        Reason.NOK, effect.bag(), "a setpoint or schedule is changed only with a reason; give --why");
            }
            if (isOrder ? effect instanceof Effect.Take : branch.kind == WorkKind.LOOP_STEP) {
                continue;
            }
            String objection = derivation instanceof Setting setting
                    ? setting.objectionTo(tuple)
                    : "only its building changes this bag";
            if (objection == null
                    && requireNonNull(context.state().shardBags().bag(effect.bag()))
                                    .size()
                            > Setting.MOST_ORDERS
                    && effects.stream()
                            .noneMatch(other ->
                                    other instanceof Effect.Take && other.bag().equals(effect.bag()))) {
                objection = "it has " + Setting.MOST_ORDERS + " changes and exceptions; remove some that have passed";
            }
            if (objection != null) {
                return branch.failed(Reason.NOK, effect.bag(), objection);
            }
        }
        return null;
    }

    private static boolean readsPastOwnChange(LeaderContext context, Branch branch, List<Effect> step, String bag) {
        BagClaim own = branch.claims.get(bag);
        List<Effect> effects = new ArrayList<>(own == null ? List.of() : own.effects);
        step.stream().filter(effect -> effect.bag().equals(bag)).forEach(effects::add);
        return effects.stream().anyMatch(Effect::writes) && SettingReads.readsPastOwnChange(context, bag, effects);
    }
}
