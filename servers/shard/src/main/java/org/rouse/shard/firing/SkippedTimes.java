package org.rouse.shard.firing;

import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.firing.MatchTimeline.Match;

/** Puts on record, once for each, the summaries that may hide a match. One in whose time the rule's other lines ruled that out gets no record. */
final class SkippedTimes {
    private final Trigger trigger;
    private final MatchHistory history;
    private final MatchTimeline timeline;

    SkippedTimes(Trigger trigger, MatchHistory history) {
        this.trigger = trigger;
        this.history = history;
        timeline = history.timeline;
    }

    /** Gives the time from which the steps are still needed. Another line's late step can bring a record at any later call. */
    long judge() {
        long neededUs = Long.MAX_VALUE;
        for (LineHistory track : timeline.isPlain() ? List.<LineHistory>of() : timeline.tracks) {
            List<Step> steps = track.steps();
            for (int index = 0; index < steps.size() - 1; index++) {
                long fromUs = steps.get(index).atUs();
                if (steps.get(index).isSkipped()
                        && !judge(track, fromUs, steps.get(index + 1).atUs())) {
                    neededUs = Math.min(neededUs, fromUs);
                }
            }
        }
        return neededUs;
    }

    /** A match on either side may have reached into the skipped time, and so have lasted long enough for its timer. False while that may yet turn out. */
    private boolean judge(LineHistory track, long fromUs, long untilUs) {
        if (untilUs <= timeline.horizonUs() || history.settledWithin(untilUs - 1, untilUs) != null) {
            return true;
        }
        Match before = unsettledTimedMatchAt(fromUs - 1);
        Match after = unsettledTimedMatchAt(untilUs);
        long headStartUs = before == null ? 0 : fromUs - timeline.beganUs(before);
        if (mayHaveLasted(fromUs, untilUs, headStartUs)
                || (after != null && !after.isOpen() && mayHaveLasted(fromUs, after.endUs(), 0))) {
            trigger.firings.failures.mayHaveMissed(
                    trigger.rule,
                    "readings of " + track.bag() + " were skipped for lack of processor time",
                    List.of(track.bag()),
                    true);
            history.settle(untilUs - 1);
            return true;
        }
        return after == null || !after.isOpen();
    }

    private @Nullable Match unsettledTimedMatchAt(long atUs) {
        Match match = trigger.dwellUs() == 0 ? null : timeline.matchAt(atUs);
        return match == null || history.isSettled(match) ? null : match;
    }

    private boolean mayHaveLasted(long fromUs, long untilUs, long headStartUs) {
        NavigableSet<Long> times = timeline.truth.times(fromUs, untilUs);
        long lastedUs = headStartUs;
        for (long atUs : times) {
            Predicate<LineHistory> isUnknown = track -> track.at(atUs).isSkipped() || track.isForgottenAt(atUs);
            if (timeline.truth.mayHold(atUs, isUnknown)) {
                lastedUs += Objects.requireNonNullElse(times.higher(atUs), untilUs) - atUs;
                if (lastedUs >= trigger.dwellUs()) {
                    return true;
                }
            } else {
                lastedUs = 0;
            }
        }
        return false;
    }
}
