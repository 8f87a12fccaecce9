package org.rouse.coordinator;

/** The token that a request was made with has been revoked since it was let in. */
public final class RevokedException extends RuntimeException {
    public static final String WHY = "this token has been revoked; ask an admin for another";

    private static final long serialVersionUID = 1;

    public RevokedException() {
        super(WHY);
    }
}
