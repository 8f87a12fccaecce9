package org.rouse.site;

import java.util.ArrayList;
import java.util.Collection;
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
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.SiteMap;

/**
 * Chooses the building that runs each rule: that of its first bag, unless it counts in another building's store bag.
 *
 * <p>A counter that is not at home is held from one log write to another, with a trip each way, and its users take turns,
 * so it serves about 50 a second. At home it is bound and decided in one step. But a rule stays where it sees what it must
 * judge: the holds of an output that it watches, the interlocks on those that it commands, and the events of its rivals. Rivals
 * whose buttons are in different buildings go to the building of their output, where that changes nothing else.
 */
public final class RuleHomes {
    private final SiteMap sites;
    private final Function<String, @Nullable SiteDevice> devices;

    private final Set<String> interlocked = new HashSet<>();

    /** Of the rules that run with their counters or their rivals, by name. */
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
        interlocks.forEach(interlock -> interlocked.addAll(interlock.devices()));
        for (Rule rule : rules) {
            String counting = counterBuilding(rule);
            if (counting != null && mayRunIn(counting, rule)) {
                moved.put(rule.name(), counting);
            }
        }
        Map<Contest, List<Rule>> rivals = rivalsAmong(rules);
        keepTogether(rivals.values());
        rivals.forEach(this::gather);
        keepTogether(rivals.values());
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

    /** Its alarms and the health that it reads stay in its own building. */
    private boolean mayRunIn(String building, Rule rule) {
        for (Line line : rule.lines()) {
            String bag = line.bag();
            if (bag != null
                    && ((Names.isBuiltIn(bag) && !bag.equals(Names.CLOCK))
                            || (line instanceof Line.Put
                                    && interlocked.contains(bag)
                                    && Names.building(bag).equals(sites.homeOf(rule))))) {
                return false;
            }
        }
        return watchedOutputs(rule, devices).stream()
                .allMatch(line -> Names.building(line.bag()).equals(building));
    }

    private static boolean takesEvents(Rule rule, Function<String, @Nullable SiteDevice> devices) {
        return rule.when().stream()
                .anyMatch(line -> !EventHomes.eventPoints(line, devices).isEmpty());
    }

    private Map<Contest, List<Rule>> rivalsAmong(List<Rule> rules) {
        Map<Contest, List<Rule>> rivals = new LinkedHashMap<>();
        for (Rule rule : rules) {
            if (rule.firesOnMatches() && takesEvents(rule, devices)) {
                Contest.of(rule, bag -> devices.apply(bag) != null)
                        .forEach(contest -> rivals.computeIfAbsent(contest, any -> new ArrayList<>(2))
                                .add(rule));
            }
        }
        return rivals;
    }

    /** Rivals move together or not at all. One that stays may keep the rivals of its other outputs there too. */
    private void keepTogether(Collection<List<Rule>> rivals) {
        for (int before = -1; before != moved.size(); ) {
            before = moved.size();
            for (List<Rule> all : rivals) {
                if (areApart(all)) {
                    all.forEach(rule -> moved.remove(rule.name()));
                }
            }
        }
    }

    private boolean areApart(List<Rule> rivals) {
        return rivals.stream().map(this::of).distinct().count() > 1;
    }

    private void gather(Contest contest, List<Rule> rivals) {
        String building = Names.building(contest.device());
        List<Rule> away =
                rivals.stream().filter(rule -> !of(rule).equals(building)).toList();
        if (areApart(rivals) && away.stream().allMatch(rule -> hasOnlyItsButtonOutside(building, rule))) {
            away.forEach(rule -> moved.put(rule.name(), building));
        }
    }

    /** It then needs that building in any case, and locks nothing from there but its event. Overload never holds a {@code safety} rule up. */
    private boolean hasOnlyItsButtonOutside(String building, Rule rule) {
        List<Line> outside = rule.lines().stream()
                .filter(line -> isOutside(building, line.bag()))
                .toList();
        List<Line> events = rule.when().stream()
                .filter(line -> !EventHomes.eventPoints(line, devices).isEmpty())
                .toList();
        return events.size() == 1
                && events.equals(outside)
                && rule.priority() != Priority.SAFETY
                && !rule.acrossSites()
                && mayRunIn(building, rule);
    }

    private static boolean isOutside(String building, @Nullable String bag) {
        return bag != null && !bag.equals(Names.CLOCK) && !Names.building(bag).equals(building);
    }

    private @Nullable String counterBuilding(Rule rule) {
        if (!rule.firesOnMatches() || Names.home(rule.lines()) == null) {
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
