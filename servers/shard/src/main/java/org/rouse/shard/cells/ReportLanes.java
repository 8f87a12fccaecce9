package org.rouse.shard.cells;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Contest;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** What may happen to each device's reports while the leader is short of time, going by the rules that they feed. */
final class ReportLanes {
    private final Set<String> urgent = new HashSet<>();
    private final Set<String> unyielding = new HashSet<>();
    private final Set<String> vital;
    private final Set<String> unmerged;
    private final SafetySensors safetySensors;
    private final Plan plan;

    ReportLanes(Plan plan) {
        this.plan = plan;
        Collection<Rule> rules = plan.rules().values();
        plan.source().getSafetyRulesList().forEach(rule -> urgent.addAll(rule.getDevicesList()));
        Map<String, List<Rule>> writers = new HashMap<>();
        List<String> callingPeople = new ArrayList<>(urgent);
        callingPeople.add(Names.ALARMS);
        plan.source().getLimitsList().forEach(limit -> callingPeople.add(limit.getDevice()));
        for (Rule rule : rules) {
            for (Line line : rule.lines()) {
                if (line instanceof Line.Put || line.is(Line.Verb.GET) || line.is(Line.Verb.DROP)) {
                    writers.computeIfAbsent(line.bag(), any -> new ArrayList<>(2))
                            .add(rule);
                }
            }
            if (rule.priority() == Priority.SAFETY) {
                addInputs(rule, callingPeople);
            } else if (rule.priority() != Priority.COMFORT) {
                addInputs(rule, unyielding);
            }
        }
        safetySensors = new SafetySensors(plan, writers);
        Map<String, List<String>> members = new HashMap<>();
        plan.derivations().forEach((bag, derivation) -> {
            if (derivation instanceof Aggregate aggregate) {
                members.put(bag, aggregate.devices());
            }
        });
        members.forEach((bag, devices) -> unyielding.addAll(unyielding.contains(bag) ? devices : List.of()));
        // A plan does not say what another building's rules make of a bag, so they may be safety rules.
        callingPeople.addAll(plan.exported());
        vital = withWhatFeeds(callingPeople, writers, members);
        writers.keySet().stream().filter(bag -> !plan.owns(bag)).forEach(callingPeople::add);
        unmerged = withWhatFeeds(callingPeople, writers, members);
        rules.forEach(this::keepWhatNoSummaryTells);
        for (Rule rule : needingTheirOrder(rules)) {
            rule.when().stream().map(Line::bag).filter(Objects::nonNull).forEach(bag -> {
                vital.add(bag);
                unmerged.add(bag);
            });
        }
    }

    /** The rules that judge an event by another device's reports: those that discard early events, and the rivals on different devices. */
    private List<Rule> needingTheirOrder(Collection<Rule> rules) {
        List<Rule> found = new ArrayList<>();
        Map<Contest, List<Rule>> rivals = new HashMap<>();
        for (Rule rule : rules) {
            if (rule.firesOnMatches() && !eventSources(rule).isEmpty()) {
                if (rule.discardsEarlyEvents() && watched(List.of(rule)) > 1) {
                    found.add(rule);
                }
                Contest.of(rule, this::mayBeADevice)
                        .forEach(contest -> rivals.computeIfAbsent(contest, any -> new ArrayList<>(2))
                                .add(rule));
            }
        }
        rivals.values().stream()
                .filter(all -> all.size() > 1 && watched(all) > 1)
                .forEach(found::addAll);
        return found;
    }

    private List<Line> eventSources(Rule rule) {
        return rule.when().stream()
                .filter(line -> line instanceof Line.Seek get && get.is(Line.Verb.GET) && mayBeADevice(get.bag()))
                .toList();
    }

    private static long watched(List<Rule> rules) {
        return rules.stream()
                .flatMap(rule -> rule.when().stream())
                .map(Line::bag)
                .filter(Objects::nonNull)
                .distinct()
                .count();
    }

    private boolean mayBeADevice(String bag) {
        return plan.owns(bag)
                ? plan.devices().containsKey(bag)
                : !plan.farStores().contains(bag);
    }

    /** A roster with nothing but the lanes of these devices. */
    Roster of(List<DeviceSpec> members) {
        return Roster.newBuilder()
                .addAllUrgent(addresses(members, device -> urgent.contains(device.getName())))
                .addAllVital(addresses(
                        members, device -> vital.contains(device.getName()) && !urgent.contains(device.getName())))
                .addAllForSafety(members.stream()
                        .filter(WiredSpecs::isWired)
                        .flatMap(device -> safetySensors.on(device).stream().map(point -> Roster.Limited.newBuilder()
                                .setDevice(device.getAddress())
                                .setPoint(point)
                                .build()))
                        .toList())
                .addAllLimited(members.stream()
                        .filter(DeviceSpec::hasBacnet)
                        .flatMap(device -> plan.limitsOn(device.getName()).stream()
                                .map(limit -> Roster.Limited.newBuilder()
                                        .setDevice(device.getAddress())
                                        .setPoint(limit.getPoint())
                                        .build()))
                        .toList())
                .build();
    }

    boolean neverWaits(DeviceSpec device) {
        return vital.contains(device.getName());
    }

    /** The reports that only {@code comfort} rules read, or none, come last. */
    Urgency urgency(DeviceSpec device) {
        return unyielding.contains(device.getName()) ? Urgency.NORMAL : Urgency.COMFORT;
    }

    /** A sample's point is looked up only as it is logged, so all must be sensors. */
    boolean isMergeable(DeviceSpec device) {
        return !unmerged.contains(device.getName())
                && device.getPointsList().stream().allMatch(point -> point.getRole() == PointSpec.Role.SENSOR);
    }

    private static List<Integer> addresses(List<DeviceSpec> members, Predicate<DeviceSpec> lane) {
        return members.stream().filter(lane).map(DeviceSpec::getAddress).toList();
    }

    private static Set<String> withWhatFeeds(
            List<String> bags, Map<String, List<Rule>> writers, Map<String, List<String>> members) {
        Set<String> found = new HashSet<>();
        Set<String> followed = new HashSet<>();
        for (ArrayDeque<String> next = new ArrayDeque<>(bags); !next.isEmpty(); ) {
            String bag = next.remove();
            next.addAll(found.contains(bag) ? List.of() : members.getOrDefault(bag, List.of()));
            for (Rule writer : found.add(bag) ? writers.getOrDefault(bag, List.of()) : List.<Rule>of()) {
                if (followed.add(writer.name())) {
                    addInputs(writer, next);
                }
            }
        }
        return found;
    }

    private static void addInputs(Rule rule, Collection<String> bags) {
        for (Line line : rule.lines()) {
            if (line instanceof Line.Seek || line instanceof Line.Proof) {
                bags.add(line.bag());
            }
        }
    }

    /** The least and the greatest must show whether a skipped reading ended the rule's match. Otherwise nobody could tell whether to fire again. */
    private void keepWhatNoSummaryTells(Rule rule) {
        List<Line> when = rule.when();
        Set<String> seen = new HashSet<>();
        Set<String> compared = new HashSet<>();
        when.forEach(line ->
                line.variables().stream().filter(name -> !seen.add(name)).forEach(compared::add));
        for (int index = 0; index < when.size(); index++) {
            if (when.get(index) instanceof Line.Seek line
                    && (line.is(Line.Verb.OR)
                            || (index + 1 < when.size() && when.get(index + 1).is(Line.Verb.OR))
                            || !Collections.disjoint(line.variables(), compared)
                            || extremesCanMislead(line))) {
                unmerged.add(line.bag());
            }
        }
    }

    /** As they do for {@code != 0}, which -1 and 1 both meet. */
    private static boolean extremesCanMislead(Line.Seek line) {
        if (line.fields().size() != 2 || line.fields().get(0).condition().only() == null) {
            return true;
        }
        boolean isNone = line.is(Line.Verb.NONE);
        Condition condition = line.fields().get(1).condition();
        if (condition instanceof Condition.Within within) {
            return isNone || within.wraps();
        }
        return condition instanceof Condition.Compare compare
                && compare.operand() instanceof Value.Decimal
                && (isNone ? !compare.relation().orders() : compare.relation() == Relation.NOT_EQUAL);
    }
}
