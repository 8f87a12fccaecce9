package org.rouse.rules.matching;

import org.rouse.tuples.Pattern;

/** Where a search had to turn back. If the tuples that fit change in this way, a choice that it gave up may be the right one. */
public record DeadEnd(String bag, Pattern pattern, Kind kind) {
    /** Why it turned back. */
    public enum Kind {
        /** No further tuple fitted, and a put could bring one. */
        RAN_OUT,
        /** A tuple was in the way of a {@code none}, and could be taken. */
        BLOCKED
    }

    /** Whether this effect in its bag could open it. */
    public boolean isOpenedBy(Effect effect) {
        return kind == Kind.RAN_OUT ? putsAFit(effect) : takesAFit(effect);
    }

    /** Whether this effect in its bag could be what closed it. */
    public boolean isClosedBy(Effect effect) {
        return kind == Kind.RAN_OUT ? takesAFit(effect) : putsAFit(effect);
    }

    private boolean putsAFit(Effect effect) {
        return effect instanceof Effect.Put put && pattern.fits(put.entry().tuple());
    }

    private boolean takesAFit(Effect effect) {
        return effect instanceof Effect.Take take && pattern.fits(take.entry().tuple());
    }
}
