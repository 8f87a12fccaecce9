package org.rouse.bacnet.codec;

import java.util.ArrayList;
import java.util.List;

/** A property of an object, or one element of it if it is an array. Element 0 is the array's length. */
public record PropertyRef(ObjectId object, int property, long index) {
    public static final long WHOLE = -1;

    public static final int ALL = 8;
    public static final int APDU_SEGMENT_TIMEOUT = 10;
    public static final int APDU_TIMEOUT = 11;
    public static final int APPLICATION_SOFTWARE_VERSION = 12;
    public static final int COV_INCREMENT = 22;
    public static final int DESCRIPTION = 28;
    public static final int DEVICE_ADDRESS_BINDING = 30;
    public static final int EVENT_STATE = 36;
    public static final int FIRMWARE_REVISION = 44;
    public static final int MAX_APDU_LENGTH = 62;
    public static final int MAX_PRESENT_VALUE = 65;
    public static final int MIN_PRESENT_VALUE = 69;
    public static final int MODEL_NAME = 70;
    public static final int APDU_RETRIES = 73;
    public static final int NUMBER_OF_STATES = 74;
    public static final int OBJECT_IDENTIFIER = 75;
    public static final int OBJECT_LIST = 76;
    public static final int OBJECT_NAME = 77;
    public static final int OBJECT_TYPE = 79;
    public static final int OPTIONAL = 80;
    public static final int OUT_OF_SERVICE = 81;
    public static final int POLARITY = 84;
    public static final int PRESENT_VALUE = 85;
    public static final int PRIORITY_ARRAY = 87;
    public static final int OBJECT_TYPES_SUPPORTED = 96;
    public static final int SERVICES_SUPPORTED = 97;
    public static final int PROTOCOL_VERSION = 98;
    public static final int RELIABILITY = 103;
    public static final int RELINQUISH_DEFAULT = 104;
    public static final int REQUIRED = 105;
    public static final int SEGMENTATION_SUPPORTED = 107;
    public static final int STATE_TEXT = 110;
    public static final int STATUS_FLAGS = 111;
    public static final int SYSTEM_STATUS = 112;
    public static final int UNITS = 117;
    public static final int VENDOR_IDENTIFIER = 120;
    public static final int VENDOR_NAME = 121;
    public static final int PROTOCOL_REVISION = 139;
    public static final int DATABASE_REVISION = 155;

    /** The length of a priority array. */
    public static final int SLOTS = 16;

    // The bits of the status flags.
    public static final int IN_ALARM_FLAG = 0;
    public static final int FAULT_FLAG = 1;
    public static final int OVERRIDDEN_FLAG = 2;
    public static final int OUT_OF_SERVICE_FLAG = 3;

    public PropertyRef at(long element) {
        return new PropertyRef(object, property, element);
    }

    /** From a property under this context tag, and perhaps an index under the next. */
    static PropertyRef read(ObjectId object, TagReader tags, int first) {
        return new PropertyRef(
                object,
                tags.context(first).small(),
                tags.optional(first + 1).map(Tag::unsigned).orElse(WHOLE));
    }

    /** From the three context tags with which ReadProperty and WriteProperty begin. */
    static PropertyRef read(TagReader tags) {
        return read(tags.context(0).objectId(), tags, 1);
    }

    List<Tag> tags(int first) {
        List<Tag> tags = new ArrayList<>(List.of(Tag.ofUnsigned(property).in(first)));
        if (index != WHOLE) {
            tags.add(Tag.ofUnsigned(index).in(first + 1));
        }
        return tags;
    }

    List<Tag> tagsWithObject(Tag... then) {
        List<Tag> tags = tags(1);
        tags.add(0, Tag.of(object).in(0));
        tags.addAll(List.of(then));
        return tags;
    }
}
