package org.rouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a device's trends, or of one point's.
 *
 * @param next the next page's {@code since}, or null at the end
 * @param incomplete the building's leader has yet to copy some of its trends from the other members
 */
public record Trends(List<Series> series, @Nullable String next, boolean incomplete, String timeZone) {
    /** The role is {@code sensor}, {@code output}, {@code event} or {@code health}. */
    public record Series(String device, String point, String role, List<Row> rows) {}

    /**
     * A change, or an interval.
     *
     * @param value a String, Boolean or BigDecimal, or null in a gap. Of an interval, the last that was observed in it
     * @param instant the value says nothing of the time after it
     * @param carried nothing was reported at this time: the page begins, or a gap ends
     * @param mean weighted by time, over the time that was observed
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Row(
            String at,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Object value,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean instant,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean carried,
            @Nullable BigDecimal min,
            @Nullable BigDecimal mean,
            @Nullable BigDecimal max,
            @Nullable Long observedMs,
            @Nullable Integer samples) {
        public Row {
            value = value == null ? null : Bag.decimals(List.of(value)).get(0);
        }
    }
}
