package org.rouse.cli.site;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.AllDevices;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.RadioPath;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteDifference;

/**
 * What the radio is unlikely to manage under a site, by the paths that the gateways have seen. A device that is new to
 * its cell is taken to be as far away as the middle one of those that are there now.
 */
record RadioOutlook(
        List<Worry> tooSlowRules,
        List<Worry> tooWideRules,
        List<Worry> crowdedCells,
        List<Worry> impossibleRules,
        List<Worry> unreliableRules) {

    record Worry(String name, String why) {}

    /** The paths in one cell, by device, and the middle one of them. */
    private record Paths(Map<String, RadioPath> known, RadioPath usual) {
        static final Paths NONE = new Paths(Map.of(), RadioPath.getDefaultInstance());

        static Paths of(Map<String, RadioPath> known) {
            List<RadioPath> nearestFirst = known.values().stream()
                    .sorted(Comparator.comparingLong(path -> VotingTime.likelyUs(path)))
                    .toList();
            return new Paths(known, nearestFirst.get(nearestFirst.size() / 2));
        }
    }

    static RadioOutlook of(Site site, Status status, RouseClient client) {
        List<Rule> rules = site.rules().stream()
                .filter(rule -> rule.priority() == Priority.SAFETY
                        || site.devicesOf(rule).size() >= VotingTime.FEWEST_TO_FILL)
                .toList();
        Map<String, Paths> paths = rules.isEmpty() || status.siteVersion() == 0 ? Map.of() : paths(status, client);
        List<Worry> tooSlow = new ArrayList<>();
        List<Worry> tooWide = new ArrayList<>();
        List<Worry> impossible = new ArrayList<>();
        List<Worry> unreliable = new ArrayList<>();
        for (Rule rule : rules) {
            Map<String, VotingTime> byCell = new TreeMap<>();
            for (SiteDevice device : site.devicesOf(rule)) {
                Paths cell = paths.getOrDefault(device.cell(), Paths.NONE);
                byCell.computeIfAbsent(device.cell(), VotingTime::new)
                        .add(
                                cell.known.getOrDefault(device.name(), cell.usual),
                                device.points().stream().allMatch(point -> point.role() == Point.Role.SENSOR));
            }
            byCell.values().stream()
                    .map(time -> time.whyUnlikely(rule.deadline().toNanos() / 1000))
                    .filter(Objects::nonNull)
                    .forEach(why ->
                            (rule.priority() == Priority.SAFETY ? tooSlow : tooWide).add(new Worry(rule.name(), why)));
            if (site.devicesOf(rule).size() >= VotingTime.FEWEST_TO_FILL) {
                byCell.values().stream()
                        .map(time -> time.whyImpossible(rule.deadline().toNanos() / 1000))
                        .filter(Objects::nonNull)
                        .forEach(why -> impossible.add(new Worry(rule.name(), why)));
            }
            byCell.values().stream()
                    .filter(time -> time.whyImpossible(rule.deadline().toNanos() / 1000) == null)
                    .map(time -> time.whyUnreliable(rule.deadline().toNanos() / 1000))
                    .filter(Objects::nonNull)
                    .forEach(why -> unreliable.add(new Worry(rule.name(), why)));
        }
        return new RadioOutlook(
                tooSlow,
                tooWide,
                status.buildings().stream()
                        .flatMap(building -> building.alarms().stream())
                        .filter(alarm -> alarm.kind().equals("crowded"))
                        .map(alarm -> new Worry(alarm.subject(), alarm.text()))
                        .distinct()
                        .toList(),
                impossible,
                unreliable);
    }

    /** Refuses those of these rules that their cells cannot carry. One whose paths have worsened blocks no other edit. */
    void requirePossible(Set<String> widened) {
        String refusals = Stream.concat(
                        impossibleRules.stream()
                                .filter(rule -> widened.contains(rule.name))
                                .map(rule -> "the rule " + rule.name + " can never commit: " + rule.why),
                        unreliableRules.stream()
                                .filter(rule -> widened.contains(rule.name))
                                .map(RadioOutlook::unreliable))
                .collect(Collectors.joining("\n"));
        if (!refusals.isEmpty()) {
            throw Exit.badInput(refusals);
        }
    }

    /**
     * The new and changed rules that ask more of the radio than any that they take the place of, by a device or by a shorter deadline.
     *
     * @param renames the new names of devices, by the old
     */
    static Set<String> widened(
            @Nullable Site before, Site after, SiteDifference.Changes edits, Map<String, String> renames) {
        Set<String> replaced = new HashSet<>(edits.changed());
        Set<String> widened = new HashSet<>(replaced);
        replaced.addAll(edits.removed());
        widened.addAll(edits.added());
        List<Demand> earlier = before == null ? List.of() : Demand.of(before, replaced, renames);
        for (Demand demand : Demand.of(after, widened, Map.of())) {
            if (earlier.stream().anyMatch(demand::isWithin)) {
                widened.remove(demand.rule.name());
            }
        }
        return widened;
    }

    private record Demand(Rule rule, Set<String> devices) {
        static List<Demand> of(Site site, Set<String> rules, Map<String, String> renames) {
            return site.rules().stream()
                    .filter(rule -> rules.contains(rule.name()))
                    .map(rule -> new Demand(
                            rule,
                            site.devicesOf(rule).stream()
                                    .map(device -> renames.getOrDefault(device.name(), device.name()))
                                    .collect(Collectors.toSet())))
                    .toList();
        }

        boolean isWithin(Demand other) {
            return rule.deadline().compareTo(other.rule.deadline()) >= 0 && other.devices.containsAll(devices);
        }
    }

    private static String unreliable(Worry rule) {
        return "the rule " + rule.name + " is too wide for its cell: " + rule.why;
    }

    private boolean isUnlikely(Worry rule) {
        return Stream.concat(tooSlowRules.stream(), tooWideRules.stream())
                .anyMatch(other -> other.name.equals(rule.name));
    }

    List<String> warnings() {
        return Stream.of(
                        tooSlowRules.stream()
                                .map(rule -> "the safety rule " + rule.name + " is unlikely to commit: " + rule.why),
                        tooWideRules.stream()
                                .map(rule -> "the rule " + rule.name + " is unlikely to commit: " + rule.why),
                        unreliableRules.stream()
                                .filter(rule -> !isUnlikely(rule))
                                .map(RadioOutlook::unreliable),
                        crowdedCells.stream().map(cell -> cell.name + " is crowded: " + cell.why))
                .flatMap(lines -> lines)
                .toList();
    }

    private static Map<String, Paths> paths(Status status, RouseClient client) {
        Map<String, Map<String, RadioPath>> byCell = new HashMap<>();
        AllDevices.forEachListed(status, client, device -> {
            if (device.hops() > 0) {
                byCell.computeIfAbsent(device.cell(), any -> new HashMap<>())
                        .put(
                                device.name(),
                                RadioPath.newBuilder()
                                        .setHops(device.hops())
                                        .setLossPercent(device.lossPercent())
                                        .setSlowerPercent(device.slowerPercent())
                                        .build());
            }
        });
        return byCell.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, cell -> Paths.of(cell.getValue())));
    }
}
