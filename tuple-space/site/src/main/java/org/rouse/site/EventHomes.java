package org.rouse.site;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Contest;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.tuples.Value;

/**
 * Refuses rules with different homes that take one device's events and command the same output at the same priority. A shard keeps the
 * events' order only among its own rules, so an older start could undo a later stop. It also refuses discards that nobody would remove.
 */
final class EventHomes {
    private final Inventory inventory;
    private final List<Taker> takers = new ArrayList<>();

    /** {@code gets} has the rule's first {@code get} of each device's events, in the order of their names. */
    private record Taker(Rule rule, Map<String, Line> gets, List<DeviceContest> contests, String file, int line) {}

    /** A contest among the events of one device. */
    private record DeviceContest(String source, Contest contest) {}

    private record Discard(String rule, String home, Point point, Line.Seek get) {
        boolean contradicts(Discard other) {
            return !home.equals(other.home) && point.equals(other.point) && mayFit(other) && other.mayFit(this);
        }

        /** False if the other takes one value only, and this does not take that. */
        private boolean mayFit(Discard other) {
            Value only = other.get.fields().size() == 2
                    ? other.get.fields().get(1).condition().only()
                    : null;
            return only == null
                    || get.fields().size() != 2
                    || get.fields().get(1).condition().accepts(only);
        }
    }

    EventHomes(Inventory inventory) {
        this.inventory = inventory;
    }

    void rule(Rule rule, String file, int number) {
        Map<String, Line> gets = new TreeMap<>();
        for (Line line : rule.when()) {
            if (line instanceof Line.Seek seek && mayTakeAnEvent(seek, inventory)) {
                gets.putIfAbsent(seek.bag(), seek);
            }
        }
        if (gets.isEmpty() || rule.watchOnly()) {
            return;
        }
        List<DeviceContest> contests = new ArrayList<>();
        for (Contest contest : Contest.of(rule, bag -> inventory.device(bag) != null)) {
            gets.keySet().forEach(source -> contests.add(new DeviceContest(source, contest)));
        }
        takers.add(new Taker(rule, gets, contests, file, number));
    }

    /** A rule's home can depend on any of the site's bags, so this comes after all rules. */
    void report(RuleHomes homes, SiteFindings mistakes, SiteFindings warnings) {
        Map<DeviceContest, Map<String, Taker>> firstByHome = new HashMap<>();
        for (Taker taker : takers) {
            String home = homes.of(taker.rule);
            taker.contests.forEach(each -> firstByHome
                    .computeIfAbsent(each, any -> new LinkedHashMap<>())
                    .putIfAbsent(home, taker));
        }
        for (Taker taker : takers) {
            String objection = objection(taker, homes.of(taker.rule), firstByHome);
            if (objection != null) {
                mistakes.stricter().add(taker.file, taker.line, "homes", () -> objection);
            }
        }
        warnOfButtonsApart(homes, warnings);
        refuseLastingDiscards(homes, mistakes);
    }

    /** Events of different devices are in order unless one building falls behind the other, so that is only a warning. */
    private void warnOfButtonsApart(RuleHomes homes, SiteFindings warnings) {
        Map<Contest, Taker> firsts = new HashMap<>();
        for (Taker taker : takers) {
            for (Contest contest : Contest.of(taker.rule, bag -> inventory.device(bag) != null)) {
                Taker first = firsts.computeIfAbsent(contest, any -> taker);
                if (!homes.of(first.rule).equals(homes.of(taker.rule))
                        && Collections.disjoint(first.gets.keySet(), taker.gets.keySet())) {
                    warnings.add(
                            taker.file,
                            taker.line,
                            "buttons",
                            () -> taker.rule.name() + " runs in " + homes.of(taker.rule) + " and " + first.rule.name()
                                    + " in " + homes.of(first.rule) + ", so if one building falls behind, their events"
                                    + " can reach " + contest.device() + " in the wrong order. If that matters, begin"
                                    + " both whens with a line on a bag of " + Names.building(contest.device()));
                    break;
                }
            }
        }
    }

    /** Each building leaves an event that it has discarded to the other, so only its expiry removes it. */
    private void refuseLastingDiscards(RuleHomes homes, SiteFindings mistakes) {
        Map<String, List<Discard>> byDevice = new HashMap<>();
        for (Taker taker : takers) {
            for (Line line : hasEarlyEvents(taker.rule) ? taker.rule.when() : List.<Line>of()) {
                for (Point point : eventPoints(line, inventory::device)) {
                    if (point.expiry() != null || !(line instanceof Line.Seek get)) {
                        continue;
                    }
                    Discard discard = new Discard(taker.rule.name(), homes.of(taker.rule), point, get);
                    List<Discard> earlier = byDevice.computeIfAbsent(get.bag(), any -> new ArrayList<>());
                    earlier.stream().filter(discard::contradicts).findFirst().ifPresent(other -> mistakes.stricter()
                            .add(
                                    taker.file,
                                    taker.line,
                                    "lasting",
                                    () -> discard.rule + " runs in " + discard.home + " and " + other.rule + " in "
                                            + other.home + ", and both discard early events of " + get.bag()
                                            + ", which would stay until it is full; give its point " + point.name()
                                            + " an expires_s, or run both rules in one building"));
                    earlier.add(discard);
                }
            }
        }
    }

    /** Whether it discards them, and has a line for which they can be early. */
    private static boolean hasEarlyEvents(Rule rule) {
        return rule.discardsEarlyEvents()
                && rule.when().stream().filter(Line.Seek.class::isInstance).count() > 1;
    }

    /** Two rivals are sent to the building of the same device, whichever of them is looked at. */
    private static @Nullable String objection(
            Taker taker, String home, Map<DeviceContest, Map<String, Taker>> firstByHome) {
        for (DeviceContest each : taker.contests) {
            for (Map.Entry<String, Taker> rival :
                    firstByHome.getOrDefault(each, Map.of()).entrySet()) {
                String source = taker.gets.keySet().stream()
                        .filter(rival.getValue().gets::containsKey)
                        .findFirst()
                        .orElseThrow();
                if (!rival.getKey().equals(home) && !Names.building(source).equals(home)) {
                    String name = taker.rule.name();
                    return name + " runs in " + home + " and "
                            + rival.getValue().rule.name() + " in " + rival.getKey()
                            + ", so the events of " + source + " could reach " + each.contest.device()
                            + " out of order; to run it in " + Names.building(source)
                            + ", make this the first line of " + name + "'s when: "
                            + RuleText.print(List.of(taker.gets.get(source))).strip();
                }
            }
        }
        return null;
    }

    static boolean mayTakeAnEvent(Line line, Inventory inventory) {
        return !eventPoints(line, inventory::device).isEmpty();
    }

    /** Those whose events the line may take. */
    static List<Point> eventPoints(Line line, Function<String, @Nullable SiteDevice> devices) {
        SiteDevice device = line instanceof Line.Seek get && get.is(Line.Verb.GET) ? devices.apply(get.bag()) : null;
        String name = RuleCheck.pointNamedBy(line);
        return device == null
                ? List.of()
                : device.points().stream()
                        .filter(point -> point.role() == Point.Role.EVENT
                                && (name == null || point.name().equals(name)))
                        .toList();
    }
}
