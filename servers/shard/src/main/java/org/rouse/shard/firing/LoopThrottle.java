package org.rouse.shard.firing;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.rouse.rules.Rule;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Cascade;
import org.rouse.shard.proto.Fact;

/**
 * Slows a rule that firings keep setting off. A <em>cascade</em> is a chain of firings, each set off by the one before. Its length travels
 * with each commit, and is logged at the rule that it has reached. So a new leader goes on counting, and never has to guess.
 * A count that is lost on its way, as with a feed that is sent again, begins anew, so that no rule is slowed in error.
 */
final class LoopThrottle {
    private static final int LONGEST_CASCADE = 32;
    private static final long FIRST_PACE_US = 1_000_000;

    /** A loop that wakes devices slows down to this, at which it costs about their allowance. */
    private static final long SLOWEST_PACE_US = 120_000_000;

    private static final long SLOWS_FURTHER_AFTER_US = 30_000_000;

    /** Most cascades are shorter than this, and are not worth a fact. */
    private static final int SHORTEST_LOGGED_CASCADE = 2;

    private final LeaderContext context;
    private final long id;
    private final LoopSense sense;

    /** Whether its own timers keep it to the first pace. A cycle through such a rule is meant. */
    private final boolean pacesItself;

    /** The length of the cascade that has led to its next firing. */
    private int cascade;

    private long paceUs = FIRST_PACE_US;
    private long startedUs = Long.MIN_VALUE / 2;

    /** When it was first and last found to be looping. */
    private long sinceUs;

    private long lastUs = Long.MIN_VALUE / 2;

    LoopThrottle(LeaderContext context, long id, Rule rule) {
        this.context = context;
        this.id = id;
        sense = new LoopSense(rule);
        pacesItself = rule.dwell().plus(rule.rest()).toNanos() / 1000 >= FIRST_PACE_US;
        Cascade logged = context.state().rule(id).cascade();
        if (logged != null) {
            cascade = logged.getLength();
            paceUs = Math.max(FIRST_PACE_US, logged.getEveryUs());
            startedUs = Math.min(logged.getSteadyUs(), context.steadyUs());
            sinceUs = logged.getThrottledSinceUs();
            lastUs = logged.hasThrottledSinceUs() ? startedUs : lastUs;
        }
    }

    /** The length that its next commit hands on. */
    int cascade() {
        return pacesItself ? 0 : cascade;
    }

    /** Notes that a firing has changed a watched bag, at the end of a cascade of this length. */
    void setOff(LoopSense.Change change, int length) {
        sense.setOffAfter(change, length).ifPresent(before -> cascade = Math.min(before + 1, LONGEST_CASCADE));
    }

    /** No firing is due, so whatever firings have changed so far has not set it off. */
    void cameToRest() {
        cascade = 0;
    }

    /** How long a firing that is due has to wait. */
    long waitUs() {
        if (cascade < LONGEST_CASCADE) {
            return 0;
        }
        sinceUs = requireNonNullElse(throttledSinceUs(), context.steadyUs());
        lastUs = context.steadyUs();
        return startedUs + paceUs - context.steadyUs();
    }

    void started() {
        paceUs = cascade < LONGEST_CASCADE ? FIRST_PACE_US : paceUs;
        startedUs = context.steadyUs();
    }

    void committed(boolean reachedDevices) {
        if (reachedDevices
                && cascade == LONGEST_CASCADE
                && throttledSinceUs() != null
                && context.steadyUs() - sinceUs > SLOWS_FURTHER_AFTER_US) {
            paceUs = Math.min(paceUs + paceUs / 4, SLOWEST_PACE_US);
        }
        cascade = 0;
        sense.committed();
    }

    /** Since when it has been held back for looping, or null if it is not. A loop is over once its next turn is long overdue. */
    @Nullable
    Long throttledSinceUs() {
        return context.steadyUs() - lastUs < 2 * paceUs + 8 * FIRST_PACE_US ? sinceUs : null;
    }

    /** Ends a review, in the entry of the commit that has set the rule off. */
    void log() {
        Cascade logged = context.state().rule(id).cascade();
        int length = cascade < SHORTEST_LOGGED_CASCADE ? 0 : cascade;
        if (length == 0 && (logged == null || logged.getLength() == 0)) {
            return;
        }
        Cascade.Builder next = Cascade.newBuilder()
                .setRule(id)
                .setLength(length)
                .setSteadyUs(startedUs)
                .setEveryUs(paceUs);
        if (throttledSinceUs() != null) {
            next.setThrottledSinceUs(sinceUs);
        }
        if (!next.build().equals(logged)) {
            context.log().recordLazily(Fact.newBuilder().setCascaded(next));
        }
    }
}
