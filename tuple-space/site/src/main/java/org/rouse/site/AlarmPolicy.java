package org.rouse.site;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Severity;

/**
 * What one row of alarms.csv says of how some alarms are handled. What it leaves empty is up to the rows below it.
 *
 * @param alarm a limit alarm, a rule, a template or a kind of alarm; or {@code *}
 * @param place a glob of devices, zones or buildings
 */
public record AlarmPolicy(
        String alarm,
        String place,
        @Nullable Severity severity,
        String route,
        Duration escalateAfter,
        String escalateTo) {
    public String name() {
        return alarm + " for " + place;
    }
}
