package org.rouse.site;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * The topics of a device at its gateway's broker, and the JSON field of each point by its name. A field's path is written as {@code a.b[0].c}.
 *
 * @param stamp the field that has the time of the device's own last transmission; if it is empty, every live message counts
 * @param verbatim the site says that the bridge publishes only what the device has sent
 * @param maxAge for how long a report stands for the device
 * @param extras what every command carries beside its value, by path
 */
public record MqttLink(
        String stateTopic,
        String commandTopic,
        String stamp,
        boolean verbatim,
        Duration maxAge,
        SortedMap<String, Value> extras,
        SortedMap<String, Field> fields)
        implements WiredLink {
    /** A point's place in a report and, if it is an actuator, in a command. */
    public record Field(
            String path,
            String commandPath,
            @Nullable Words words,
            @Nullable BigDecimal tolerance) {}

    /** What a device has in place of JSON's booleans, such as "ON" and "OFF". */
    public record Words(Value forTrue, Value forFalse) {}
}
