package org.rouse.client;

import java.util.List;

/** The cluster turned the request away, and making it again will not help. */
public final class RejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final transient List<String> mistakes;

    RejectedException(int status, String message, List<String> mistakes) {
        super(message);
        this.status = status;
        this.mistakes = mistakes;
    }

    /** The HTTP status. */
    public int status() {
        return status;
    }

    /** Of a site: each with its file, line and cause. */
    public List<String> mistakes() {
        return mistakes;
    }
}
