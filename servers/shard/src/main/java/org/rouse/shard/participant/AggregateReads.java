package org.rouse.shard.participant;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.AggregateLags;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;

/**
 * Keeps a branch from reading a device beside an aggregate that lacks its newest reading, or any aggregate that has been wrong for longer than
 * the branch has left. It lets go, so that the aggregate can change.
 */
final class AggregateReads {
    private AggregateReads() {}

    /** Why the branch cannot bind these effects yet, or null. What it has bound before is consistent, however the readings have changed. */
    static @Nullable Progress objection(Branch branch, List<Effect> step, LeaderContext context) {
        AggregateLags lags = context.aggregateLags();
        if (lags.isEmpty()) {
            return null;
        }
        Set<String> now = new HashSet<>();
        addRead(step, now);
        Set<String> all = new HashSet<>(now);
        branch.claims.values().forEach(claim -> addRead(claim.effects, all));
        for (String bag : new TreeSet<>(all)) {
            if (lags.isOlderThan(bag, context.steadyUs() - branch.request.getLeftUs())) {
                return stop(branch, bag);
            }
        }
        if (step.isEmpty()) {
            return objectionToPins(branch, context);
        }

        return all.stream()
                .filter(bag -> lags.lacksAny(bag, now.contains(bag) ? all : now))
                .min(String::compareTo)
                .map(bag -> stop(branch, bag))
                .orElse(null);
    }

    /** A reading whose value goes to an actuator is replaced by a newer one while the devices vote. */
    private static @Nullable Progress objectionToPins(Branch branch, LeaderContext context) {

        List<String> sensors = branch.pins.values().stream().map(Effect::bag).toList();
        return branch.claims.keySet().stream()
                .filter(bag -> context.aggregateLags().lacksAny(bag, sensors))
                .findFirst()
                .map(bag -> stop(branch, bag))
                .orElse(null);
    }

    private static void addRead(Collection<Effect> effects, Set<String> bags) {
        effects.stream().filter(effect -> !effect.writes()).forEach(effect -> bags.add(effect.bag()));
    }

    private static Progress stop(Branch branch, String aggregate) {
        return branch.stop(
                Progress.Status.UNREADY, Reason.DEADLINE, aggregate, "the aggregate has yet to count a new reading");
    }
}
