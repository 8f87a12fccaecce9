package org.rouse.bacnet.client;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.site.BacnetType;

/**
 * A controller as it lists itself, or as a file lists it. A text that is not known is empty.
 *
 * @param otherTypes how many objects it has of each type that cannot be a point, by the type's number
 */
public record ListedController(
        int device,
        String name,
        @Nullable BacnetAddress address,
        List<ListedObject> objects,
        SortedMap<Integer, Integer> otherTypes) {
    public ListedController(int device, String name, @Nullable BacnetAddress address) {
        this(device, name, address, new ArrayList<>(), new TreeMap<>());
    }

    /** An object that can be a point. */
    public record ListedObject(
            BacnetType type,
            int instance,
            String name,
            String description,
            String unit,
            String states,
            @Nullable BigDecimal min,
            @Nullable BigDecimal max,
            boolean commandable) {}
}
