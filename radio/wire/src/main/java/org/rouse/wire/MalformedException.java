package org.rouse.wire;

/** Bytes that do not follow their format. Whoever reads them drops them whole, and counts that. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message, null, false, false);
    }
}
