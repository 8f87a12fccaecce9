package org.rouse.cli.site;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** Refuses a new or changed rule that its cells cannot carry. One whose paths have worsened blocks no other edit. */
    void requirePossible(SiteDifference.Changes edits) {
        String refusals = Stream.concat(
                        edited(impossibleRules, edits)
                                .map(rule -> "the rule " + rule.name + " can never commit: " + rule.why),
                        edited(unreliableRules, edits).map(RadioOutlook::unreliable))
                .collect(Collectors.joining("\n"));
        if (!refusals.isEmpty()) {
            throw Exit.badInput(refusals);
        }
    }

    private static Stream<Worry> edited(List<Worry> rules, SiteDifference.Changes edits) {
        return rules.stream()
                .filter(rule ->
                        edits.added().contains(rule.name) || edits.changed().contains(rule.name));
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
