package org.rouse.messages;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Shelving;

/** Alarms' ids as people see them. Raised alarms and conditions are numbered apart, as in {@code 3} and {@code c3}. */
public final class AlarmIds {
    public static final String OF_A_CONDITION = "c";

    private AlarmIds() {}

    /** Null for a condition that is not logged, as in a cluster that is being upgraded. */
    public static @Nullable String text(Alarm alarm) {
        return alarm.getId() == 0 && alarm.getConditionId() == 0 ? null : text(alarm.getId(), alarm.getConditionId());
    }

    public static String text(Acknowledge order) {
        return text(order.getAlarm(), order.getCondition());
    }

    /** It changes with each raising that would call people again after an acknowledgement, and not with a new reading of one cause. */
    public static String stamp(Alarm alarm) {
        boolean awaitsAReading = alarm.getId() != 0 && alarm.getUnconfirmed();
        return Long.toHexString(alarm.getRaisedUs()) + (awaitsAReading ? "u" : "");
    }

    /** Empty for an alarm that is not shelved. */
    public static String stamp(@Nullable Shelving shelving) {
        return shelving == null ? "" : Long.toHexString(shelving.getUntilSteadyUs());
    }

    private static String text(long raised, long condition) {
        return condition != 0 ? OF_A_CONDITION + condition : Long.toString(raised);
    }
}
