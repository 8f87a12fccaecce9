package org.rouse.verification.history;

import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;

/** One stretch for which a device held a lock. */
public final class LockSpan {
    private final DeviceLine taken;
    private @Nullable DeviceLine ended;

    LockSpan(DeviceLine taken) {
        this.taken = taken;
    }

    public DeviceLine taken() {
        return taken;
    }

    /** The {@code unlock} or {@code wipe} that ended it, or null if it outlasted the run. */
    public @Nullable DeviceLine ended() {
        return ended;
    }

    public long endUs(long endOfRunUs) {
        return ended == null ? endOfRunUs : ended.atUs();
    }

    public boolean wiped() {
        return ended != null && ended.event() == DeviceLine.Event.WIPE;
    }

    void end(DeviceLine line) {
        ended = line;
    }
}
