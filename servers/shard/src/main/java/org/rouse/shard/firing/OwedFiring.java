package org.rouse.shard.firing;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.platform.Loop;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;

/**
 * A match that is due to fire and has not committed. A {@code safety} rule calls a person if it is held up. So does any rule whose
 * {@code alarm} a hold keeps back, since a hold may last for days and shows as no fault.
 *
 * <pre>
 * untried --a firing starts--> tried --it aborts--> on record      untried --it has to wait for long--> on record
 * </pre>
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

    /** When it became due, on the steady clock. */
    final long sinceUs;

    /** A time within its match. */
    final long matchUs;

    final List<Effect.Take> events;

    private final LeaderContext context;
    private final FailureLog failures;
    private final Rule rule;
    private Stage stage = Stage.UNTRIED;
    private @Nullable Decision lastAbort;
    private Loop.@Nullable Timer watch;

    OwedFiring(LeaderContext context, FailureLog failures, Rule rule, long matchUs, List<Effect.Take> events) {
        this.context = context;
        this.failures = failures;
        this.rule = rule;
        this.matchUs = matchUs;
        this.events = events;
        sinceUs = context.steadyUs();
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

    /** A record says why it is not tried. */
    void explained() {
        stage = Stage.ON_RECORD;
    }

    boolean isOnRecord() {
        return stage == Stage.ON_RECORD;
    }

    /**
     * @param holdup what keeps it from getting on, or null while that is nothing to call a person for
     * @param call raises the alarm for such a cause
     */
    void watch(Supplier<@Nullable String> holdup, Consumer<String> call) {
        if (watch == null && failures.callsAPerson(rule)) {
            watch = context.agenda().after(BLOCKED_AFTER_US, () -> look(holdup, call));
        }
    }

    void stopWatching() {
        if (watch != null) {
            watch.cancel();
        }
    }

    private void look(Supplier<@Nullable String> holdup, Consumer<String> call) {
        boolean isSafety = rule.priority() == Priority.SAFETY;
        String cause = isSafety && lastAbort != null ? lastAbort.getBag() + ": " + lastAbort.getDetail() : holdup.get();
        if (isSafety
                && context.isPaused()
                && events.stream().anyMatch(event -> context.plan().owns(event.bag()))) {
            failures.cannotAct(rule, "its building was paused, which drops its event");
        } else if (cause != null) {
            call.accept(cause);
        } else {
            watch = context.agenda().after(LOOK_AGAIN_US, () -> look(holdup, call));
        }
    }
}
