package org.rouse.shard.firing;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.SensorTrust;

/**
 * Hides from one rule the readings of this building's devices that are out of service. Another building leaves its own out of their feed.
 *
 * <p>A rule that cannot do without such a reading has no match. So it goes on record if its other lines come to be met beside that.
 */
final class InService {
    private final Trigger trigger;
    private final LeaderContext context;
    private final List<String> indispensable;
    private boolean wouldMatch;
    private boolean isFirst = true;

    InService(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
        indispensable = Alternatives.groups(trigger.rule.when()).stream()
                .filter(group -> group.size() == 1 && group.get(0).is(Line.Verb.RD))
                .map(group -> group.get(0).bag())
                .distinct()
                .toList();
    }

    Bags over(Bags bags) {
        return Lists.any(trigger.watched, this::isOut) ? hiding(bags, List.of()) : bags;
    }

    /** @param heard its bags with nothing hidden */
    void follow(boolean matches, Supplier<Bags> heard) {
        boolean before = wouldMatch || isFirst;
        isFirst = false;
        List<String> out = matches ? List.of() : Lists.only(indispensable, this::isOut);
        wouldMatch = matches
                || (!out.isEmpty()
                        && Matcher.solve(trigger.rule.when(), Map.of(), hiding(heard.get(), out))
                                instanceof Matcher.Solution);
        if (wouldMatch && !before && !out.isEmpty() && !out.contains(trigger.changed)) {
            String why = "its other lines are met, and " + String.join(", ", out) + " is out of service";
            trigger.firings.failures.mayHaveMissed(trigger.rule, why, out, true);
        }
    }

    private Bags hiding(Bags bags, List<String> shown) {
        return (bag, pattern) -> isOut(bag) && !shown.contains(bag)
                ? Overlay.only(bags.find(bag, pattern), entry -> !SensorTrust.isAReading(context.state(), bag, entry))
                : bags.find(bag, pattern);
    }

    private boolean isOut(String bag) {
        return trigger.firings.watermarks.isOutOfService(bag);
    }
}
