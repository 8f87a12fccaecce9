package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One point, as its building's log knows it. A value is a String, Boolean or BigDecimal.
 *
 * @param value a sensor's reading, or an actuator's output in force; null for an event or a slot
 * @param standing where an output of wired equipment was last read to stand
 * @param lastRead the same while the equipment is unheard
 * @param endedHold the value of a timed hold whose time is up, while nothing shows that the output has left it
 * @param observed false while the device's health leaves the value in doubt
 * @param asOfUs when the device last vouched for it, in microseconds since 1970
 * @param pending how many commits its device has yet to confirm
 */
public record PointState(
        String device,
        String point,
        String role,
        @Nullable Object value,
        @Nullable Object standing,
        @Nullable Object lastRead,
        @Nullable Object endedHold,
        @Nullable String unit,
        String health,
        boolean observed,
        @Nullable Long asOfUs,
        int pending,
        List<Hold> holds) {
    public PointState {
        endedHold = endedHold == null ? null : Bag.decimals(List.of(endedHold)).get(0);
        lastRead = lastRead == null ? null : Bag.decimals(List.of(lastRead)).get(0);
        value = value == null ? null : Bag.decimals(List.of(value)).get(0);
        standing = standing == null ? null : Bag.decimals(List.of(standing)).get(0);
    }
}
