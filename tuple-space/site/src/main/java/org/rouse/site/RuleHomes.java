package org.rouse.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Contest;
import org.rouse.rules.Interlock;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.SiteMap;

/**
 * Chooses the building that runs each rule: that of its first bag, unless it counts in another building's store bag.
 *
 * <p>A counter that is not at home is held from one log write to another, with a trip each way, and its users take turns,
 * so it serves about 50 a second. At home it is bound and decided in one step. But a rule stays where it sees what it must
 * judge: the holds of an output that it watches, the interlocks on those that it commands, and the events of its rivals.
 */
public final class RuleHomes {
    private final SiteMap sites;
    private final Function<String, @Nullable SiteDevice> devices;

    /** Of the rules that run with their counters, by name. */
    private final Map<String, String> moved = new HashMap<>();

    public RuleHomes(Site site) {
        this(site.rules(), site.interlocks(), site.siteMap(), site::device);
    }

    RuleHomes(
            List<Rule> rules,
            List<Interlock> interlocks,
            SiteMap sites,
            Function<String, @Nullable SiteDevice> devices) {
        this.sites = sites;
        this.devices = devices;
        Set<String> interlocked = new HashSet<>();
        interlocks.forEach(interlock -> interlocked.addAll(interlock.devices()));
        for (Rule rule : rules) {
            String counting = counterBuilding(rule);
            if (counting != null
                    && !commandsAtHome(rule, interlocked)
                    && watchedOutputs(rule, devices).stream()
                            .allMatch(line -> Names.building(line.bag()).equals(counting))) {
                moved.put(rule.name(), counting);
            }
        }
        if (!moved.isEmpty()) {
            keepRivalsTogether(rules);
        }
    }

    public String of(Rule rule) {
        String counting = moved.get(rule.name());
        return counting != null ? counting : sites.homeOf(rule);
    }

    /** The lines of its {@code when} that read an output, if it has to know how they stood in the past. Only an output's building sees its holds. */
    static List<Line.Seek> watchedOutputs(Rule rule, Function<String, @Nullable SiteDevice> devices) {
        boolean looksBack = !rule.dwell().isZero() || (rule.discardsEarlyEvents() && takesEvents(rule, devices));
        List<Line.Seek> lines = new ArrayList<>(0);
        for (Line line : looksBack ? rule.when() : List.<Line>of()) {
            if (line instanceof Line.Seek seek && !seek.underHolds()) {
                SiteDevice device = devices.apply(seek.bag());
                String name = RuleCheck.pointNamedBy(seek);
                Point point = device == null || name == null ? null : device.point(name);
                if (point != null && point.role() == Point.Role.ACTUATOR) {
                    lines.add(seek);
                }
            }
        }
        return lines;
    }

    private boolean commandsAtHome(Rule rule, Set<String> outputs) {
        return rule.lines().stream()
                .anyMatch(line -> line instanceof Line.Put put
                        && outputs.contains(put.bag())
                        && Names.building(put.bag()).equals(sites.homeOf(rule)));
    }

    private static boolean takesEvents(Rule rule, Function<String, @Nullable SiteDevice> devices) {
        return rule.when().stream()
                .anyMatch(line -> !EventHomes.eventPoints(line, devices).isEmpty());
    }

    /** Rivals move together or not at all. One that stays may keep the rivals of its other outputs there too. */
    private void keepRivalsTogether(List<Rule> rules) {
        Map<Contest, List<Rule>> rivals = new LinkedHashMap<>();
        for (Rule rule : rules) {
            if (rule.firesOnMatches() && takesEvents(rule, devices)) {
                Contest.of(rule, bag -> devices.apply(bag) != null)
                        .forEach(contest -> rivals.computeIfAbsent(contest, any -> new ArrayList<>(2))
                                .add(rule));
            }
        }
        for (int before = -1; before != moved.size(); ) {
            before = moved.size();
            for (List<Rule> all : rivals.values()) {
                if (all.stream().map(this::of).distinct().count() > 1) {
                    all.forEach(rule -> moved.remove(rule.name()));
                }
            }
        }
    }

    private @Nullable String counterBuilding(Rule rule) {
        // Its alarms and the health that it reads stay in its own building.
        if (!rule.firesOnMatches()
                || Names.home(rule.lines()) == null
                || rule.lines().stream()
                        .map(Line::bag)
                        .anyMatch(bag -> bag != null && !bag.equals(Names.CLOCK) && Names.isBuiltIn(bag))) {
            return null;
        }
        String first = sites.homeOf(rule);
        Set<String> taken = new HashSet<>();
        for (Line line : rule.actions()) {
            String bag = line.bag();
            if (bag == null
                    || Names.isBuiltIn(bag)
                    || devices.apply(bag) != null
                    || Names.building(bag).equals(first)) {
                continue;
            }
            if (line.is(Line.Verb.GET)) {
                taken.add(bag);
            } else if (line instanceof Line.Put && taken.contains(bag)) {
                return Names.building(bag);
            }
        }
        return null;
    }
}
