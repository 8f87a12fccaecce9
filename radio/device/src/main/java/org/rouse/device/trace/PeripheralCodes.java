package org.rouse.device.trace;

/**
 * The first byte of a message between an emulated chip and the computer that plays its radio, sensors and outputs. Each
 * message follows its length in two bytes, and its fields are those of {@link BoardCodec}.
 */
public final class PeripheralCodes {
    // To the chip. At power-on it is told of each sensor's sample and each output's position, and then that it is
    // ready.
    /** A reading. */
    public static final int SAMPLE = 1;
    /** A point and a value. */
    public static final int POSITION = 2;
    /** The radio's payload limit. */
    public static final int READY = 3;
    /** A frame. */
    public static final int ARRIVED = 4;
    /** A flag for a call that names the device or its cell, and then each group that it names, in four bytes. */
    public static final int CALL = 5;
    /** A frame, and a flag for one that has left. */
    public static final int SENT = 6;

    // From the chip.
    /** A frame. */
    public static final int SEND = 7;
    /** A point and a value. */
    public static final int DRIVE = 8;
    /** Nothing more. A lock is in flash. */
    public static final int LOCKED = 9;

    private PeripheralCodes() {}
}
