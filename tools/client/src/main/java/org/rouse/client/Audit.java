package org.rouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the audit.
 *
 * @param next the next page's {@code since}, or its {@code until} if the newest come first; null at the end
 * @param missing the buildings, and "(catalog)", of which it may lack some
 */
public record Audit(List<Item> records, @Nullable String next, List<String> missing) {
    /**
     * One record, which has an action, a decision or an alarm.
     *
     * @param kind {@code action}, {@code transaction}, {@code firing} or {@code alarm}
     * @param change what became of the alarm, such as {@code raised}, {@code returned} or {@code closed}
     * @param mayBeUndone it is of a time whose commits a forced recovery gave up
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Item(
            String at,
            String kind,
            @Nullable String building,
            Actions.@Nullable Action action,
            @Nullable String priority,
            @Nullable Answer decision,
            @Nullable String change,
            Status.@Nullable Alarm alarm,
            boolean mayBeUndone) {}
}
