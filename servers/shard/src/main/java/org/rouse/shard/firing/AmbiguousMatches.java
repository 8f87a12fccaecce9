package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Value;

/**
 * Finds where one match may be two, since an unknown time lies between two in which the lines are surely met.
 *
 * <p>Devices speak only of changes, so an alternative that died showing smoke looks like one that still sees it. That does not matter until
 * another comes to fit: the match then goes on only if some carrier is heard to have lasted until then. A sensor that comes back from a
 * blind time, and fits as before, takes over from itself, and nobody can vouch for that.
 */
final class AmbiguousMatches {
    private final MatchTimeline timeline;
    private final List<List<LineHistory>> groups;
    private final List<LineHistory> alternatives;

    /** No takeover up to this time is in doubt. */
    private long vouchedUs = LineHistory.EVER_US;

    private List<Takeover> open = List.of();

    /**
     * A time at which a line came to fit, in a match that only unknown ones kept up until then.
     *
     * @param untilUs how long the lines are met without the carriers
     * @param carriers its alternatives that fitted, for all that is known
     * @param before how the line was watched until then, if it fitted then too
     */
    record Takeover(long atUs, long untilUs, LineHistory joiner, List<LineHistory> carriers, LineHistory.Watch before) {
        /** False if it only makes a timer start again. */
        boolean mayBeANewMatch() {
            return before != LineHistory.Watch.UNFOLLOWED;
        }

        boolean lasts() {
            return untilUs == Long.MAX_VALUE;
        }

        /** A carrier that has only joined again after a pause is not silent. */
        boolean hasASilentCarrier() {
            return Lists.any(carriers, carrier -> carrier.isUnheardAt(atUs) || carrier.isBlindAt(atUs));
        }

        List<String> unheard() {
            return Stream.concat(
                            carriers.stream(), before == LineHistory.Watch.OBSERVED ? Stream.of() : Stream.of(joiner))
                    .map(LineHistory::bag)
                    .distinct()
                    .sorted()
                    .toList();
        }

        /** The lines whose word may yet settle it. A sensor tells of its boot before it tells of its reading. */
        List<LineHistory> awaited() {
            return Stream.concat(
                            carriers.stream().filter(carrier -> carrier.isUnheardAt(atUs)),
                            Stream.of(joiner)
                                    .filter(self -> before == LineHistory.Watch.BLIND
                                            && self.isUnheardAt(atUs + MatchTimeline.BLUR_US)))
                    .toList();
        }
    }

    AmbiguousMatches(MatchTimeline timeline) {
        this.timeline = timeline;
        groups = timeline.truth.groups();
        alternatives = groups.stream()
                .filter(group -> group.size() > 1)
                .flatMap(List::stream)
                .toList();
    }

    /** Those that nobody has vouched for, oldest first. */
    List<Takeover> open() {
        return open;
    }

    /** The newest in this match since its commit, if that still keeps the match up by itself. */
    @Nullable
    Takeover lasting(Match match, @Nullable Mark commit) {
        Takeover newest = null;
        for (Takeover takeover : open) {
            if (takeover.lasts()
                    && match.contains(takeover.atUs())
                    && (commit == null || (takeover.atUs() > commit.getFiredSteadyUs() && takeover.mayBeANewMatch()))) {
                newest = takeover;
            }
        }
        return newest;
    }

    /**
     * Works them out again, and tells whether one has been vouched for.
     *
     * @param changedUs the time of the oldest new step, if there is one
     */
    boolean follow(@Nullable Long changedUs) {
        if (alternatives.isEmpty() && open.isEmpty() && timeline.isPlain()) {
            return false;
        }
        if (groups.isEmpty() || (changedUs == null && open.isEmpty() && vouchedUs != LineHistory.EVER_US)) {
            return false;
        }
        long afterUs =
                Math.max(timeline.horizonUs(), changedUs == null ? vouchedUs : Math.min(vouchedUs, changedUs - 1));
        List<Takeover> found = new ArrayList<>(0);
        vouchedUs = afterUs;
        for (List<LineHistory> group : groups) {
            for (LineHistory track : group) {
                for (int index = track.steps().size() - 1;
                        index > 0 && track.steps().get(index).atUs() > afterUs;
                        index--) {
                    find(group, track, index).ifPresent(found::add);
                    vouchedUs = Math.max(vouchedUs, track.steps().get(index).atUs());
                }
            }
        }
        found.sort(Comparator.comparingLong(Takeover::atUs));
        vouchedUs = found.isEmpty() ? vouchedUs : found.get(0).atUs - 1;
        boolean hasShrunk = found.size() < open.size();
        open = found;
        return hasShrunk;
    }

    /** The bags of the unheard alternatives that may have filled every break between these two times. No more are named once those before will do. */
    List<String> mayHaveBridged(long fromUs, long untilUs) {
        List<String> late = timeline.crowdedTimes.lateWithin(untilUs, untilUs);
        if (!late.isEmpty()) {
            return late;
        }
        Set<String> unheard = new TreeSet<>();
        long sinceUs = fromUs;
        if (fromUs < LineHistory.EVER_US) {
            sinceUs = endBeforeOutageUs();
            unheard.addAll(mayHaveOutlasted(sinceUs));
            if (unheard.isEmpty() || sinceUs >= untilUs) {
                return List.copyOf(unheard);
            }
        }
        for (long atUs : alternatives.isEmpty() ? Set.<Long>of() : timeline.truth.times(sinceUs, untilUs)) {
            if (timeline.matchAt(atUs) == null) {
                Predicate<LineHistory> isUnknown = track -> track.isUnheardAt(atUs)
                        || track.isBlindAt(atUs)
                        || track.isUnfollowedAt(atUs)
                        || track.mayHoldEarlyAt(atUs);
                if (!timeline.truth.mayHold(atUs, isUnknown)) {
                    return List.of();
                }
                if (timeline.truth.mayHold(atUs, isUnknown.and(track -> unheard.contains(track.bag())))) {
                    continue;
                }
                alternatives.stream()
                        .filter(track -> isUnknown.test(track) && !track.mayHold(track.at(atUs)))
                        .forEach(track -> unheard.add(track.bag()));
            }
        }
        return List.copyOf(unheard);
    }

    /**
     * When these values last came back after a time in which the lines had none but others. Null if they never have since {@code sinceUs}.
     *
     * @param awaitsUnheard false to presume that each line has stayed as it was last heard
     */
    @Nullable
    Long leftAndReturnedUs(Map<String, Value> values, long sinceUs, boolean awaitsUnheard) {
        Long fromUs = null;
        Long returnedUs = null;
        for (long atUs : timeline.truth.times(sinceUs, Long.MAX_VALUE)) {
            Predicate<LineHistory> isUnknown =
                    track -> (awaitsUnheard && track.isUnheardAt(atUs + MatchTimeline.BLUR_US))
                            || track.isBlindAt(atUs)
                            || track.at(atUs).isCrowded()
                            || track.at(atUs).watch() != LineHistory.Watch.OBSERVED
                            || track.hasAny(step -> step.isGuess() || step.mayPrecede(atUs));
            if (!timeline.truth.mayHoldWith(values, atUs, isUnknown)) {
                fromUs = fromUs != null ? fromUs : Long.valueOf(atUs);
            } else {
                returnedUs =
                        fromUs != null && atUs - fromUs >= timeline.blurUs(fromUs) ? Long.valueOf(atUs) : returnedUs;
                fromUs = null;
            }
        }
        return returnedUs;
    }

    /** The latest time at which a match can have ended whose steps an outage has dropped. */
    private long endBeforeOutageUs() {
        return alternatives.stream().mapToLong(LineHistory::knownFromUs).max().orElse(LineHistory.EVER_US);
    }

    /** The alternatives that may have fitted by then. A reading that waited through an outage is dated too early, never too late. */
    private List<String> mayHaveOutlasted(long endUs) {
        return alternatives.stream()
                .filter(track -> track.knownFromUs() < endUs || track.isOfAnotherBuilding())
                .filter(track -> track.isUnheardAt(endUs)
                        || Lists.any(
                                track.steps(),
                                step -> step.atUs() <= endUs
                                        && (track.mayHold(step) || step.watch() == LineHistory.Watch.BLIND)))
                .map(LineHistory::bag)
                .toList();
    }

    private Optional<Takeover> find(List<LineHistory> group, LineHistory joiner, int index) {
        Step step = joiner.steps().get(index);
        long atUs = step.atUs();
        Step previous = joiner.steps().get(index - 1);
        LineHistory.Watch before = joiner.mayHold(previous) ? previous.watch() : LineHistory.Watch.OBSERVED;
        if (step.isUnobserved() || !joiner.mayHold(step) || (group.size() == 1 && before != LineHistory.Watch.BLIND)) {
            return Optional.empty();
        }
        Match match = timeline.matchAt(atUs);
        if (match == null || match.beginUs() == atUs) {
            return Optional.empty();
        }
        List<LineHistory> carriers = group.stream()
                .filter(other -> !other.equals(joiner) && other.mayHold(other.at(atUs - 1)))
                .filter(other ->
                        other.isUnheardAt(atUs) || other.at(atUs - 1).isUnobserved() || other.mayFailEarlyAt(atUs - 1))
                .toList();
        Predicate<LineHistory> isCarrier = Set.copyOf(carriers)::contains;
        if ((carriers.isEmpty() && before != LineHistory.Watch.BLIND)
                || timeline.truth.holds(
                        atUs - 1, isCarrier.or(track -> before != LineHistory.Watch.OBSERVED && track.equals(joiner)))
                || !timeline.truth.holds(atUs, isCarrier)) {
            return Optional.empty();
        }
        long untilUs = timeline.truth.times(atUs, match.endUs()).stream()
                .filter(laterUs -> !timeline.truth.holds(laterUs, isCarrier))
                .findFirst()
                .orElse(match.endUs());
        return Optional.of(new Takeover(atUs, untilUs, joiner, carriers, before));
    }
}
