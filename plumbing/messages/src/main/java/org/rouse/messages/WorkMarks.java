package org.rouse.messages;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.LogPlace;
import org.rouse.messages.proto.WorkMark;

/**
 * The rules by which a witness and a building's only member compare their marks. A mark names only what was committed, and so synced.
 * A member's own disk is therefore never behind one, however it stopped.
 */
public final class WorkMarks {
    private static final Comparator<LogPlace> ORDER =
            Comparator.comparingLong(LogPlace::getTerm).thenComparingLong(LogPlace::getIndex);

    private WorkMarks() {}

    /** Places can be compared only along one history. */
    public static boolean isBeyond(LogPlace place, LogPlace other) {
        return ORDER.compare(place, other) > 0;
    }

    public static LogPlace earlier(LogPlace one, LogPlace other) {
        return isBeyond(one, other) ? other : one;
    }

    public static LogPlace later(LogPlace one, LogPlace other) {
        return isBeyond(one, other) ? one : other;
    }

    /** Whether {@code seen} is work of another life, for which the member of {@code own} has not accounted. */
    private static boolean speaksAgainst(WorkMark seen, WorkMark own) {
        return own.hasFound() && isBeyond(seen.getReached(), own.getFound());
    }

    /** Whether a witness takes {@code told} in place of {@code kept}. It never gives up a mark to the disk that this speaks against. */
    public static boolean replaces(WorkMark told, @Nullable WorkMark kept) {
        return kept == null
                || (kept.getLife() == told.getLife()
                        ? isBeyond(told.getReached(), kept.getReached())
                        : !speaksAgainst(kept, told));
    }
}
