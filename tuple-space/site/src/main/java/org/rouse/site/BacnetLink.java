package org.rouse.site;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway finds a BACnet controller, and the object of each point by its name.
 *
 * @param host that of the controller or its router; with null the gateway asks who has the {@code device} number
 * @param network zero unless the controller is behind a router, where its address is {@code macHex}
 * @param slots of the priority array: that of the base value, and then one for each level of hold from comfort to safety
 */
public record BacnetLink(
        int device,
        @Nullable UdpAddress host,
        int network,
        String macHex,
        List<Integer> slots,
        Duration timeout,
        boolean polled,
        SortedMap<String, Mapped> objects)
        implements WiredLink {
    /** The next number stands for any device. */
    public static final int LAST_INSTANCE = 4_194_302;

    /** A point's object. An actuator that is {@code commandable} has a priority array. */
    public record Mapped(
            BacnetType type,
            int instance,
            boolean commandable,
            @Nullable BigDecimal tolerance,
            InDoubt inDoubt) {}
}
