package org.rouse.shard.firing;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;
import org.rouse.platform.Loop;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.Tenure;

/**
 * A match that is due to fire and has not committed. It sees to it that the match does not end in silence.
 *
 * <pre>
 * untried --a firing starts--> tried --it aborts--> on record
 * </pre>
 *
 * <p>A match that ends before it is on record is logged as {@code missed}, in the same entry as the fact that ended it. So
 * nothing here need outlive the leader: the next one finds either that entry or the match.
 */
final class OwedFiring {
    /** Most firings commit well within this, even if their first attempt fails. */
    private static final long BLOCKED_AFTER_US = 1_000_000;

    private static final long LOOK_AGAIN_US = 250_000;

    private enum Stage {
        UNTRIED,
        TRIED,
        ON_RECORD
    }

    private final Tenure tenure;
    private final FailureLog failures;
    private final Rule rule;
    private final long sinceUs;
    private Stage stage = Stage.UNTRIED;
    private List<Effect.Take> events = List.of();
    private @Nullable Decision lastAbort;
    private boolean alarmed;
    private Loop.@Nullable Timer watch;

    OwedFiring(Tenure tenure, FailureLog failures, Rule rule) {
        this.tenure = tenure;
        this.failures = failures;
        this.rule = rule;
        sinceUs = tenure.steadyUs();
    }

    /** On the steady clock. */
    long sinceUs() {
        return sinceUs;
    }

    /** The events that it would take. The match ends with any of them, even if another event fits as well. */
    List<Effect.Take> events() {
        return events;
    }

    void isFor(List<Effect.Take> newEvents) {
        events = newEvents;
    }

    /** The rule's earlier text may have made attempts for this match. */
    void follow(OwedFiring earlier) {
        stage = earlier.stage == Stage.ON_RECORD ? Stage.ON_RECORD : stage;
    }

    void tried() {
        stage = stage == Stage.UNTRIED ? Stage.TRIED : stage;
    }

    /** An attempt that began for an earlier match says nothing of this one. */
    void aborted(Decision decision) {
        if (stage != Stage.UNTRIED) {
            stage = Stage.ON_RECORD;
            lastAbort = decision;
        }
    }

    /**
     * From now on a safety rule calls a person if it is held up.
     *
     * @param holdup what keeps it from getting on, or null while its devices are being asked
     */
    void watch(Supplier<@Nullable String> holdup) {
        if (watch == null && rule.priority() == Priority.SAFETY) {
            watch = tenure.agenda().after(BLOCKED_AFTER_US, () -> look(holdup));
        }
    }

    /** The match has committed, or has turned out to be none. */
    void forget() {
        stopWatching();
    }

    /** {@code served} says that the match has committed before, with other values. */
    void lapse(String bag, String why, boolean served) {
        stopWatching();
        if (stage != Stage.ON_RECORD) {
            String taken = events.isEmpty()
                    ? ""
                    : "; it was for " + events.get(0).entry().tuple();
            failures.abort(rule, Reason.MISSED, bag, why + " before any attempt" + taken);
        }
        if (!served) {
            cannotAct(why + " without a commit");
        }
    }

    /** The match has ended without a commit, or is sure to. */
    void cannotAct(String why) {
        if (rule.priority() == Priority.SAFETY && !alarmed) {
            alarmed = true;
            failures.alarm("missed", rule, "this safety rule did not act: " + why);
        }
    }

    private void look(Supplier<@Nullable String> holdup) {
        String cause = lastAbort != null ? lastAbort.getBag() + ": " + lastAbort.getDetail() : holdup.get();
        if (cause != null) {
            failures.alarm("blocked", rule, "this safety rule is due and cannot commit (" + cause + ")");
        } else {
            watch = tenure.agenda().after(LOOK_AGAIN_US, () -> look(holdup));
        }
    }

    private void stopWatching() {
        if (watch != null) {
            watch.cancel();
        }
    }
}
