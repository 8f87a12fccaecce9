package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.state.Lists;

/**
 * Puts on record the matches that late dates may hide. While all of a gateway's round trips are slow, nobody can tell on which way the time
 * went. Its samples then get their latest date, so that no timer runs out early, and their steps say how much earlier they may be.
 */
final class LateDates {
    private final Trigger trigger;
    private final MatchHistory history;
    private final MatchTimeline timeline;
    private final Predicate<Match> getsAVerdict;

    /** A step by which the rule may be met, and which may be dated late. */
    private record Start(LineHistory track, Step step) {}

    /**
     * A time in which the lines may have been met without a break.
     *
     * @param earliestUs before {@code fromUs} if the break before it may be dated late too
     */
    private record Stretch(long earliestUs, long fromUs, long untilUs) {
        boolean restsOn(Start start) {
            return start.step.earliestUs() < untilUs && start.step.atUs() > earliestUs;
        }
    }

    LateDates(Trigger trigger, MatchHistory history, Predicate<Match> getsAVerdict) {
        this.trigger = trigger;
        this.history = history;
        this.getsAVerdict = getsAVerdict;
        timeline = history.timeline;
    }

    /** Gives the time from which the steps are still needed. */
    long judge() {
        long neededUs = Long.MAX_VALUE;
        List<Start> starts = startsFrom(timeline.horizonUs());
        for (Stretch stretch : stretches(starts)) {
            if (stretch.untilUs == Long.MAX_VALUE) {
                Match current = timeline.current();
                if (current == null || !history.isSettled(current)) {
                    neededUs = stretch.earliestUs;
                }
            } else if (stretch.untilUs > timeline.horizonUs()) {
                judge(stretch, starts);
            }
        }
        return neededUs;
    }

    /** A new step may reach back to a time that the other lines have forgotten. No later step can change that, so it is judged only now. */
    void judgeForgottenTimes(long stepUs) {
        if (stepUs + MatchTimeline.BLUR_US >= timeline.horizonUs()) {
            List<Start> starts = startsFrom(stepUs);
            for (Stretch stretch : stretches(starts)) {
                if (stretch.untilUs <= timeline.horizonUs()) {
                    judge(stretch, starts);
                }
            }
        }
    }

    private void judge(Stretch stretch, List<Start> starts) {
        if (stretch.untilUs - stretch.earliestUs < Math.max(trigger.dwellUs(), MatchTimeline.BLUR_US)
                || history.settledWithin(stretch.fromUs, stretch.untilUs) != null
                || Lists.any(timeline.matches(), match -> accountsFor(match, stretch))) {
            return;
        }
        List<String> bags = starts.stream()
                .filter(stretch::restsOn)
                .map(start -> start.track.bag())
                .distinct()
                .sorted()
                .toList();
        trigger.firings.failures.mayHaveMissed(
                trigger.rule,
                "readings of " + bags.get(0) + " were held up for a time that nobody could measure",
                bags,
                true);
        history.settle(stretch.untilUs - 1);
    }

    private boolean accountsFor(Match match, Stretch stretch) {
        return match.beginUs() < stretch.untilUs
                && match.endUs() > stretch.fromUs
                && (history.isSettled(match) || getsAVerdict.test(match));
    }

    /** One bag's steps are in their true order, so their dates matter only to a timer. */
    private List<Start> startsFrom(long fromUs) {
        if ((timeline.isOnOneBag && trigger.dwellUs() == 0) || timeline.earliestUs(fromUs) == Long.MAX_VALUE) {
            return List.of();
        }
        List<Start> starts = new ArrayList<>();
        for (LineHistory track : timeline.tracks) {
            for (Step step : track.steps()) {
                if (step.mayBeLate() && step.atUs() >= fromUs && track.mayHold(step) && !rulesOut(track, step.atUs())) {
                    starts.add(new Start(track, step));
                }
            }
        }
        return starts;
    }

    /** Whether the line's bag alone fails the rule at this time. That is a break, whenever it really was. */
    private boolean rulesOut(LineHistory track, long atUs) {
        return !timeline.truth.mayHold(atUs, other -> !other.bag().equals(track.bag()));
    }

    /** Those that rest on one of these starts, oldest first. */
    private List<Stretch> stretches(List<Start> starts) {
        if (starts.isEmpty()) {
            return List.of();
        }
        NavigableSet<Long> times =
                timeline.truth.times(Math.min(timeline.horizonUs(), earliestUs(starts, start -> true)), Long.MAX_VALUE);
        starts.forEach(start -> times.add(start.step.earliestUs()));
        List<Stretch> stretches = new ArrayList<>();
        Stretch open = null;
        for (long atUs : times) {
            boolean mayHold = mayHold(starts, atUs);
            List<LineHistory> breakers = timeline.tracks.stream()
                    .filter(track -> track.stepsAt(atUs) && rulesOut(track, atUs))
                    .toList();
            long earliestUs = open == null ? atUs : open.earliestUs;
            if (open != null && (!mayHold || !breakers.isEmpty())) {
                stretches.add(new Stretch(open.earliestUs, open.fromUs, atUs));
                open = null;
            }
            if (open == null && mayHold) {
                for (LineHistory breaker : breakers) {
                    long backUs = earliestUs(
                            starts, start -> start.track.bag().equals(breaker.bag()) && start.step.atUs() > atUs);
                    earliestUs = Math.max(earliestUs, Math.min(atUs, backUs));
                }
                Match match = timeline.matchAt(atUs);
                open = new Stretch(match == null ? earliestUs : timeline.beganUs(match), atUs, Long.MAX_VALUE);
            }
        }
        if (open != null) {
            stretches.add(open);
        }
        stretches.removeIf(stretch -> !Lists.any(starts, stretch::restsOn) || isRuledOut(stretch));
        return stretches;
    }

    /** Whether it lies between two steps of one bag that both fail the rule. No later step of that bag can have come between them. */
    private boolean isRuledOut(Stretch stretch) {
        return Lists.any(
                timeline.tracks,
                track -> track.stepsAt(stretch.untilUs)
                        && rulesOut(track, stretch.untilUs - 1)
                        && rulesOut(track, stretch.untilUs));
    }

    private boolean mayHold(List<Start> starts, long atUs) {
        List<LineHistory> early = starts.stream()
                .filter(start -> start.step.mayPrecede(atUs))
                .map(Start::track)
                .toList();
        return early.isEmpty()
                ? timeline.matchAt(atUs) != null
                : timeline.truth.mayHold(atUs, track -> early.contains(track) || track.isForgottenAt(atUs));
    }

    private static long earliestUs(List<Start> starts, Predicate<Start> which) {
        return starts.stream()
                .filter(which)
                .mapToLong(start -> start.step.earliestUs())
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
