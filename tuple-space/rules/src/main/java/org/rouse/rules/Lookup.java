package org.rouse.rules;

import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/** A value in an expression that only a site can give. The expression has a made-up variable in its place. */
public sealed interface Lookup {
    /** The device, glob or setting, which may hold placeholders. */
    String name();

    /** Whether the site's tables fix it. Any other is read from a bag, by a line of its own. */
    default boolean isConstant() {
        return this instanceof Label || this instanceof Has;
    }

    /** {@code label of DEVICE ("heading") default VALUE}. */
    record Label(String name, String heading, @Nullable Value fallback) implements Lookup {}

    /** {@code has GLOB}. */
    record Has(String name) implements Lookup {}

    /** {@code setpoint NAME} or {@code schedule NAME}. */
    record OfSetting(String name, String kind) implements Lookup {}

    /** {@code avg of GLOB (...)}. The aggregate has no devices yet, and its quorum may be a percentage of them. */
    record Total(String name, Where where, Aggregate aggregate, boolean quorumIsPercent) implements Lookup {}
}
