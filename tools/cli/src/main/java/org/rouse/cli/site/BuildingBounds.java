package org.rouse.cli.site;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.Site;
import org.rouse.site.StoreBag;

/** Judges an edit of one building by the bags that its rules change. Which building's file or shard has a rule does not tell that. */
final class BuildingBounds {
    private BuildingBounds() {}

    /**
     * Why the edit cannot be kept to the building, or null if it can.
     *
     * @param staged the site in which only that building has the edited rules
     */
    static @Nullable String objection(Site inForce, Site staged, Site edited, String building) {
        for (Rule rule : differing(inForce, staged)) {
            String far = rule.changedBags()
                    .filter(bag -> !Names.building(bag).equals(building))
                    .findFirst()
                    .orElse(null);
            if (far != null) {
                return "this would also change what the rule " + rule.name() + " does to " + far;
            }
        }
        for (Rule rule : differing(staged, edited)) {
            String near = rule.changedBags()
                    .filter(bag -> Names.building(bag).equals(building))
                    .findFirst()
                    .orElse(null);
            if (near != null) {
                return "this would leave out the edit of the rule " + rule.name() + ", which changes " + near
                        + " but depends on another building";
            }
        }
        return null;
    }

    /** The acting rules that only one site has, or that read a setting or an aggregate which differs. */
    private static List<Rule> differing(Site one, Site other) {
        return Stream.concat(lackedBy(other, one), lackedBy(one, other))
                .filter(rule -> !rule.watchOnly())
                .toList();
    }

    private static Stream<Rule> lackedBy(Site other, Site site) {
        Set<Rule> rules = Set.copyOf(other.rules());
        Set<StoreBag> bags = Set.copyOf(other.bags());
        Set<String> changed = site.bags().stream()
                .filter(bag -> bag.derivation() != null && !bags.contains(bag))
                .map(StoreBag::name)
                .collect(Collectors.toSet());
        return site.rules().stream()
                .filter(rule ->
                        !rules.contains(rule) || rule.lines().stream().anyMatch(line -> changed.contains(line.bag())));
    }
}
