package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hold on an actuator's output. Times are microseconds since 1970.
 *
 * @param value a String, Boolean or BigDecimal
 * @param inForce no other hold stands above it
 * @param pending its device has yet to confirm it
 * @param untilUs null if it lasts until its release
 */
public record Hold(
        String device,
        String point,
        Object value,
        String priority,
        @Nullable String owner,
        boolean inForce,
        boolean pending,
        @Nullable Long sinceUs,
        @Nullable Long untilUs) {
    public Hold {
        value = Bag.decimals(List.of(value)).get(0);
    }

    /** The line that ends it, in a transaction of its priority. */
    public String release() {
        return "release " + device + " (\"" + point.replace("\\", "\\\\").replace("\"", "\\\"") + "\")"
                + (owner == null ? "" : " as " + owner);
    }
}
