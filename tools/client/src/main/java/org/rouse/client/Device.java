package org.rouse.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the log knows of a device. A tuple is a point's name and its value, a String, Boolean or BigDecimal.
 * {@code hops} and {@code lossPercent}, on each hop, are what its gateway has seen. Both are zero until it has.
 * {@code slowerPercent} is how much longer collisions or slow wake calls make the votes of many devices take.
 * {@code standing} is where the actuators of wired equipment were last read to stand, and is empty while it does not answer.
 * {@code sampledUs} is the time of its newest sample, in microseconds since 1970. */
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
        boolean neverJoined,
        @Nullable Long sampledUs) {
    public Device {
        tuples = Bag.tuples(tuples);
        standing = Bag.tuples(standing);
    }

    /** The newest value of each point. A held output has that of its hold. */
    public Map<String, Object> values() {
        Map<String, Object> values = byPoint(tuples);
        holds.stream().filter(Hold::inForce).forEach(hold -> values.put(hold.point(), hold.value()));
        return values;
    }

    public static Map<String, Object> byPoint(List<List<Object>> tuples) {
        Map<String, Object> values = new TreeMap<>();
        tuples.forEach(tuple -> values.put(tuple.get(0).toString(), tuple.get(1)));
        return values;
    }
}
