package org.rouse.launch.fleet;

/** The cluster could not be started or kept going. The message says why, and which log has more. */
public final class RunFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RunFailure(String why) {
        super(why);
    }
}
