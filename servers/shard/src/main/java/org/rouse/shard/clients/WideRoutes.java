package org.rouse.shard.clients;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmOrBuilder;
import org.rouse.rules.Severity;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.Excursions;
import org.rouse.shard.state.Plan;

/** A dead cell or a stopped building raises no alarm for each device. So its own goes to all who would have had one of those. */
final class WideRoutes {
    private static final Set<String> OF_A_DEVICE = Set.of("silent", "fault");

    private final Map<String, List<String>> bySubject = new HashMap<>();
    private long siteVersion;

    /** Without the alarm's own route. */
    List<String> of(AlarmOrBuilder alarm, Plan plan) {
        if (!Severity.standsForOthers(alarm.getKind()) || plan.source().getAlarmPoliciesCount() == 0) {
            return List.of();
        }
        if (siteVersion != plan.source().getVersion()) {
            siteVersion = plan.source().getVersion();
            bySubject.clear();
        }
        return bySubject.computeIfAbsent(alarm.getSubject(), subject -> routes(subject, plan)).stream()
                .filter(route -> !route.equals(alarm.getRoute()))
                .toList();
    }

    private static List<String> routes(String subject, Plan plan) {
        Collection<String> devices =
                subject.equals(plan.source().getBuilding()) ? plan.devices().keySet() : plan.namesIn(subject);
        return devices.stream()
                .flatMap(device -> Stream.concat(
                        OF_A_DEVICE.stream().map(kind -> alarm(kind, device)),
                        plan.limitsOn(device).stream().map(limit -> alarm(Excursions.ALARM_KIND, limit.getName()))))
                .map(alarm -> AlarmPolicies.of(alarm, plan.source()).getRoute())
                .distinct()
                .sorted()
                .toList();
    }

    private static Alarm alarm(String kind, String subject) {
        return Alarm.newBuilder().setKind(kind).setSubject(subject).build();
    }
}
