package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Pause;
import org.rouse.platform.Loop;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;

/**
 * Follows a rule's match while its building is paused. Nothing fires, but a match that is due is owed a firing like any other, so it is
 * not blocked or missed in silence. The end of a match that had fired is noted in its mark, so that the next one fires after the pause.
 */
final class PausedMatch {
    /** For so long after a building is restored, the others may still show it what they held before their own loads. */
    private static final long OTHERS_LOAD_WITHIN_US = 10_000_000;

    private final Trigger trigger;
    private final Tenure tenure;
    private int changesSeen;
    private boolean hasFired;
    private @Nullable Long sinceUs;
    private Loop.@Nullable Timer dwell;

    PausedMatch(Trigger trigger, Tenure tenure, @Nullable Mark mark) {
        this.trigger = trigger;
        this.tenure = tenure;
        changesSeen = trigger.changes;
        hasFired = mark != null && mark.getFired() && !mark.getEndedInPause();
        sinceUs = mark == null ? null : mark.getSinceSteadyUs();
    }

    void follow() {
        if (dwell != null) {
            dwell.cancel();
        }
        boolean changedHere = changesSeen != trigger.changes && tenure.plan().owns(trigger.changed);
        changesSeen = trigger.changes;
        // A store that is half restored shows matches that never were.
        if (tenure.state().epoch().isHalfRestored()) {
            return;
        }
        Pause pause = requireNonNull(tenure.state().epoch().pause());
        boolean mayBeAnothersLoad = pause.hasLoadedSteadyUs()
                && !changedHere
                && !trigger.watched.stream().allMatch(tenure.plan()::owns);
        long doubtUs = pause.getLoadedSteadyUs() + OTHERS_LOAD_WITHIN_US - tenure.steadyUs();
        if (mayBeAnothersLoad && doubtUs > 0) {
            dwell = tenure.agenda().after(doubtUs, () -> trigger.firings.review(trigger));
            return;
        }
        Matcher.Solution solution = trigger.match(trigger.gone);
        if (solution == null) {
            // A load that is very late must not fire a rule twice.
            if (hasFired && !mayBeAnothersLoad) {
                noteEnd();
            }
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

    private void noteEnd() {
        Mark mark = tenure.state().mark(trigger.id);
        if (mark != null && tenure.clusterVersion() >= 3) {
            tenure.log().record(Fact.newBuilder().setMarked(mark.toBuilder().setEndedInPause(true)));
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
