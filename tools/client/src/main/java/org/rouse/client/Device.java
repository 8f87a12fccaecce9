package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the log knows of a device. A tuple is a point's name and its value, a String, Boolean or BigDecimal.
 * {@code hops} and {@code lossPercent}, on each hop, are what its gateway has seen. Both are zero until it has.
 * {@code slowerPercent} is how much longer collisions or slow wake calls make the votes of many devices take.
 * {@code standing} is where the actuators of wired equipment were last read to stand, and is empty while it does not answer. */
public record Device(
        String name,
        String cell,
        String health,
        List<List<Object>> tuples,
        List<Hold> holds,
        int hops,
        int lossPercent,
        int slowerPercent,
        @Nullable String hardwareId,
        int radioVersion,
        List<List<Object>> standing,
        boolean neverJoined) {
    public Device {
        tuples = Bag.tuples(tuples);
        standing = Bag.tuples(standing);
    }
}
