package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster turned the request away, and making it again will not help. */
public final class RejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final boolean outOfReach;
    private final transient List<String> mistakes;

    RejectedException(int status, String message, List<String> mistakes) {
        this(status, null, message, mistakes);
    }

    RejectedException(int status, @Nullable String error, String message, List<String> mistakes) {
        super(message);
        outOfReach = "out_of_reach".equals(error);
        this.status = status;
        this.mistakes = mistakes;
    }

    /** Whether it concerns a site whose line is down, for which nobody should wait. */
    boolean isOutOfReach() {
        return outOfReach;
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
