package org.rouse.site;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * A limit alarm on one sensor. It has one or both of {@code above} and {@code below}, or else {@code equalTo}.
 *
 * @param name its row's name, a colon and the device
 */
public record AlarmLimit(
        String name,
        String device,
        String point,
        @Nullable Value above,
        @Nullable Value below,
        @Nullable Value equalTo,
        Value deadband,
        Duration delay,
        String text) {}
