package org.rouse.shard.firing;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;
import org.rouse.platform.Loop;
import org.rouse.shard.leading.Tenure;

/** Holds a rule back after an abort, and when it keeps setting itself off. */
final class Pace {
    private static final long FIRST_PAUSE_US = 40_000;
    private static final long LONGEST_PAUSE_US = 2_000_000;
    private static final long LONGEST_PAUSE_AFTER_RADIO_US = 60_000_000;
    private static final int LONGEST_CASCADE = 32;
    private static final long THROTTLED_EVERY_US = 1_000_000;

    private final Tenure tenure;
    private final Runnable onResume;
    private final Runnable resume = this::resume;
    private Loop.@Nullable Timer pause;
    private int failures;
    private long startedUs = Long.MIN_VALUE / 2;
    /** How many firings in a row, each set off by the one before, have led to this rule's next. */
    private int cascade;

    private long throttledSinceUs;
    private long throttledLastUs = Long.MIN_VALUE / 2;

    Pace(Tenure tenure, Runnable onResume) {
        this.tenure = tenure;
        this.onResume = onResume;
    }

    /** Whether a firing may start now. If not, the rule is looked at again when one may. */
    boolean permits() {
        long restUs = isThrottled() ? startedUs + THROTTLED_EVERY_US - tenure.steadyUs() : 0;
        if (pause == null && restUs > 0) {
            pause = tenure.agenda().after(restUs, resume);
            throttledSinceUs = throttledSinceUs() != null ? throttledSinceUs : tenure.steadyUs();
            throttledLastUs = tenure.steadyUs();
        }
        if (pause != null) {
            return false;
        }
        startedUs = tenure.steadyUs();
        return true;
    }

    /** Returns the length of the cascade that the firing ended. */
    int committed() {
        int length = cascade;
        failures = 0;
        cascade = 0;
        return length;
    }

    /** An abort that woke nobody is cheap, so the rule tries again soon, and at once if the bag to blame has news. */
    void aborted(Decision decision, boolean reachedDevices) {
        long longestUs = reachedDevices && decision.getReason() != Reason.UNREACHABLE
                ? LONGEST_PAUSE_AFTER_RADIO_US
                : LONGEST_PAUSE_US;
        long pauseUs =
                Math.min(longestUs, FIRST_PAUSE_US << Math.min(failures++, 20)) - (tenure.steadyUs() - startedUs);
        if (pause == null && pauseUs > 0) {
            pause = tenure.agenda().after(pauseUs, resume);
            if (!reachedDevices) {
                tenure.wakeups().add(decision.getBag(), resume);
            }
        }
    }

    /** The next match starts with a clean slate. */
    void matchEnded() {
        failures = 0;
        cascade = 0;
        if (pause != null) {
            pause.cancel();
            pause = null;
        }
    }

    /** A firing that had so many before it has put what this rule watches. */
    void setOffAfter(int length) {
        cascade = Math.min(length + 1, LONGEST_CASCADE);
    }

    /** Since when it has been held back for looping, or null if it is not. */
    @Nullable
    Long throttledSinceUs() {
        return tenure.steadyUs() - throttledLastUs < 10 * THROTTLED_EVERY_US ? throttledSinceUs : null;
    }

    private boolean isThrottled() {
        return cascade >= LONGEST_CASCADE;
    }

    private void resume() {
        if (pause != null) {
            pause.cancel();
            pause = null;
            onResume.run();
        }
    }
}
