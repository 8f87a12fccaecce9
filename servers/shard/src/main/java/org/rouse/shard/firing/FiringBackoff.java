package org.rouse.shard.firing;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;
import org.rouse.platform.Loop;
import org.rouse.rules.Priority;
import org.rouse.shard.leading.LeaderContext;

/**
 * Holds a rule back after an abort, or for as long as something else asks.
 *
 * <p>The pause after an abort doubles with each failure of one match, but stays short enough for the rule to be back within
 * ten seconds of the cause's end. Only a device's refusal is waited out for longer, because the device reports its end.
 */
final class FiringBackoff {
    private static final long FIRST_PAUSE_US = 40_000;
    private static final long LONGEST_PAUSE_US = 2_000_000;
    private static final long LONGEST_PAUSE_AFTER_RADIO_US = 6_000_000;
    private static final long LONGEST_WAIT_FOR_NEWS_US = 60_000_000;
    private final LeaderContext context;

    private final RandomGenerator random;
    private final Priority priority;
    private final Runnable onResume;
    private final Runnable onNews = this::hearNews;
    private Loop.@Nullable Timer pause;
    /** News of the bag to blame ends the pause, but not before this time. */
    private long earliestUs;

    private @Nullable String blamed;
    private int failures;
    /** Counted apart, so that attempts which only waited out a trouble do not lengthen the pause after a real round. */
    private int failuresOnTheRadio;

    private long startedUs = Long.MIN_VALUE / 2;

    FiringBackoff(LeaderContext context, RandomGenerator random, Priority priority, Runnable onResume) {
        this.context = context;

        this.random = random;
        this.priority = priority;
        this.onResume = onResume;
    }

    /**
     * Whether a firing may start now. If not, the rule is looked at again when one may.
     *
     * @param waitUs how long it has to wait for other reasons
     */
    boolean permits(long waitUs) {
        if (pause == null && waitUs > 0) {
            pauseFor(waitUs);
        }
        startedUs = pause == null ? context.steadyUs() : startedUs;
        return pause == null;
    }

    void committed() {
        failures = 0;
        failuresOnTheRadio = 0;
    }

    /** The releases of a {@code wide} rule fill the channel for a while, and would make its next round late too. */
    void aborted(Decision decision, boolean reachedDevices, boolean wide) {
        long doubledUs = FIRST_PAUSE_US << Math.min(reachedDevices ? failuresOnTheRadio++ : failures++, 20);
        long tookUs = context.steadyUs() - startedUs;
        if (pause != null) {
            return;
        }
        if (!reachedDevices) {
            // It woke nobody, so waiting inside the attempt was as good as a pause.
            pauseUntilNews(decision.getBag(), 0, jittered(Math.min(doubledUs, LONGEST_PAUSE_US)) - tookUs);
        } else if (decision.getReason() == Reason.NOK && context.plan().owns(decision.getBag())) {
            long pauseUs = jittered(Math.min(doubledUs, LONGEST_WAIT_FOR_NEWS_US));
            pauseUntilNews(decision.getBag(), jittered(LONGEST_PAUSE_AFTER_RADIO_US), pauseUs);
        } else {
            // Attempts that ran out of time together have crowded the channel, and must not all come back together.
            long spreadUs = priority == Priority.SAFETY && !wide ? doubledUs : Math.max(doubledUs, tookUs / 2);
            pauseFor(jittered(Math.min(spreadUs, LONGEST_PAUSE_AFTER_RADIO_US)));
        }
    }

    /** The failures so far were those of another match, such as an event that has expired. */
    void forgetFailures() {
        failures = 0;
        failuresOnTheRadio = 0;
        endPause();
    }

    private long jittered(long mostUs) {
        return mostUs / 2 + random.nextLong(mostUs / 2 + 1);
    }

    private void pauseUntilNews(String bag, long leastUs, long mostUs) {
        if (mostUs > 0) {
            pauseFor(mostUs);
        }
        if (mostUs > leastUs) {
            earliestUs = context.steadyUs() + leastUs;
            blamed = bag;
            context.wakeups().add(bag, onNews);
        }
    }

    private void hearNews() {
        long leftUs = earliestUs - context.steadyUs();
        endPause();
        if (leftUs > 0) {
            pauseFor(leftUs);
        } else {
            onResume.run();
        }
    }

    private void pauseFor(long us) {
        pause = context.agenda().after(us, () -> {
            endPause();
            onResume.run();
        });
    }

    private void endPause() {
        if (pause != null) {
            pause.cancel();
            pause = null;
        }
        if (blamed != null) {
            context.wakeups().remove(blamed, onNews);
            blamed = null;
        }
    }
}
