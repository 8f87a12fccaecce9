package org.rouse.bacnet.codec;

/** Bytes that are not the BACnet that they claim to be. It has no stack trace, since a flood of them must be cheap. */
public final class BadPacketException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BadPacketException(String why) {
        super(why, null, false, false);
    }
}
