package org.rouse.client;

import org.jspecify.annotations.Nullable;

/**
 * A device's drain beyond its schedule. It is an estimate from the {@code parts} and {@code samples} that its building's
 * leader has counted; only {@code low} is the device's own word.
 */
public record Battery(
        String device,
        boolean low,
        double estimatedUa,
        double allowanceUa,
        long parts,
        long samples,
        long countedS,
        @Nullable String drainedBy,
        double drainedShare) {}
