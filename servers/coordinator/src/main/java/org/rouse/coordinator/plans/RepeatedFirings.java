package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.rouse.messages.proto.RuleProgress;

/**
 * The firings that a rename of devices may bring again, since their rules cannot keep their matches. Two rooms that swap names and two hardware ids
 * that are put right are the same edit, and only the second should fire. So the author has to say.
 */
public final class RepeatedFirings {
    private final Map<String, Map<Long, String>> namesByHome = new TreeMap<>();

    public RepeatedFirings(List<PlannedRule> restarted) {
        restarted.forEach(rule -> namesByHome
                .computeIfAbsent(rule.home(), any -> new LinkedHashMap<>())
                .put(rule.id(), rule.name()));
    }

    /** Those to ask how far their rules have come. */
    public Set<String> buildings() {
        return namesByHome.keySet();
    }

    public Set<Long> rulesIn(String building) {
        return requireNonNull(namesByHome.get(building)).keySet();
    }

    public List<String> among(String building, List<RuleProgress> found) {
        Map<Long, String> names = requireNonNull(namesByHome.get(building));
        return found.stream()
                .filter(RuleProgress::hasFiredWith)
                .map(progress -> "the rule " + names.get(progress.getRule())
                        + " has fired, and may fire again for the same match, since the new names give it other bags or texts;"
                        + " rooms that swap names keep their matches if one goes through a third name first, and --fire-again"
                        + " applies the site regardless")
                .toList();
    }
}
