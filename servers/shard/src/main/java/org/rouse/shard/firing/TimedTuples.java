package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.tuples.DeviceTupleIds;

/**
 * The stored tuples that a rule with {@code when for} would take, and since when it has seen them. One that comes to stand in for another
 * has to wait the whole time, unless it has been there since the match began. A new leader has seen none for that long.
 */
final class TimedTuples {
    private Map<Effect, Long> seenUs = Map.of();
    private List<Effect> taken = List.of();

    /** Whether the match that stands has lost a tuple to somebody else, and is now met by a younger one. */
    boolean endsMatch(MatchTimeline timeline, MatchTimeline.Sight sight, long nowUs) {
        Map<Effect, Long> earlier = seenUs;
        seenUs = new HashMap<>();
        for (LineHistory track : timeline.tracks) {
            if (track.line.is(Line.Verb.GET)) {
                track.look(sight.bags(), sight.match()).tuples().stream()
                        .map(entry -> new Effect.Take(track.bag(), entry))
                        .forEach(take -> seenUs.put(take, earlier.getOrDefault(take, nowUs)));
            }
        }
        List<Effect> before = taken;
        Matcher.Solution solution = sight.match();
        taken = solution == null
                ? List.of()
                : solution.effects().stream()
                        .filter(effect -> effect instanceof Effect.Take take
                                && !DeviceTupleIds.isSampled(take.entry().id()))
                        .toList();
        Match current = timeline.current();
        return current != null
                && !before.isEmpty()
                && taken.stream()
                        .anyMatch(take ->
                                !before.contains(take) && seenUs.getOrDefault(take, nowUs) > timeline.beganUs(current));
    }
}
