package org.rouse.shard.firing;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.firing.LinePast.Step;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.RulePast;

/**
 * Tells by the readings' own times whether the match that a rule last fired for still lasts. Where alternatives are heard out of order,
 * the bags show breaks that never were, and leave out some that were.
 *
 * <pre>
 * goes on --the bags show no match, or a late reading shows a break--> ended --a late reading fills every break--> goes on
 * </pre>
 *
 * <p>A firing commits only if its lines have held since it began, so nothing from before then can end its match.
 */
final class FiredMatch {
    /** Once one sensor's backlog has come after an outage, the others repeat theirs within about this. */
    private static final long OTHERS_REPORT_US = 4_000_000;

    private final Tenure tenure;
    private final Hindsight hindsight;
    /** Null while it goes on, or once nothing can bring it back. */
    private @Nullable Mark ended;

    private long endedUs;
    private long doubtedUntilUs = Long.MIN_VALUE / 2;
    private boolean hasNews;

    FiredMatch(Tenure tenure, Hindsight hindsight, RulePast past) {
        this.tenure = tenure;
        this.hindsight = hindsight;
        ended = past.hasEnded() ? past.getEnded() : null;
        endedUs = past.getEndedSteadyUs();
    }

    /**
     * The change that is being followed has ended it.
     *
     * @param mark null if no reading can bring it back
     * @param byAnAlternative whether another device could have stood in for the one that changed
     */
    void end(@Nullable Mark mark, boolean byAnAlternative) {
        OptionalLong changedUs = hindsight.changedUs();
        hasNews |= ended != null;
        ended = null;
        if (mark != null && changedUs.isPresent()) {
            ended = mark;
            endedUs = Math.max(changedUs.getAsLong(), mark.getFiredSteadyUs());
            hasNews = true;
            if (mark.getFiredSteadyUs() != 0) {
                hindsight.noteRecorded(mark.getFiredSteadyUs());
            }
            if (byAnAlternative && tenure.steadyUs() - endedUs > Hindsight.BLUR_US) {
                doubtedUntilUs = tenure.steadyUs() + OTHERS_REPORT_US;
            }
        }
    }

    /** Whether a reading that has just come late shows a clear break in it, which the bags never had. */
    boolean isBroken(Mark mark) {
        long firedUs = mark.getFiredSteadyUs();
        return firedUs != 0
                && hindsight.lateBreaks(firedUs).stream()
                        .anyMatch(
                                gap -> gap.isDated() && gap.untilUs() - gap.fromUs() > hindsight.blurUs(gap.fromUs()));
    }

    /**
     * Gives back its mark if it has turned out never to have ended. Two samples' times tell their order better than their arrival does,
     * however close they are. A step counts even if the next of its line has the same time.
     */
    @Nullable
    Mark resume() {
        Mark mark = ended;
        if (mark == null || !hindsight.surelyHolds(hindsight.at(endedUs, null, null))) {
            return null;
        }
        for (LinePast line : hindsight.lines()) {
            for (Step step : line.steps()) {
                if (step.atUs >= endedUs && !hindsight.surelyHolds(hindsight.at(step.atUs, line, step))) {
                    return null;
                }
            }
        }
        ended = null;
        hasNews = true;
        return mark;
    }

    /** How long the next match had better wait for the readings that may show it to be this one. One that began after the late news does not. */
    long doubtUs() {
        if (ended == null || doubtedUntilUs <= tenure.steadyUs()) {
            return 0;
        }
        long changedUs = hindsight.lines().stream()
                .mapToLong(line -> line.last().atUs)
                .max()
                .orElseThrow();
        boolean isOpen = changedUs < doubtedUntilUs - OTHERS_REPORT_US
                && hindsight.lines().stream().anyMatch(line -> line.knownUntilUs() < changedUs);
        return isOpen ? doubtedUntilUs - tenure.steadyUs() : 0;
    }

    /** Whether {@link #isBroken} could undo a resumption, if the next late reading shows a break after all. */
    boolean canBreakAgain() {
        long firedUs = ended == null ? 0 : ended.getFiredSteadyUs();
        return firedUs != 0
                && hindsight.lines().stream()
                        .flatMap(line -> line.steps().stream())
                        .allMatch(step -> step.isDated || step.atUs <= firedUs);
    }

    void forgetBefore(long atUs) {
        ended = endedUs < atUs ? null : ended;
    }

    boolean hasNews() {
        return hasNews;
    }

    void writeTo(RulePast.Builder news) {
        hasNews = false;
        if (ended != null) {
            news.setEnded(ended).setEndedSteadyUs(endedUs);
        }
    }
}
