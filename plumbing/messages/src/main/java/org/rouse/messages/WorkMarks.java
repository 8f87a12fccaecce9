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

    /** Whether {@code seen} is work that the member of {@code own} did not find on its disk. */
    public static boolean speaksAgainst(WorkMark seen, WorkMark own) {
        return own.hasFound()
                && seen.getLife() != own.getLife()
                && ORDER.compare(seen.getReached(), own.getFound()) > 0;
    }

    /** Whether a witness takes {@code told} in place of {@code kept}. It never gives up a mark to the disk that this speaks against. */
    public static boolean replaces(WorkMark told, @Nullable WorkMark kept) {
        return kept == null
                || (kept.getLife() == told.getLife()
                        ? ORDER.compare(told.getReached(), kept.getReached()) > 0
                        : !speaksAgainst(kept, told));
    }
}
