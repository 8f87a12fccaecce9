package org.rouse.coordinator;

/** There is no answer yet. The request may or may not have taken effect, and it is safe to make it again. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String why) {
        super(why);
    }
}
