package org.rouse.shard.firing;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.tuples.DeviceTupleIds;

/**
 * The stored tuples that a rule with {@code when for} would take, and since when it has seen them. One that comes to stand in for another
 * has to wait the whole time, unless it has been there since the match began. A new leader has seen none for that long.
 *
 * <p>But a token or a counter beside other lines is no newer for being taken and put back in one step, or its other users could keep the
 * rule from ever firing.
 */
final class TimedTuples {
    private final Rule rule;
    private Map<Effect, Long> seenUs = Map.of();
    private List<Effect> taken = List.of();
    private final Map<Line, List<Effect.Take>> fitting = new HashMap<>();

    TimedTuples(Rule rule) {
        this.rule = rule;
    }

    /** Whether the match that stands has lost a tuple to somebody else, and is now met by a younger one. */
    boolean endsMatch(MatchTimeline timeline, MatchTimeline.Sight sight, long nowUs) {
        Map<Effect, Long> earlier = seenUs;
        seenUs = new HashMap<>();
        for (LineHistory track : timeline.tracks) {
            if (track.line.is(Line.Verb.GET)) {
                List<Effect.Take> fit = track.look(sight.bags(), sight.match()).tuples().stream()
                        .map(entry -> new Effect.Take(track.bag(), entry))
                        .toList();
                List<Effect.Take> gone = new ArrayList<>(requireNonNullElse(fitting.put(track.line, fit), List.of()));
                gone.removeAll(fit);
                for (Effect.Take take : fit) {
                    Effect.Take was = earlier.containsKey(take)
                            ? take
                            : gone.stream()
                                    .filter(old -> isPutBack(track.line, old, take))
                                    .findFirst()
                                    .orElse(take);
                    gone.remove(was);
                    seenUs.putIfAbsent(take, earlier.getOrDefault(was, nowUs));
                }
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

    /** A tuple with other values is another request if the rule sends those on and puts nothing in its place. */
    private boolean isPutBack(Line get, Effect.Take gone, Effect.Take come) {
        List<Line> puts =
                rule.lines().stream().filter(line -> line instanceof Line.Put).toList();
        return rule.when().stream().filter(line -> line instanceof Line.Seek).count() > 1
                && (gone.entry().tuple().equals(come.entry().tuple())
                        || puts.stream().anyMatch(put -> come.bag().equals(put.bag()))
                        || puts.stream().allMatch(put -> Collections.disjoint(put.variables(), get.variables())));
    }
}
