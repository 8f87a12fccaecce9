package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.firing.Timeline.Match;
import org.rouse.shard.firing.Track.Step;

/**
 * Finds where a match of alternatives may be two. Devices speak only of changes, so one that died showing smoke looks like one that still
 * sees it. That does not matter until another comes to fit: the match then goes on only if some carrier is heard to have lasted until then.
 */
final class Takeovers {
    private final Timeline timeline;
    private final List<List<Track>> groups;

    /** Every alternative that came to fit up to this time had a carrier that has been heard since. */
    private long vouchedUs = Track.EVER_US;

    private List<Takeover> open = List.of();

    /**
     * A time at which an alternative came to fit, in a match that only unknown ones kept up until then.
     *
     * @param untilUs how long the lines are met without the carriers
     * @param resumes the alternative fitted before too, but was not observed for a while
     */
    record Takeover(long atUs, long untilUs, List<Track> carriers, boolean resumes) {
        boolean lasts() {
            return untilUs == Long.MAX_VALUE;
        }

        List<String> unheard() {
            return carriers.stream().map(Track::bag).distinct().sorted().toList();
        }

        /** False if each carrier has been heard since, and was not observing. */
        boolean mayBeAnswered() {
            return carriers.stream().anyMatch(carrier -> carrier.isUnheardAt(atUs));
        }
    }

    Takeovers(Timeline timeline) {
        this.timeline = timeline;
        groups = timeline.truth.groups().stream().filter(group -> group.size() > 1).toList();
    }

    /** Those that nobody has vouched for, oldest first. */
    List<Takeover> open() {
        return open;
    }

    /**
     * Works them out again, and tells whether one has been vouched for.
     *
     * @param changedUs the time of the oldest new step, if there is one
     */
    boolean follow(@Nullable Long changedUs) {
        if (groups.isEmpty() || (changedUs == null && open.isEmpty() && vouchedUs != Track.EVER_US)) {
            return false;
        }
        long afterUs = Math.max(timeline.horizonUs(), changedUs == null ? vouchedUs : Math.min(vouchedUs, changedUs - 1));
        List<Takeover> found = new ArrayList<>(0);
        vouchedUs = afterUs;
        for (List<Track> group : groups) {
            for (Track track : group) {
                for (int index = track.steps().size() - 1; index > 0 && track.steps().get(index).atUs() > afterUs; index--) {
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

    /** The alternatives that may have filled every break between a time and a later match, for all that is known. */
    List<Track> mayHaveBridged(long fromUs, Match match) {
        Set<Track> unheard = new LinkedHashSet<>();
        for (long atUs : groups.isEmpty() ? Set.<Long>of() : timeline.truth.times(fromUs, match.beginUs())) {
            if (timeline.matchAt(atUs) == null) {
                if (!timeline.truth.mayHold(atUs, track -> track.isUnheardAt(atUs))) {
                    return List.of();
                }
                groups.forEach(group -> group.stream()
                        .filter(track -> track.isUnheardAt(atUs) && !track.mayHold(track.at(atUs)))
                        .forEach(unheard::add));
            }
        }
        return List.copyOf(unheard);
    }

    private Optional<Takeover> find(List<Track> group, Track joiner, int index) {
        Step step = joiner.steps().get(index);
        long atUs = step.atUs();
        Match match = timeline.matchAt(atUs);
        if (step.isUnobserved() || !joiner.mayHold(step) || match == null || match.beginUs() == atUs) {
            return Optional.empty();
        }
        boolean resumes = joiner.steps().get(index - 1).isUnobserved() && joiner.mayHold(joiner.steps().get(index - 1));
        List<Track> carriers = group.stream()
                .filter(other -> !other.equals(joiner) && other.mayHold(other.at(atUs - 1)))
                .filter(other -> other.isUnheardAt(atUs) || other.at(atUs - 1).isUnobserved())
                .toList();
        Predicate<Track> isCarrier = Set.copyOf(carriers)::contains;
        if (carriers.isEmpty()
                || timeline.truth.holds(atUs - 1, isCarrier.or(track -> resumes && track.equals(joiner)))
                || !timeline.truth.holds(atUs, isCarrier)) {
            return Optional.empty();
        }
        long untilUs = timeline.truth.times(atUs, match.endUs()).stream()
                .filter(laterUs -> !timeline.truth.holds(laterUs, isCarrier))
                .findFirst()
                .orElse(match.endUs());
        return Optional.of(new Takeover(atUs, untilUs, carriers, resumes));
    }
}
