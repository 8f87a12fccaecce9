package org.rouse.device.commit;

import java.util.function.LongSupplier;

/**
 * When a committed part's stage started.
 *
 * @param shared the stage's timed holds count from then
 * @param exact the age is known to within a fraction of a second
 * @param ageMs how long ago that was. It is asked when the part is applied, which an earlier lock may delay
 */
public record Start(boolean shared, boolean exact, LongSupplier ageMs) {
    public Start(boolean shared, LongSupplier ageMs) {
        this(shared, true, ageMs);
    }
}
