package org.rouse.record;

/** A record's files are missing or malformed. The message says which, where and why. */
public final class BadRecordException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public BadRecordException(String message) {
        super(message);
    }

    public BadRecordException(String message, Throwable cause) {
        super(message, cause);
    }
}
