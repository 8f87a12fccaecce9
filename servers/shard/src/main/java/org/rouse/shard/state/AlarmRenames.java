package org.rouse.shard.state;

import java.util.HashMap;
import java.util.Map;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Inheritance;
import org.rouse.rules.Rule;

/** Gives the alarms that have lasting causes the new names of their devices and rules. Under its old name a cause would seem to have ended. */
final class AlarmRenames {
    private final Map<String, String> devices;
    private final Map<String, String> rules = new HashMap<>();

    private AlarmRenames(Plan old, Plan next, Inheritance inheritance) {
        devices = new DeviceSuccessors(old.source(), next.source()).renames();
        for (Inheritance.OfRule heir : inheritance.getRulesList()) {
            Rule from = old.rules().get(heir.getFrom());
            Rule to = next.rules().get(heir.getTo());
            if (from != null && to != null) {
                rules.put(from.name(), to.name());
            }
        }
    }

    /** Call it while the state has the old plan. */
    static void carryOut(ShardState state, Plan next, Inheritance inheritance) {
        if (state.factVersion >= AlarmKey.DETAILS_VERSION) {
            AlarmRenames renames = new AlarmRenames(state.plan, next, inheritance);
            state.alarms.rename(renames);
            state.conditions.rename(renames);
            state.excursions.rename(renames);
            state.shelvedAlarms.rename(renames);
        }
    }

    Alarm renamed(Alarm alarm) {
        return alarm.toBuilder()
                .setSubject(subject(alarm.getKind(), alarm.getSubject()))
                .build();
    }

    String subject(String kind, String old) {
        return switch (kind) {
            case RaisedAlarms.KIND, RaisedAlarms.BLOCKED, RaisedAlarms.UNWORKABLE, "safety", "throttled" ->
                rules.getOrDefault(old, old);
            case Excursions.ALARM_KIND -> {
                int start = old.indexOf(':') + 1;
                yield old.substring(0, start) + devices.getOrDefault(old.substring(start), old.substring(start));
            }
            case "silent",
                    "fault",
                    "override",
                    "low-battery",
                    "mismatch",
                    "out-of-service",
                    "overdue",
                    "settings",
                    "orphan" -> devices.getOrDefault(old, old);
            default -> old;
        };
    }
}
