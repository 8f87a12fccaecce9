package org.rouse.tuples;

/** The ids of a device's tuples, which the device and its shard each work out alone and agree on. */
public final class DeviceTupleIds {
    private static final int SAMPLE_BITS = 40;
    private static final int OP_BITS = 8;

    private DeviceTupleIds() {}

    /** A sensor's reading or an event. */
    public static long sampled(int incarnation, long sampleNumber) {
        return -(((long) incarnation << SAMPLE_BITS) | sampleNumber);
    }

    /** A tuple put by the op at {@code opIndex} of the device's part with this number. */
    public static long put(long number, int opIndex) {
        return (number << OP_BITS) | opIndex;
    }

    /** Of the part that put the tuple. */
    public static long partNumber(long id) {
        return id >> OP_BITS;
    }

    /** The first tuple of an actuator or slot. */
    public static long initial(int point) {
        return put(0, point);
    }

    /** Whether it is the id of a reading or an event, in whatever bag. */
    public static boolean isSampled(long id) {
        return id <= sampled(1, 0);
    }

    /** The incarnation of the device that took this reading or event. */
    public static int incarnation(long id) {
        return (int) (-id >> SAMPLE_BITS);
    }

    public static long sampleNumber(long id) {
        return -id & ((1L << SAMPLE_BITS) - 1);
    }
}
