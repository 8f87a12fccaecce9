package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.AmbiguousMatches.Takeover;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.DeviceTupleIds;

/**
 * A rule's matches, as a function of the steps of its lines. Nothing else says when a match began or ended. A step that comes late is put where
 * it belongs, and the matches from there on are worked out again, so a new leader that has the same steps has the same matches.
 *
 * <p>A step that is the newest only extends the matches, by the search that the trigger has made anyway. That is every step of a rule on one
 * bag. A rule with no timer whose bags cannot come late keeps no steps at all.
 */
final class MatchTimeline {
    /** Samples of two devices that are closer than this, and a fiftieth of their age, may have been taken in either order. */
    static final long BLUR_US = 1_000_000;

    private static final long OPEN = Long.MAX_VALUE;

    /** How many steps of a line, and how many matches, can wait for a late reading. That is more than twice what a device can keep. */
    private static final int MOST_STEPS = 512;

    final List<LineHistory> tracks = new ArrayList<>(0);
    final CrowdedTimes crowdedTimes = new CrowdedTimes(tracks);
    final WhenTruth truth;
    final boolean isOnOneBag;

    /** When the rule got its present text. No timer counts from before, though steps and matches keep their true times. */
    private long startUs;

    private final LeaderContext context;
    private final NewSteps newSteps;
    private final List<Match> matches = new ArrayList<>(2);

    /** The times at which a commit took its match's tuple, so that the next match began. */
    private final SortedTimes cuts = new SortedTimes();

    /** No match is known from before this time. */
    private long horizonUs;

    /** When the match that stands at the horizon began. */
    private long headBeganUs;

    private long newestUs;

    /** Since when the bags have been overlaid with a commit that is on its way. Null unless this leader saw that begin. */
    private @Nullable Long awaitedSinceUs;

    private boolean awaitsNothing;

    /**
     * A stretch of time in which the lines are met, if each has stayed as it was last heard.
     *
     * @param events those that its firing would take. Another event makes another match
     */
    record Match(long beginUs, long endUs, List<Effect.Take> events) {
        boolean isOpen() {
            return endUs == OPEN;
        }

        boolean contains(long atUs) {
            return atUs >= beginUs && atUs < endUs;
        }
    }

    /**
     * What a rule's bags show now.
     *
     * @param changedUs when the last change really happened, if the news of it came late
     * @param awaited the committed writes that {@code bags} show ahead of their arrival
     * @param match the oldest way to meet the lines in {@code bags}
     */
    record Sight(
            String changed,
            @Nullable Long changedUs,
            Bags bags,
            List<Effect> awaited,
            Matcher.@Nullable Solution match) {}

    /** @param startUs when the rule got its present text, if that was under this leader */
    MatchTimeline(LeaderContext context, Watermarks watermarks, Rule rule, RulePast past, Sight sight, long startUs) {
        this.context = context;
        List<Line.Seek> seeks = rule.when().stream()
                .filter(Line.Seek.class::isInstance)
                .map(Line.Seek.class::cast)
                .toList();
        Map<String, List<Line.Seek>> byBag = seeks.stream().collect(Collectors.groupingBy(Line.Seek::bag));
        Set<String> lateBags = seeks.stream()
                .filter(watermarks::mayComeLate)
                .map(Line.Seek::bag)
                .collect(Collectors.toSet());
        if (!rule.dwell().isZero() || !lateBags.isEmpty()) {
            for (Line.Seek line : seeks) {
                boolean meetsLateChanges = lateBags.size() > (lateBags.contains(line.bag()) ? 1 : 0);
                tracks.add(new LineHistory(
                        context, watermarks, line, requireNonNull(byBag.get(line.bag())), meetsLateChanges));
            }
        }
        isOnOneBag = byBag.size() == 1;
        this.startUs = past.hasStartedSteadyUs() ? past.getStartedSteadyUs() : startUs;
        truth = new WhenTruth(rule.when(), tracks);
        newSteps = new NewSteps(context, watermarks, tracks, truth);
        horizonUs = tracks.isEmpty() ? startUs : LineHistory.EVER_US;
        for (int index = 0; index < tracks.size(); index++) {
            LineHistory track = tracks.get(index);
            if (past.getLinesCount() > 0) {
                track.resume(past.getLines(index), track.look(sight.bags, sight.match));
            } else {
                track.begin(track.look(sight.bags, sight.match));
            }
        }
        findHorizon();
        newestUs = truth.times(horizonUs, OPEN).last();
        headBeganUs = horizonUs == LineHistory.EVER_US ? context.steadyUs() : horizonUs;
        if (past.getLinesCount() > 0 && !tracks.isEmpty()) {
            past.getCutsSteadyUsList().forEach(cuts::add);
            derive(horizonUs);
        } else {
            extend(horizonUs, eventsOf(sight));
        }
    }

    /**
     * Puts a takeover from before an outage ahead of the first steps. No later reading can be set beside it, so it precedes them all,
     * its carriers count as blind, and its timer counts from now.
     */
    void beginWith(Takeover takeover, MatchTimeline old) {
        for (int index = 0; index < tracks.size(); index++) {
            LineHistory was = old.tracks.get(index);
            Step before = was.at(takeover.atUs() - 1);
            boolean carried = takeover.carriers().contains(was);
            List<Step> steps = new ArrayList<>(List.of(before.dated(LineHistory.EVER_US, false)));
            if (carried || (was.equals(takeover.joiner()) && takeover.before() == LineHistory.Watch.BLIND)) {
                steps.add(new Step(
                        LineHistory.EVER_US + 1, before.tuples(), before.isCrowded(), false, LineHistory.Watch.BLIND));
            }
            if (!carried && was.stepsAt(takeover.atUs())) {
                steps.add(was.at(takeover.atUs()).dated(LineHistory.EVER_US + 2, false));
            }
            if (carried || was.last().atUs() > takeover.atUs()) {
                steps.add(was.last().dated(LineHistory.EVER_US + 3, false));
            }
            tracks.get(index).beginAgain(steps);
        }
        newestUs = truth.times(horizonUs, OPEN).last();
        headBeganUs = context.steadyUs();
    }

    static List<Effect.Take> eventsIn(List<Effect> effects) {
        List<Effect.Take> events = List.of();
        for (int index = 0; index < effects.size(); index++) {
            if (effects.get(index) instanceof Effect.Take take
                    && DeviceTupleIds.isSampled(take.entry().id())) {
                events = Lists.concat(events, List.of(take));
            }
        }
        return events;
    }

    /** Oldest first. */
    List<Match> matches() {
        return matches;
    }

    @Nullable
    Match current() {
        return matches.isEmpty() || !matches.get(matches.size() - 1).isOpen() ? null : matches.get(matches.size() - 1);
    }

    @Nullable
    Match matchAt(long atUs) {
        for (Match match : matches) {
            if (match.contains(atUs)) {
                return match;
            }
        }
        return null;
    }

    /** Whether every step {@linkplain Step#isPlain is plain}, so that nothing but an unheard line can be in doubt. */
    boolean isPlain() {
        for (int index = 0; index < tracks.size(); index++) {
            if (!tracks.get(index).isPlain()) {
                return false;
            }
        }
        return true;
    }

    long horizonUs() {
        return horizonUs;
    }

    SortedTimes cuts() {
        return cuts;
    }

    boolean isHead(Match match) {
        return match.beginUs <= horizonUs;
    }

    /** When it began, even if that was before the horizon. */
    long beganUs(Match match) {
        return isHead(match) ? headBeganUs : match.beginUs;
    }

    /** From when the match can count towards the rule's timer. */
    long timedFromUs(Match match) {
        return Math.max(beganUs(match), startUs);
    }

    long startUs() {
        return startUs;
    }

    /** Whether the line has a step at this time that happened before the rule's edit, and was heard of after it. */
    boolean stepsBeforeItsRule(LineHistory track, long atUs) {
        return atUs > LineHistory.EVER_US && atUs < startUs && track.stepsAt(atUs);
    }

    boolean beganBeforeItsRule(Match match) {
        return beganUs(match) < startUs;
    }

    /** How long a match that has ended may have lasted, by the own times of its steps. */
    long unsqueezedUs(Match match) {
        long untilUs = ownUs(match.endUs);
        return (untilUs == LineHistory.EVER_US ? match.endUs : untilUs) - ownUs(match.beginUs);
    }

    /** As {@link Step#ownUs}, of whichever line steps at this time. */
    long ownUs(long stepUs) {
        for (LineHistory track : tracks) {
            if (track.stepsAt(stepUs) && track.at(stepUs).isPutOff()) {
                return track.at(stepUs).ownUs();
            }
        }
        return stepUs;
    }

    boolean isPutOff(Match match) {
        return ownUs(match.beginUs) != match.beginUs;
    }

    /** The rule's start, if a reading from before it may still come. */
    OptionalLong awaitedStartUs() {
        return startUs > LineHistory.EVER_US
                        && tracks.stream()
                                .anyMatch(track -> track.watermarkUs() <= startUs
                                        || track.steps().get(0).atUs() <= startUs)
                ? OptionalLong.of(startUs)
                : OptionalLong.empty();
    }

    void headBeganAt(long atUs) {
        headBeganUs = atUs;
    }

    /** Keeps the timer of a rule that an edit has only renamed or moved. */
    void wasTimedFrom(long atUs) {
        startUs = Math.min(startUs, atUs);
    }

    /** The newest step of these lines within the current match. Each one's vote vouches for all the time since its own. */
    long newestStepUs(Match current, Predicate<LineHistory> lines) {
        long atUs = current.beginUs;
        for (LineHistory track : tracks) {
            atUs = lines.test(track) ? Math.max(atUs, track.last().atUs()) : atUs;
        }
        return atUs;
    }

    /** Whether two changes are of different lines, and their times too rough to tell that the first came first. */
    boolean isBlurred(long fromUs, long untilUs) {
        boolean isRough = false;
        boolean isGuessed = false;
        for (LineHistory track : tracks) {
            if (track.stepsAt(fromUs) && track.stepsAt(untilUs)) {
                return false;
            }
            if (track.stepsAt(fromUs) || track.stepsAt(untilUs)) {
                isRough |= track.isSampledAt(track.stepsAt(fromUs) ? fromUs : untilUs);
                isGuessed |= track.stepsAt(fromUs) && track.at(fromUs).isGuess();
            }
        }
        return isGuessed || (isRough && untilUs - fromUs < blurUs(fromUs));
    }

    long blurUs(long atUs) {
        return BLUR_US + Math.max(0, context.steadyUs() - atUs) / 50;
    }

    /**
     * Takes in what has changed. It gives the time of the oldest new step, or null if there is none.
     *
     * @param isSpent whether the rule has just committed, and taken its match's tuple
     */
    @Nullable
    Long observe(Sight sight, boolean isSpent) {
        if (tracks.isEmpty() && !isSpent && agreesWith(sight)) {
            return null;
        }
        long nowUs = Math.max(context.steadyUs(), newestUs + 1);
        Long breakUs = newSteps.revealBreak(sight, awaitedSinceUs);
        Long skippedUs = newSteps.addSummaries(sight);
        if (skippedUs != null) {
            breakUs = breakUs == null ? skippedUs : Long.valueOf(Math.min(breakUs, skippedUs));
            newestUs = Math.max(newestUs, skippedUs);
        }
        Long stepUs = newSteps.addSteps(sight, nowUs, startUs);
        if (isSpent) {
            stepUs = stepUs != null ? stepUs : Long.valueOf(nowUs);
            cuts.add(stepUs);
        }
        Long fromUs = breakUs != null ? breakUs : stepUs;
        long latestUs = Math.max(newestUs, stepUs != null ? stepUs : newestUs);
        if (fromUs != null && fromUs <= newestUs) {
            derive(Math.max(fromUs, horizonUs));
        } else if (fromUs != null) {
            extend(fromUs, eventsOf(sight));
        }
        newestUs = latestUs;
        // The steps do not tell of a search that cannot be worked out, and a rule without steps has only this.
        if (!agreesWith(sight)) {
            newestUs = Math.max(nowUs, newestUs + 1);
            extend(newestUs, eventsOf(sight));
        }
        if (!sight.awaited.isEmpty() && awaitsNothing) {
            awaitedSinceUs = stepUs != null ? stepUs : Long.valueOf(nowUs);
            newestUs = Math.max(newestUs, awaitedSinceUs);
        }
        awaitsNothing = sight.awaited.isEmpty();
        awaitedSinceUs = awaitsNothing ? null : awaitedSinceUs;
        return fromUs;
    }

    /** Whether it has all that {@link #redo} needs for a commit of this date, which precedes a write at {@code nextUs}. */
    boolean canRedo(String bag, long atUs, long nextUs) {
        return tracks.isEmpty()
                ? horizonUs < nextUs
                : !Lists.any(
                        tracks,
                        track -> track.bag().equals(bag)
                                && (track.steps().get(0).atUs() >= nextUs
                                        || track.hasAny(step -> step.atUs() > atUs && step.isUnobserved())));
    }

    /** Works the matches out again from the first of these times, since the bag has turned out to have shown other tuples at them. */
    void redo(String bag, NavigableSet<Long> times, LongFunction<Bags> bagsAt, Matcher.@Nullable Solution match) {
        long fromUs = Math.max(times.first(), horizonUs);
        for (LineHistory track : tracks) {
            if (track.bag().equals(bag)) {
                track.forgetAfter(times.first());
                for (long atUs : times) {
                    Step seen = track.look(bagsAt.apply(atUs), match);
                    if (track.isNews(seen)) {
                        track.add(seen.dated(Math.max(atUs, track.last().atUs() + 1), false));
                        newestUs = Math.max(newestUs, track.last().atUs());
                    }
                }
            }
        }
        if (!tracks.isEmpty()) {
            derive(fromUs);
            return;
        }
        reopen(fromUs);
        for (long atUs : times) {
            extend(Math.max(atUs, fromUs), truth.in(bagsAt.apply(atUs)));
        }
        newestUs = Math.max(newestUs, times.last());
    }

    /** Drops what no late step can change any more, and what there is no room for. What comes after {@code neededUs} is kept while there is room.
     * Gives the time at which the match at the new horizon had begun, or the horizon if there is none. */
    long forgetOld(long neededUs) {
        if (!tracks.isEmpty()) {
            forgetSteps(neededUs);
        }
        long beforeUs = horizonUs;
        findHorizon();
        Match current = current();
        if (tracks.isEmpty()) {
            long spareUs = Math.min(neededUs, current != null ? current.beginUs : newestUs);
            horizonUs = Math.max(horizonUs, Math.max(spareUs, crowdedUs()));
        }
        if (horizonUs == beforeUs) {
            return horizonUs;
        }
        while (!matches.isEmpty() && matches.get(0).endUs <= horizonUs) {
            matches.remove(0);
        }
        cuts.remove(Long.MIN_VALUE, horizonUs + 1);
        Match head = matchAt(horizonUs);
        if (head == null) {
            headBeganUs = horizonUs;
            return horizonUs;
        }
        headBeganUs = head.beginUs > beforeUs ? head.beginUs : headBeganUs;
        matches.set(0, new Match(horizonUs, head.endUs, head.events));
        return head.beginUs;
    }

    private void forgetSteps(long neededUs) {
        long atUs = context.steadyUs();
        for (LineHistory track : tracks) {
            atUs = Math.min(atUs, track.watermarkUs());
        }
        atUs = Math.max(crowdedUs(), Math.min(neededUs, isOnOneBag ? atUs : atUs - 2 * blurUs(atUs)));
        long earliestUs = neededUs < atUs ? earliestUs(horizonUs) : OPEN;
        for (LineHistory track : tracks) {
            track.forgetBefore(atUs);
            if (earliestUs < atUs) {
                track.reachBackTo(earliestUs);
            }
        }
    }

    /** The earliest time of the steps from this one on that may be dated late, or {@link Long#MAX_VALUE} if none may. */
    long earliestUs(long fromUs) {
        long earliestUs = OPEN;
        for (LineHistory track : isPlain() ? List.<LineHistory>of() : tracks) {
            List<Step> steps = track.steps();
            for (int index = steps.size() - 1; index >= 0 && steps.get(index).atUs() >= fromUs; index--) {
                if (steps.get(index).mayBeLate()) {
                    earliestUs = Math.min(earliestUs, steps.get(index).earliestUs());
                }
            }
        }
        return earliestUs;
    }

    /** The time before which all must go, to keep to {@link #MOST_STEPS}. */
    private long crowdedUs() {
        long atUs =
                matches.size() > MOST_STEPS ? matches.get(matches.size() - MOST_STEPS).beginUs : LineHistory.EVER_US;
        for (LineHistory track : tracks) {
            int surplus = track.steps().size() - MOST_STEPS;
            atUs = surplus > 0 ? Math.max(atUs, track.steps().get(surplus).atUs()) : atUs;
        }
        return atUs;
    }

    private void findHorizon() {
        for (LineHistory track : tracks) {
            horizonUs = Math.max(horizonUs, track.steps().get(0).atUs());
        }
    }

    private void reopen(long fromUs) {
        matches.removeIf(match -> match.beginUs >= fromUs);
        Match last = matches.isEmpty() ? null : matches.get(matches.size() - 1);
        if (last != null && last.endUs >= fromUs) {
            matches.set(matches.size() - 1, new Match(last.beginUs, OPEN, last.events));
        }
    }

    private void derive(long fromUs) {
        reopen(fromUs);
        NavigableSet<Long> times = new TreeSet<>(truth.times(fromUs, OPEN));
        for (long atUs = cuts.from(fromUs); atUs < OPEN; atUs = cuts.from(atUs + 1)) {
            times.add(atUs);
        }
        times.forEach(atUs -> extend(atUs, truth.presumed(atUs)));
    }

    /** @param events null if the lines are not met from this time on */
    private void extend(long atUs, @Nullable List<Effect.Take> events) {
        Match current = current();
        boolean ends = current != null && (!current.events.equals(events) || cuts.from(atUs) == atUs);
        if (current != null && ends) {
            matches.set(matches.size() - 1, new Match(current.beginUs, atUs, current.events));
        }
        if (events != null && (current == null || ends)) {
            matches.add(new Match(atUs, OPEN, events));
        }
    }

    private boolean agreesWith(Sight sight) {
        Match current = current();
        return Objects.equals(current == null ? null : current.events, eventsOf(sight));
    }

    private static @Nullable List<Effect.Take> eventsOf(Sight sight) {
        return sight.match == null ? null : eventsIn(sight.match.effects());
    }
}
