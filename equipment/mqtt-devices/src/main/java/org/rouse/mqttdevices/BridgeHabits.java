package org.rouse.mqttdevices;

import java.util.Optional;
import java.util.function.Function;

/**
 * What a bridge may put into a device's messages that the device has not just sent. Each habit comes with what to do about it.
 *
 * @param cache it may repeat the last value of every field whenever the device transmits anything
 * @param echo it may publish a command to this actuator as the device's state
 * @param repeats what it may publish under a stamp that it has used
 */
record BridgeHabits(Optional<String> cache, Function<MappedField, Optional<String>> echo, Repeats repeats) {
    enum Repeats {
        NOTHING,
        /** Fields as it last published them. */
        PUBLISHED,
        /** All that it has ever had of the device, at any time, and so perhaps from before the gateway listened. */
        EVERYTHING
    }

    static final BridgeHabits VERBATIM = new BridgeHabits(Optional.empty(), field -> Optional.empty(), Repeats.NOTHING);

    /** The row's stamp vouches for its sensors, and nothing for its actuators. */
    static final BridgeHabits UNKNOWN = new BridgeHabits(
            Optional.empty(),
            field -> Optional.of(
                            "its bridge may publish commands as if they were its state; if it does not, write yes under mqtt_verbatim in devices.csv")
                    .filter(advice -> field.isActuator()),
            Repeats.PUBLISHED);

    /** Why no report of this actuator can be believed. */
    Optional<String> objectionTo(MappedField actuator) {
        return cache.or(() -> echo.apply(actuator));
    }
}
