package org.rouse.shard.clients;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmOrBuilder;
import org.rouse.messages.proto.AlarmPolicySpec;
import org.rouse.rules.Names;
import org.rouse.rules.Severity;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.Excursions;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.RaisedAlarms;

/**
 * A dead cell, a stopped building or a full list has one alarm in place of many. So that alarm goes, and escalates, to all who would have had one of
 * those.
 */
final class WideRoutes {
    private static final List<String> OF_A_DEVICE = List.of("silent", "fault");

    private final Map<List<String>, List<AlarmPolicySpec>> byKindAndSubject = new HashMap<>();
    private long siteVersion;

    /** Without the alarm's own routes. */
    List<String> of(AlarmOrBuilder alarm, Plan plan) {
        return policiesBehind(alarm, plan).stream()
                .flatMap(policy ->
                        Stream.of(policy.getRoute(), alarm.getEscalatedTo().isEmpty() ? "" : policy.getEscalateTo()))
                .filter(route ->
                        !List.of("", alarm.getRoute(), alarm.getEscalatedTo()).contains(route))
                .distinct()
                .sorted()
                .toList();
    }

    /** The alarm's own policy, or if that has no escalation, the earliest that one of the alarms behind it has. */
    AlarmPolicySpec escalationOf(Alarm alarm, Plan plan) {
        AlarmPolicySpec own = AlarmPolicies.of(alarm, plan.source());
        return !own.getEscalateTo().isEmpty()
                ? own
                : policiesBehind(alarm, plan).stream()
                        .filter(policy -> !policy.getEscalateTo().isEmpty())
                        .min(Comparator.comparingLong(AlarmPolicySpec::getEscalateAfterMs)
                                .thenComparing(AlarmPolicySpec::getEscalateTo))
                        .orElse(own);
    }

    private List<AlarmPolicySpec> policiesBehind(AlarmOrBuilder alarm, Plan plan) {
        boolean isOverflow = RaisedAlarms.isOverflow(alarm);
        if (!(isOverflow || Severity.standsForOthers(alarm.getKind()))
                || plan.source().getAlarmPoliciesCount() == 0) {
            return List.of();
        }
        if (siteVersion != plan.source().getVersion()) {
            siteVersion = plan.source().getVersion();
            byKindAndSubject.clear();
        }
        return byKindAndSubject.computeIfAbsent(
                List.of(alarm.getKind(), alarm.getSubject()),
                first -> (isOverflow ? ofRules(plan) : ofDevices(alarm.getSubject(), plan))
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
                plan.source().getSafetyRulesList().stream()
                        .filter(rule -> rule.getDevicesList().stream().anyMatch(devices::contains))
                        .map(rule -> alarm("safety", rule.getName())));
    }

    private static Alarm alarm(String kind, String subject) {
        return Alarm.newBuilder().setKind(kind).setSubject(subject).build();
    }
}
