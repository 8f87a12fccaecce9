package org.rouse.shard.clients;

import java.util.List;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Fitness;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.SafetyNeeds;
import org.rouse.shard.state.ShardState;

/**
 * Tells a condition that has ended from one that other trouble hides. A device has one word of health, so a dead gateway hides its fault, and its
 * silence hides its low battery. Neither has mended anything: what a device last said of itself stands until it says otherwise.
 */
final class HiddenConditions {
    private final LeaderContext context;
    private final ShardState state;

    HiddenConditions(LeaderContext context) {
        this.context = context;
        state = context.state();
    }

    /** For an open condition that the leader does not see now. */
    boolean mayLast(Alarm alarm) {
        String subject = alarm.getSubject();
        return switch (alarm.getKind()) {
            case "radio" ->
                state.notes().outage(subject) != null
                        && anyIsOutOfReach(state.plan().namesIn(subject));
            case "unheard" -> anyIsOutOfReach(state.plan().namesIn(subject));
            case "safety" ->
                SafetyNeeds.in(state.plan().source()).stream()
                        .filter(rule -> rule.getName().equals(subject))
                        .flatMap(rule -> rule.getDevicesList().stream())
                        .map(device -> HealthFacts.shown(state, device))
                        .anyMatch(shown -> shown != null && shown != Fitness.OK);
            default -> {
                DeviceSpec device = state.plan().devices().get(subject);
                yield device != null && mayLast(alarm, device);
            }
        };
    }

    private boolean mayLast(Alarm alarm, DeviceSpec spec) {
        DeviceState device = state.device(spec.getName());
        if (spec.getOutOfService() || state.serviceMarks().of(spec.getName()) != null) {
            return alarm.getKind().equals("out-of-service");
        }
        Fitness shown = HealthFacts.shown(state, spec.getName());
        boolean hasYetToReport = device.loggedSample() == 0;
        return switch (alarm.getKind()) {
            case "silent" -> shown == Fitness.SILENT || shown == Fitness.UNREACHABLE;
            case "fault" ->
                hasYetToReport
                        || (alarm.getDetail().isEmpty() && device.condition() == Fitness.FAULT)
                        || device.unreadable(spec).stream()
                                .anyMatch(point -> !alarm.hasDetail() || point.equals(alarm.getDetail()));
            case "override" -> hasYetToReport || device.unfit();
            case "low-battery" -> hasYetToReport || device.condition() != Fitness.OK;
            case "mismatch" -> !device.fits();
            case "overdue" -> DeviceAlarms.overdue(context, spec.getName()) != null;
            default -> false;
        };
    }

    private boolean anyIsOutOfReach(List<String> devices) {
        return devices.stream()
                .map(state.plan().devices()::get)
                .anyMatch(device -> device != null
                        && HealthFacts.toAPerson(state, device, HealthFacts.shown(state, device.getName()))
                                == Fitness.UNREACHABLE);
    }
}
