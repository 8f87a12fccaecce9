package org.rouse.shard.firing;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Priority;
import org.rouse.shard.firing.AmbiguousMatches.Takeover;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;

/** Tells from when the {@code when for} of the match that stands counts. Time in which the lines were not surely met does not count. */
final class MatchTimer {
    private static final int RESTARTS_FOR_AN_ALARM = 3;

    /** A question that can wait for a device's window is answered within about this. */
    private static final long NEARLY_DUE_US = 15_000_000;

    private final Trigger trigger;
    private boolean isInherited = true;

    /** The timer began again at this time, for a cause that the steps do not show: a pause, or something that they have forgotten. */
    private long floorUs = LineHistory.EVER_US;

    /** Each time at which it began again, as of the last review. The newest may yet be taken back, after the steps of another have gone. */
    private final NavigableSet<Long> startsUs = new TreeSet<>();

    private long lastObservedUs = LineHistory.EVER_US;
    private int restarts;
    private long datedUs = LineHistory.EVER_US;
    private long latestUs = LineHistory.EVER_US;

    MatchTimer(Trigger trigger) {
        this.trigger = trigger;
    }

    /** @param takeover the newest that nobody has vouched for, if it counts */
    long sinceUs(DerivedMatches derived, Match match, @Nullable Takeover takeover) {
        MatchTimeline timeline = derived.timeline;
        long sinceUs = Math.max(timeline.timedFromUs(match), takeover == null ? LineHistory.EVER_US : takeover.atUs());
        if (trigger.dwellUs() == 0) {
            return sinceUs;
        }
        long observedUs = observedSinceUs(timeline, match);
        countRestart(observedUs);
        sinceUs = timeline.crowdedTimes.knownFromUs(Math.max(sinceUs, observedUs));
        sinceUs = latestUs(timeline, sinceUs);
        Mark mark = trigger.logged().mark();
        if (isInherited && mark != null && !mark.getFired() && mark.getSinceSteadyUs() > sinceUs) {
            floorUs = mark.getSinceSteadyUs();
        } else if (timeline.isHead(match)) {
            floorUs = Math.max(floorUs, requireNonNullElse(startsUs.floor(timeline.horizonUs()), floorUs));
        }
        isInherited = false;
        sinceUs = Math.max(sinceUs, floorUs);
        startsUs.clear();
        startsUs.addAll(List.of(sinceUs, observedUs));
        derived.ambiguousMatches.open().stream().filter(Takeover::lasts).forEach(each -> startsUs.add(each.atUs()));
        return sinceUs;
    }

    boolean isNearlyDue(DerivedMatches derived, Match match) {
        return derived.timeline.timedFromUs(match) + trigger.dwellUs() - trigger.context.steadyUs() < NEARLY_DUE_US;
    }

    /** Shows the log a match that has yet to fire. Only one with a timer needs a mark, or one whose next firing must find its alarm or its doubt. */
    void mark(DerivedMatches derived, Match match, long sinceUs) {
        long beganUs = derived.timeline.beganUs(match);
        LeaderContext context = trigger.context;
        Mark mark = trigger.logged().mark();
        boolean isInDoubt = !trigger.unknownAggregates.inDoubt().isEmpty();
        if (trigger.dwellUs() == 0) {
            if (!isInDoubt && (mark == null || !trigger.alarmCauses.areAny())) {
                clear();
            } else if (mark == null || mark.getFired() || mark.getMayPredateRestore() != isInDoubt) {
                context.log()
                        .record(Fact.newBuilder()
                                .setMarked(Mark.newBuilder()
                                        .setRule(trigger.id)
                                        .setMatching(true)
                                        .setMayPredateRestore(isInDoubt)
                                        .setSinceSteadyUs(sinceUs)));
            }
            return;
        }
        boolean isSame = mark != null && !mark.getFired() && mark.getBeganSteadyUs() == beganUs;
        if (mark != null && isSame && mark.getSinceSteadyUs() == sinceUs) {
            return;
        }
        Mark.Builder next = mark != null && isSame
                ? mark.toBuilder()
                : Mark.newBuilder()
                        .setRule(trigger.id)
                        .setMatching(true)
                        .setWasDue(derived.history.isInheritedDebt(match))
                        .setMayPredateRestore(isInDoubt)
                        .setBeganSteadyUs(beganUs)
                        .setBeganWallUs(context.wallUs(beganUs));
        context.log().record(Fact.newBuilder().setMarked(next.setSinceSteadyUs(sinceUs)));
    }

    /** Shows the log that no timer runs and no match has fired. */
    void clear() {
        isInherited = false;
        restarts = 0;
        if (trigger.logged().mark() != null) {
            trigger.context
                    .log()
                    .record(Fact.newBuilder().setMarked(Mark.newBuilder().setRule(trigger.id)));
        }
    }

    /** The latest time at which a match can have begun that is dated so. */
    private long latestUs(MatchTimeline timeline, long sinceUs) {
        if (sinceUs != datedUs) {
            datedUs = sinceUs;
            latestUs = sinceUs;
            for (LineHistory track : timeline.tracks) {
                long atMostUs = sinceUs + trigger.firings.watermarks.earlyByUs(track.bag());
                latestUs = Math.max(latestUs, Math.min(atMostUs, trigger.context.steadyUs()));
            }
        }
        return latestUs;
    }

    /** The end of the last time in which the match rested on a line that nobody watched. */
    private static long observedSinceUs(MatchTimeline timeline, Match match) {
        if (timeline.tracks.stream().noneMatch(track -> track.hasAny(Step::isUnobserved))) {
            return LineHistory.EVER_US;
        }
        long sinceUs = LineHistory.EVER_US;
        for (long atUs : timeline.truth.times(match.beginUs(), match.endUs()).descendingSet()) {
            if (!timeline.truth.holds(atUs, track -> track.at(atUs).isUnobserved())) {
                return sinceUs;
            }
            sinceUs = atUs;
        }
        return LineHistory.EVER_US;
    }

    private void countRestart(long observedUs) {
        if (observedUs > lastObservedUs
                && !isInherited
                && ++restarts == RESTARTS_FOR_AN_ALARM
                && trigger.rule.priority() == Priority.SAFETY) {
            trigger.firings.failures.alarm(
                    "blocked",
                    trigger.rule,
                    "this safety rule matches, but its timer keeps starting again, as " + trigger.changed
                            + " does not go on observing");
        }
        lastObservedUs = Math.max(lastObservedUs, observedUs);
    }
}
