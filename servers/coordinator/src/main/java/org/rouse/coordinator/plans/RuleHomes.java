package org.rouse.coordinator.plans;

import java.util.HashSet;
import java.util.Set;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.Site;

/**
 * Chooses the shard that runs a rule: that of its first bag, unless it counts in another building's store bag.
 *
 * <p>A counter that is not at home is held from one log write to another, with a trip each way, and its users take turns,
 * so it serves about 50 a second. At home it is bound and decided in one step. The choice does not depend on other
 * rules, since a rule that moved would lose its matches and timers.
 */
final class RuleHomes {
    private RuleHomes() {}

    static String of(Rule rule, Site site) {
        String first = site.siteMap().homeOf(rule);
        // Its alarms and the health that it reads stay in its own building.
        if (!rule.firesOnMatches()
                || rule.lines().stream()
                        .map(Line::bag)
                        .anyMatch(bag -> bag != null && !bag.equals(Names.CLOCK) && Names.isBuiltIn(bag))) {
            return first;
        }
        Set<String> taken = new HashSet<>();
        for (Line line : rule.actions()) {
            String bag = line.bag();
            if (bag == null
                    || Names.isBuiltIn(bag)
                    || site.device(bag) != null
                    || Names.building(bag).equals(first)) {
                continue;
            }
            if (line.is(Line.Verb.GET)) {
                taken.add(bag);
            } else if (line instanceof Line.Put && taken.contains(bag)) {
                return Names.building(bag);
            }
        }
        return first;
    }
}
