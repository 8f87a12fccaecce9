package org.rouse.shard.firing;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;
import org.rouse.platform.Loop;
import org.rouse.rules.Priority;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Cascade;
import org.rouse.shard.proto.Fact;

/**
 * Holds a rule back after an abort, and when it keeps setting itself off.
 *
 * <p>The pause after an abort doubles with each failure of one match, but stays short enough for the rule to be back within
 * ten seconds of the cause's end. Only a device's refusal is waited out for longer, because the device reports its end.
 */
final class FiringBackoff {
    private static final long FIRST_PAUSE_US = 40_000;
    private static final long LONGEST_PAUSE_US = 2_000_000;
    private static final long LONGEST_PAUSE_AFTER_RADIO_US = 6_000_000;
    private static final long LONGEST_WAIT_FOR_NEWS_US = 60_000_000;
    private static final long LONGEST_ASIDE_US = 20_000_000;
    private static final int LONGEST_CASCADE = 32;
    private static final long THROTTLED_EVERY_US = 1_000_000;
    /** A loop that wakes devices slows down to this, at which it costs about their allowance. */
    private static final long SLOWEST_THROTTLE_US = 120_000_000;

    private static final long SLOWS_FURTHER_AFTER_US = 30_000_000;

    /** Most cascades are shorter than this, and are not worth a fact. */
    private static final int SHORTEST_LOGGED_CASCADE = 2;
    /** A loop that a change of leader has broken off turns again within this time of the new leader's start. */
    private static final long INHERITS_FOR_US = 10_000_000;

    private static final long LONGEST_BREAK_US = 60_000_000;
    /** In a loop of several rules each loses its match at every turn. The loop is over once the next is this late. */
    private static final long OVERDUE_US = 2_000_000;

    private final LeaderContext context;
    private final long rule;
    private final RandomGenerator random;
    private final Priority priority;
    private final Runnable onResume;
    private final Runnable onNews = this::hearNews;
    private Loop.@Nullable Timer pause;
    /** News of the bag to blame ends the pause, but not before this time. */
    private long earliestUs;

    private @Nullable String blamed;
    private boolean standsAside;
    private int failures;
    private long startedUs = Long.MIN_VALUE / 2;
    private long committedUs = Long.MIN_VALUE / 2;
    /** How many firings in a row, each set off by the one before, have led to this rule's next. */
    private int cascade;

    private long throttledEveryUs = THROTTLED_EVERY_US;
    private long throttledSinceUs;
    private long throttledLastUs = Long.MIN_VALUE / 2;

    private long inheritsUntilUs;
    private boolean wasIdle;
    /** Another shard has set it off, and a change of leader may have cost that shard the count. */
    private boolean countMayBeLost;

    /** The count of its next firing may be too short. */
    private boolean doubted;

    private Loop.@Nullable Timer strikingOff;

    /** How far the count that comes with a change can be trusted. */
    enum Count {
        WHOLE,
        /** A change of leader may have cut it short on its way to the firing of this shard that hands it on. */
        DOUBTED,
        DOUBTED_ABROAD;

        static Count fromAbroad(boolean isWhole) {
            return isWhole ? WHOLE : DOUBTED_ABROAD;
        }
    }

    FiringBackoff(LeaderContext context, long rule, RandomGenerator random, Priority priority, Runnable onResume) {
        this.context = context;
        this.rule = rule;
        inheritsUntilUs = context.steadyUs() + INHERITS_FOR_US;
        this.random = random;
        this.priority = priority;
        this.onResume = onResume;
    }

    /**
     * Whether a firing may start now. If not, the rule is looked at again when one may.
     *
     * @param rationedUs how long the batteries of its devices ask it to wait
     */
    boolean permits(long rationedUs) {
        if (strikingOff != null) {
            strikingOff.cancel();
            strikingOff = null;
        }
        inherit();
        long restUs = isThrottled() ? startedUs + throttledEveryUs - context.steadyUs() : 0;
        // A loop whose turns take longer than its pace never has to wait for that, and never rests either.
        boolean isRestless = isThrottled() && context.steadyUs() - committedUs < THROTTLED_EVERY_US / 2;
        if (pause == null && (restUs > 0 || isRestless)) {
            throttledSinceUs = throttledSinceUs() != null ? throttledSinceUs : context.steadyUs();
            throttledLastUs = context.steadyUs();
        }
        if (pause == null && restUs > 0) {
            pauseFor(restUs);
        }
        if (pause == null && rationedUs > 0) {
            pauseFor(rationedUs);
        }
        if (pause != null) {
            return false;
        }
        throttledEveryUs = isThrottled() ? throttledEveryUs : THROTTLED_EVERY_US;
        startedUs = context.steadyUs();
        bequeath();
        return true;
    }

    /**
     * The first firing under a new leader is taken for the next turn of a loop that was running under the last, if its match was
     * there already or that loop may have set it off.
     */
    private void inherit() {
        Cascade last = context.steadyUs() < inheritsUntilUs
                ? context.state().rule(rule).cascade()
                : null;
        doubted |= inheritsUntilUs != Long.MIN_VALUE && !wasIdle;
        inheritsUntilUs = Long.MIN_VALUE;
        if (last == null || !isLive(last) || (wasIdle && !goesOnFrom(last))) {
            return;
        }
        setOffAfter(Math.max(cascade - 1, last.getLength()), Count.DOUBTED);
        // It may be a new match after all, which a safety rule must not sit on.
        throttledEveryUs = priority == Priority.SAFETY ? THROTTLED_EVERY_US : last.getEveryUs();
        startedUs = Math.min(last.getSteadyUs(), context.steadyUs());
        if (last.hasThrottledSinceUs()) {
            throttledSinceUs = last.getThrottledSinceUs();
            throttledLastUs = context.steadyUs();
        }
    }

    /** A rule of this shard that had the loop's match at the change of leader has inherited its count, and hands that on. */
    private boolean goesOnFrom(Cascade last) {
        return cascade > 0 && (countMayBeLost || cascade >= last.getLength());
    }

    private void bequeath() {
        Cascade last = context.state().rule(rule).cascade();
        boolean isNews = cascade >= SHORTEST_LOGGED_CASCADE || (last != null && isLive(last));
        if (!isNews) {
            return;
        }
        Cascade.Builder next = Cascade.newBuilder()
                .setRule(rule)
                .setLength(cascade)
                .setSteadyUs(startedUs)
                .setEveryUs(throttledEveryUs);
        if (isThrottled() && throttledSinceUs() != null) {
            next.setThrottledSinceUs(throttledSinceUs);
        }
        context.log().recordLazily(Fact.newBuilder().setCascaded(next));
    }

    private void strikeOff() {
        strikingOff = null;
        Cascade last = context.state().rule(rule).cascade();
        if (last != null && isLive(last)) {
            context.log().record(Fact.newBuilder().setCascaded(last.toBuilder().clearLength()));
        }
    }

    private boolean isLive(Cascade logged) {
        return logged.getLength() >= SHORTEST_LOGGED_CASCADE
                && context.steadyUs() - logged.getSteadyUs() < logged.getEveryUs() + LONGEST_BREAK_US;
    }

    int cascade() {
        return cascade;
    }

    boolean isDoubted() {
        return doubted;
    }

    /** A commit whose count has been lost may have set it off. */
    void doubt() {
        doubted = true;
    }

    /** So may a stage that the last leader left, which is then taken to carry on the loop that was running. */
    void setOffUncounted() {
        doubted = true;
        wasIdle = false;
    }

    /** Returns the length of the cascade that the firing ended. */
    int committed(boolean reachedDevices) {
        boolean lasts = throttledSinceUs() != null && context.steadyUs() - throttledSinceUs > SLOWS_FURTHER_AFTER_US;
        if (isThrottled() && reachedDevices && lasts) {
            throttledEveryUs = Math.min(throttledEveryUs + throttledEveryUs / 4, SLOWEST_THROTTLE_US);
        }
        int length = cascade;
        committedUs = context.steadyUs();
        failures = 0;
        cascade = 0;
        doubted = false;
        return length;
    }

    /** The releases of a {@code wide} rule fill the channel for a while, and would make its next round late too. */
    void aborted(Decision decision, boolean reachedDevices, boolean wide) {
        long doubledUs = FIRST_PAUSE_US << Math.min(failures++, 20);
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

    /** Pauses until {@link ShedRules} calls the rule back. */
    void standAside() {
        endPause();
        pauseFor(jittered(LONGEST_ASIDE_US));
        standsAside = true;
    }

    boolean standsAside() {
        return standsAside;
    }

    void callBack() {
        endPause();
        onResume.run();
    }

    /** The next match starts with a clean slate. */
    void matchEnded() {
        forgetFailures();
        cameToRest();
    }

    /** No firing is due, so whatever firings have changed so far has not set it off. */
    void cameToRest() {
        cascade = 0;
        wasIdle = true;
        Cascade last = strikingOff == null ? context.state().rule(rule).cascade() : null;
        if (last != null && isLive(last)) {
            strikingOff = context.agenda().after(last.getEveryUs() + OVERDUE_US, this::strikeOff);
        }
    }

    /** The failures so far were those of another match, such as an event that has expired. */
    void forgetFailures() {
        failures = 0;
        endPause();
    }

    /** A firing that had so many before it has put what this rule watches. */
    void setOffAfter(int length, Count count) {
        countMayBeLost = count == Count.DOUBTED_ABROAD;
        doubted |= count != Count.WHOLE;
        cascade = Math.min(length + 1, LONGEST_CASCADE);
    }

    /** Since when it has been held back for looping, or null if it is not. */
    @Nullable
    Long throttledSinceUs() {
        return context.steadyUs() - throttledLastUs < 2 * throttledEveryUs + 8 * THROTTLED_EVERY_US
                ? throttledSinceUs
                : null;
    }

    private boolean isThrottled() {
        return cascade >= LONGEST_CASCADE;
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
        standsAside = false;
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
