package org.rouse.client;

import org.jspecify.annotations.Nullable;

/**
 * A device's drain beyond its schedule. It is an estimate from the {@code parts} and {@code samples} that its building's
 * leader has counted; only {@code low} is the device's own word. {@code fitted} and {@code due} are dates such as 2027-01-05, if the site gives the first.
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
        double drainedShare,
        @Nullable String fitted,
        @Nullable String due) {}
