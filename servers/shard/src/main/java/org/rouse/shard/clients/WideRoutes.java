package org.rouse.shard.clients;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmOrBuilder;
import org.rouse.messages.proto.AlarmPolicySpec;
import org.rouse.rules.Names;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.Excursions;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.RaisedAlarms;
import org.rouse.shard.state.SafetyNeeds;

/**
 * A dead cell, a stopped building or a full list has one alarm in place of many. So that alarm goes, and escalates, to all who would have had one of
 * those.
 */
final class WideRoutes {
    private static final List<String> OF_A_DEVICE = List.of("silent", "fault");

    private final Map<List<String>, List<AlarmPolicySpec>> byKindAndSubject = new HashMap<>();
    private long siteVersion;

    /** For an alarm that has been {@linkplain AlarmPolicies#described described}, without its own routes. */
    List<String> of(Alarm alarm, Plan plan) {
        List<AlarmPolicySpec> behind = policiesBehind(alarm, plan);
        if (behind.isEmpty()) {
            return List.of();
        }
        List<AlarmPolicySpec> steps = escalations(alarm, plan);
        return Stream.concat(
                        behind.stream().map(AlarmPolicySpec::getRoute),
                        steps.stream().limit(taken(steps, alarm)).map(AlarmPolicySpec::getEscalateTo))
                .filter(route -> !route.equals(alarm.getRoute()) && !route.equals(alarm.getEscalatedTo()))
                .distinct()
                .sorted()
                .toList();
    }

    /** Null if none is left. The log keeps only an alarm's latest step, so of those that are due together this is the last. */
    @Nullable
    AlarmPolicySpec nextEscalation(Alarm alarm, Plan plan) {
        if (!alarm.getEscalatedTo().isEmpty() && !AlarmPolicies.standsForOthers(alarm)) {
            return null;
        }
        List<AlarmPolicySpec> steps = escalations(alarm, plan);
        return steps.stream()
                .skip(taken(steps, alarm))
                .reduce((next, later) -> later.getEscalateAfterMs() == next.getEscalateAfterMs() ? later : next)
                .orElse(null);
    }

    /** One step for each second route of the alarm and of those behind it, earliest first. */
    private List<AlarmPolicySpec> escalations(Alarm alarm, Plan plan) {
        Map<String, AlarmPolicySpec> byRoute = new LinkedHashMap<>();
        Stream.concat(Stream.of(AlarmPolicies.of(alarm, plan.source())), policiesBehind(alarm, plan).stream())
                .filter(policy -> !policy.getEscalateTo().isEmpty())
                .sorted(Comparator.comparingLong(AlarmPolicySpec::getEscalateAfterMs)
                        .thenComparing(AlarmPolicySpec::getEscalateTo))
                .forEachOrdered(policy -> byRoute.putIfAbsent(policy.getEscalateTo(), policy));
        return List.copyOf(byRoute.values());
    }

    /** If an edit has removed the latest step's route, the steps that are due are taken again. */
    private static int taken(List<AlarmPolicySpec> steps, Alarm alarm) {
        return steps.stream().map(AlarmPolicySpec::getEscalateTo).toList().indexOf(alarm.getEscalatedTo()) + 1;
    }

    private List<AlarmPolicySpec> policiesBehind(AlarmOrBuilder alarm, Plan plan) {
        if (!AlarmPolicies.standsForOthers(alarm) || plan.source().getAlarmPoliciesCount() == 0) {
            return List.of();
        }
        if (siteVersion != plan.source().getVersion()) {
            siteVersion = plan.source().getVersion();
            byKindAndSubject.clear();
        }
        return byKindAndSubject.computeIfAbsent(
                List.of(alarm.getKind(), alarm.getSubject()),
                first -> (RaisedAlarms.isOverflow(alarm) ? ofRules(plan) : ofDevices(alarm.getSubject(), plan))
                        .map(hidden -> AlarmPolicies.of(hidden, plan.source()))
                        .distinct()
                        .toList());
    }

    private static Stream<Alarm> ofRules(Plan plan) {
        return plan.rules().values().stream()
                .filter(rule -> rule.lines().stream().anyMatch(line -> Names.ALARMS.equals(line.bag())))
                .map(rule -> alarm(RaisedAlarms.KIND, rule.name()));
    }

    private static Stream<Alarm> ofDevices(String subject, Plan plan) {
        Set<String> devices = subject.equals(plan.source().getBuilding())
                ? plan.devices().keySet()
                : Set.copyOf(plan.namesIn(subject));
        return Stream.concat(
                devices.stream()
                        .flatMap(device -> Stream.concat(
                                OF_A_DEVICE.stream().map(kind -> alarm(kind, device)),
                                plan.limitsOn(device).stream()
                                        .map(limit -> alarm(Excursions.ALARM_KIND, limit.getName())))),
                SafetyNeeds.in(plan.source()).stream()
                        .filter(rule -> rule.getDevicesList().stream().anyMatch(devices::contains))
                        .map(rule -> alarm("safety", rule.getName())));
    }

    private static Alarm alarm(String kind, String subject) {
        return Alarm.newBuilder().setKind(kind).setSubject(subject).build();
    }
}
