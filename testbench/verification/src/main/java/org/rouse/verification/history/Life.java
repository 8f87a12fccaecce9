package org.rouse.verification.history;

import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;

/** One tuple of a store bag, a slot or an actuator, from the commit that put it to the one that took or replaced it. */
public final class Life {
    private final Tuple tuple;
    private final @Nullable Commit putter;
    private final long putNumber;
    private @Nullable Commit remover;
    private long removeNumber;

    Life(Tuple tuple, @Nullable Commit putter, long putNumber) {
        this.tuple = tuple;
        this.putter = putter;
        this.putNumber = putNumber;
    }

    public Tuple tuple() {
        return tuple;
    }

    /** Null for a tuple that the site starts with. */
    public @Nullable Commit putter() {
        return putter;
    }

    /** Null if it is still there at the end. */
    public @Nullable Commit remover() {
        return remover;
    }

    /** Whether a device holds it once it has applied the parts below this number. */
    public boolean isHeldBelow(long floor) {
        return (putter == null || putNumber < floor) && (remover == null || removeNumber >= floor);
    }

    long putNumber() {
        return putNumber;
    }

    void remove(Commit commit, long number) {
        if (remover == null) {
            remover = commit;
            removeNumber = number;
        }
    }
}
