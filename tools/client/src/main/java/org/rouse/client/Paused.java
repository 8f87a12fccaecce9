package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A paused building. Of its devices with actuators or slots, some agree with the store and some have yet to answer. */
public record Paused(
        String building,
        int epoch,
        String by,
        String why,
        String since,
        int agreeing,
        int waiting,
        List<Finding> findings) {

    /** {@code kind} is differs, blank, unheard, refuses or held. {@code stored} is the store's value as a rule would write it. */
    public record Finding(
            String device,
            String kind,
            @Nullable String point,
            @Nullable String stored) {}
}
