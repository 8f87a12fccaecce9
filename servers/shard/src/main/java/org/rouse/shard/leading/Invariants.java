package org.rouse.shard.leading;

/**
 * Checks of a leader's own logic, which stay on in production. A broken one is an internal error, so the leader steps down
 * before it can act on it. Each costs a comparison or two, and builds no text unless it fails.
 */
public final class Invariants {
    private Invariants() {}

    /** Throws unless the invariant holds. {@code statement} says it in words. */
    public static void check(boolean holds, String statement) {
        if (!holds) {
            throw new IllegalStateException("an invariant is broken: " + statement);
        }
    }
}
