package org.rouse.bacnet.codec;

import java.util.List;
import java.util.Map;

/** An error's class and code, as the standard numbers them. */
public record BacnetError(int errorClass, int code) implements PropertyResult {
    public static final BacnetError DEVICE_BUSY = new BacnetError(0, 3);
    public static final BacnetError OPERATIONAL_PROBLEM = new BacnetError(0, 25);
    public static final BacnetError UNKNOWN_OBJECT = new BacnetError(1, 31);
    public static final BacnetError NOT_SUPPORTED = new BacnetError(1, 45);
    public static final BacnetError INVALID_DATA_TYPE = new BacnetError(2, 9);
    public static final BacnetError UNKNOWN_PROPERTY = new BacnetError(2, 32);
    public static final BacnetError VALUE_OUT_OF_RANGE = new BacnetError(2, 37);
    public static final BacnetError WRITE_ACCESS_DENIED = new BacnetError(2, 40);
    public static final BacnetError INVALID_ARRAY_INDEX = new BacnetError(2, 42);
    public static final BacnetError NOT_AN_ARRAY = new BacnetError(2, 50);
    public static final BacnetError NO_SPACE = new BacnetError(3, 19);

    /** Configuration-in-progress, device-busy and busy. */
    private static final List<Integer> BUSY_CODES = List.of(2, 3, 82);

    private static final Map<BacnetError, String> NAMES = Map.of(
            DEVICE_BUSY,
            "device-busy",
            OPERATIONAL_PROBLEM,
            "operational-problem",
            UNKNOWN_OBJECT,
            "unknown-object",
            INVALID_DATA_TYPE,
            "invalid-data-type",
            UNKNOWN_PROPERTY,
            "unknown-property",
            VALUE_OUT_OF_RANGE,
            "value-out-of-range",
            WRITE_ACCESS_DENIED,
            "write-access-denied");

    /** Some services wrap the pair in a constructed tag. */
    static BacnetError read(List<Tag> tags) {
        TagReader pair =
                new TagReader(new TagReader(tags).optional(0).map(Tag::children).orElse(tags));
        return new BacnetError(pair.application().small(), pair.application().small());
    }

    /** Whether it only says "not now". */
    @Override
    public boolean isBusy() {
        return BUSY_CODES.contains(code);
    }

    List<Tag> encoded() {
        return List.of(Tag.ofEnumerated(errorClass), Tag.ofEnumerated(code));
    }

    @Override
    public String toString() {
        return NAMES.getOrDefault(this, "error " + code + " of class " + errorClass);
    }
}
