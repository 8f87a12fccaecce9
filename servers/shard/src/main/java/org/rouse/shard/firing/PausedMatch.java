package org.rouse.shard.firing;

import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Mark;

/**
 * Follows a rule's match while its building is paused. Nothing fires and no mark changes, but a match that is due is owed a firing
 * like any other, so it is not blocked or missed in silence.
 */
final class PausedMatch {
    private final Trigger trigger;
    private final Tenure tenure;
    private boolean hasFired;
    private @Nullable Long sinceUs;
    private Loop.@Nullable Timer dwell;

    PausedMatch(Trigger trigger, Tenure tenure, @Nullable Mark mark) {
        this.trigger = trigger;
        this.tenure = tenure;
        hasFired = mark != null && mark.getFired();
        sinceUs = mark == null ? null : mark.getSinceSteadyUs();
    }

    void follow() {
        if (dwell != null) {
            dwell.cancel();
        }
        // A store that is half restored shows matches that never were.
        if (tenure.state().epoch().pagesLoaded() > 0) {
            return;
        }
        Matcher.Solution solution = trigger.match(trigger.gone);
        if (solution == null) {
            trigger.lapse();
            hasFired = false;
            sinceUs = null;
        } else if (!hasFired) {
            sinceUs = sinceUs != null ? sinceUs : tenure.steadyUs();
            long leftUs = sinceUs + trigger.rule.dwell().toNanos() / 1000 - tenure.steadyUs();
            if (leftUs > 0) {
                dwell = tenure.agenda().after(leftUs, () -> trigger.firings.review(trigger));
            } else {
                callAPerson(trigger.owe(solution.effects()));
            }
        }
    }

    /** A match on an event of this building is lost already, since the resumption drops the event. */
    private void callAPerson(OwedFiring owed) {
        if (owed.events().stream().anyMatch(event -> tenure.plan().owns(event.bag()))) {
            owed.cannotAct("its building was paused, which drops its event");
        } else {
            owed.watch(() -> "its building is paused");
        }
    }
}
