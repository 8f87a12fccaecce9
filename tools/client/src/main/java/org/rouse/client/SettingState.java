package org.rouse.client;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A setpoint, which has a range and a unit, or a schedule, which has hours and exceptions.
 *
 * @param value a BigDecimal, or whether the schedule is on now
 * @param declared the number or the hours in the site's files
 */
public record SettingState(
        String name,
        String kind,
        @Nullable Object value,
        Object declared,
        @Nullable BigDecimal min,
        @Nullable BigDecimal max,
        @Nullable String unit,
        @Nullable String hours,
        List<Exceptional> exceptions) {
    public SettingState {
        value = value == null ? null : Bag.decimals(List.of(value)).get(0);
        declared = Bag.decimals(List.of(declared)).get(0);
    }

    /** Dates that have other hours than their weekdays. {@code overriddenBy} has the dates of newer ones that count on some of them. */
    public record Exceptional(String dates, String hours, List<String> overriddenBy) {
        public Exceptional {
            overriddenBy = Objects.requireNonNullElse(overriddenBy, List.of());
        }
    }
}
