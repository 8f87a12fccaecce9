package org.rouse.coordinator;

/** A site that the request concerns cannot be reached, so asking again at once is of no use. The message says how much was done. */
public final class OutOfReachException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OutOfReachException(String what) {
        super(what);
    }
}
