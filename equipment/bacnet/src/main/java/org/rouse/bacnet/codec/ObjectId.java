package org.rouse.bacnet.codec;

import org.rouse.site.BacnetLink;
import org.rouse.site.BacnetType;

/** Names an object within its device. */
public record ObjectId(int type, int instance) {
    public static final int DEVICE = 8;
    /** A device takes this for its own Device object. */
    public static final ObjectId ANY_DEVICE = device(BacnetLink.LAST_INSTANCE + 1);

    private static final int INSTANCE_BITS = 22;

    public static ObjectId device(int instance) {
        return new ObjectId(DEVICE, instance);
    }

    static ObjectId of(int bits) {
        return new ObjectId(bits >>> INSTANCE_BITS, bits & ((1 << INSTANCE_BITS) - 1));
    }

    int bits() {
        return type << INSTANCE_BITS | instance;
    }

    public PropertyRef property(int property) {
        return new PropertyRef(this, property, PropertyRef.WHOLE);
    }

    @Override
    public String toString() {
        return BacnetType.of(type)
                        .map(BacnetType::toString)
                        .orElse(type == DEVICE ? "device" : "object of type " + type + ",")
                + " " + instance;
    }
}
