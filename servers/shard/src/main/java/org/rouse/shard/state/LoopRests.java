package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.rules.Derivation;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * When each loop last made a step. Its bag says so, but a restore puts an older step there, or one with the time of another cluster's clock.
 * So a restore notes the later of the shard's own step and the backup's as the rule's rest.
 */
public final class LoopRests {
    public static final long LONG_AGO_US = Long.MIN_VALUE / 2;

    private static final int FIRST_VERSION = 7;

    private LoopRests() {}

    public static long lastStepUs(ShardState state, long rule, String bag, long nowUs) {
        long lastUs = requireNonNullElse(state.rule(rule).restingSinceUs(), LONG_AGO_US);
        for (Entry entry : state.shardBags.entries(bag)) {
            Tuple step = entry.tuple();
            if (step.size() > 1
                    && step.get(0).equals(Derivation.LoopState.STEP)
                    && step.get(1) instanceof Value.Decimal seconds) {
                long atUs = seconds.number().movePointRight(6).longValue();
                lastUs = atUs <= nowUs ? Math.max(lastUs, atUs) : lastUs;
            }
        }
        return Math.min(lastUs, nowUs);
    }

    static void save(ShardState state, BuildingImage.Oversight.Builder backup, long steadyUs) {
        forEachStep(state, steadyUs, (rule, atUs) -> backup.addRestingBuilder()
                .setRule(rule)
                .setForUs(steadyUs - atUs));
    }

    /** Before a restore empties the bags. The plant has seen these steps. */
    static void keepOwn(ShardState state, long steadyUs) {
        forEachStep(state, steadyUs, (rule, atUs) -> restFrom(state, rule, atUs));
    }

    static void restore(ShardState state, BuildingImage.Oversight backup, long steadyUs) {
        for (BuildingImage.Resting rest : backup.getRestingList()) {
            if (state.factVersion >= FIRST_VERSION
                    && state.plan.rules().containsKey(rest.getRule())
                    && requireNonNull(state.plan.rules().get(rest.getRule())).isLoop()) {
                restFrom(state, rest.getRule(), steadyUs - rest.getForUs());
            }
        }
    }

    private static void restFrom(ShardState state, long id, long atUs) {
        state.rules.change(
                id, rule -> rule.restingSinceUs = Math.max(atUs, requireNonNullElse(rule.restingSinceUs, atUs)));
    }

    private static void forEachStep(ShardState state, long steadyUs, ObjLongConsumer<Long> each) {
        if (state.factVersion < FIRST_VERSION) {
            return;
        }
        Map<String, String> bags = new HashMap<>();
        state.plan.derivations().forEach((bag, derivation) -> {
            if (derivation instanceof Derivation.LoopState loop) {
                bags.put(loop.rule(), bag);
            }
        });
        state.plan.rules().forEach((id, rule) -> {
            String bag = bags.get(rule.name());
            long atUs = bag == null ? LONG_AGO_US : lastStepUs(state, id, bag, steadyUs);
            if (atUs > LONG_AGO_US) {
                each.accept(id, atUs);
            }
        });
    }
}
