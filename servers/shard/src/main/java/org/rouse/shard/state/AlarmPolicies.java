package org.rouse.shard.state;

import java.util.List;
import java.util.stream.Stream;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmOrBuilder;
import org.rouse.messages.proto.AlarmPolicySpec;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Shelving;
import org.rouse.rules.Glob;
import org.rouse.rules.Names;
import org.rouse.rules.Severity;

/** How the site wants each alarm handled. It is worked out from the plan in force, so an edit also applies to the alarms that are open. */
public final class AlarmPolicies {
    /** The detail of a {@code battery} alarm whose device will soon be flat. It is an alarm of its own, so it calls people anew. */
    public static final String SHORT_BATTERY = "running out";

    private static final String USUAL_ROUTE = "default";

    private AlarmPolicies() {}

    /** With its severity, its routes and its shelving. */
    public static Alarm.Builder described(Alarm alarm, ShardState state) {
        AlarmPolicySpec policy = of(alarm, state.plan.source());
        Alarm.Builder described =
                alarm.toBuilder().setSeverity(policy.getSeverity()).setRoute(policy.getRoute());
        if (!alarm.getEscalatedTo().isEmpty() && !policy.getEscalateTo().isEmpty() && !standsForOthers(alarm)) {
            described.setEscalatedTo(policy.getEscalateTo());
        }
        Shelving shelving = state.shelvedAlarms.of(alarm);
        return shelving == null ? described : described.setShelved(shelving);
    }

    /** Whether it is one alarm in place of many, and so escalates once for each of their second routes. */
    public static boolean standsForOthers(AlarmOrBuilder alarm) {
        return Severity.standsForOthers(alarm.getKind()) || RaisedAlarms.isOverflow(alarm);
    }

    public static AlarmPolicySpec of(Alarm alarm, BuildingPlan plan) {
        boolean isOfASafetyRule = alarm.getKind().equals(RaisedAlarms.KIND)
                && SafetyNeeds.in(plan).stream().anyMatch(rule -> rule.getName().equals(alarm.getSubject()));
        AlarmPolicySpec.Builder policy = AlarmPolicySpec.newBuilder()
                .setSeverity((isOfASafetyRule ? Severity.CRITICAL : usual(alarm)).toString())
                .setRoute(USUAL_ROUTE);
        for (int row = plan.getAlarmPoliciesCount() - 1; row >= 0; row--) {
            if (fits(plan.getAlarmPolicies(row), alarm, plan.getBuilding())) {
                policy.mergeFrom(plan.getAlarmPolicies(row));
            }
        }
        return policy.build();
    }

    /** The {@code blocked} that lesser rules share is a condition, and has its cause as its detail. */
    private static Severity usual(Alarm alarm) {
        return (alarm.getKind().equals(RaisedAlarms.BLOCKED) && alarm.hasDetail()) || isOfAShortBattery(alarm)
                ? Severity.HIGH
                : Severity.usual(alarm.getKind());
    }

    public static boolean isOfAShortBattery(Alarm alarm) {
        return alarm.getKind().equals("battery") && alarm.getDetail().equals(SHORT_BATTERY);
    }

    public static List<String> routes(BuildingPlan plan) {
        return Stream.concat(
                        Stream.of(USUAL_ROUTE),
                        plan.getAlarmPoliciesList().stream()
                                .flatMap(policy -> Stream.of(policy.getRoute(), policy.getEscalateTo())))
                .filter(route -> !route.isEmpty())
                .distinct()
                .toList();
    }

    private static boolean fits(AlarmPolicySpec policy, Alarm alarm, String building) {
        String name = policy.getAlarm();
        if (!name.equals("*") && !name.equals(alarm.getKind()) && !Names.standsFor(name, alarm.getSubject())) {
            return false;
        }
        Glob place = new Glob(policy.getPlace());
        String subject = alarm.getSubject();
        String path = subject.startsWith(building + "/") ? subject : subject.substring(subject.indexOf(':') + 1);
        for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
            if (place.matches(path.substring(0, end))) {
                return true;
            }
        }
        return place.matches(building);
    }
}
