package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Lists;

/**
 * The latest stretch of time in which a rule's matches go by the order of arrival. A change came late, and a bag with too many tuples to
 * keep steps of had changed meanwhile, so nothing shows which of those the change met. Or {@link LateCommits} could not place it.
 */
final class CrowdedTimes {
    private final List<LineHistory> tracks;
    private final Map<String, Long> changedUs = new HashMap<>(0);
    private List<String> lateBags = List.of();
    private long fromUs = LineHistory.EVER_US;
    private long untilUs = LineHistory.EVER_US;

    CrowdedTimes(List<LineHistory> tracks) {
        this.tracks = tracks;
    }

    /** Whether the sight begins such a stretch. Call it before the lines take the sight in. */
    boolean beginsWith(MatchTimeline.Sight sight, LeaderContext context) {
        if (!Lists.any(tracks, track -> track.hasAny(LineHistory.Step::isCrowded))) {
            changedUs.clear();
            return false;
        }
        long nowUs = context.steadyUs();
        String bag = sight.changed();
        changedUs.put(bag, nowUs);
        Long atUs = sight.changedUs();
        if (atUs == null
                || !Lists.any(tracks, track -> !track.bag().equals(bag) && isLostAt(track, atUs))
                || !Lists.any(
                        tracks,
                        track -> track.bag().equals(bag) && track.isNews(track.look(sight.bags(), sight.match())))) {
            return false;
        }
        return add(bag, atUs, nowUs);
    }

    /** The order of this bag's change among those between these times is unknown. False if that only extends the stretch. */
    boolean add(String bag, long atUs, long nowUs) {
        boolean isNew = atUs > untilUs || lateBags.isEmpty();
        fromUs = isNew ? atUs : Math.min(fromUs, atUs);
        lateBags = isNew ? List.of(bag) : lateBags;
        untilUs = nowUs;
        return isNew;
    }

    void reachTo(long atUs) {
        untilUs = Math.max(untilUs, atUs);
    }

    /** The bag that came late, if the stretch touches these times. */
    List<String> lateWithin(long beginUs, long endUs) {
        return beginUs <= untilUs && endUs >= fromUs ? lateBags : List.of();
    }

    /** The first time from this one on whose match is known. */
    long knownFromUs(long atUs) {
        return atUs >= fromUs && atUs < untilUs ? untilUs : atUs;
    }

    private boolean isLostAt(LineHistory track, long atUs) {
        return track.at(atUs).isCrowded()
                && Math.max(track.loggedChangeUs(), changedUs.getOrDefault(track.bag(), LineHistory.EVER_US))
                        > atUs + MatchTimeline.BLUR_US;
    }
}
