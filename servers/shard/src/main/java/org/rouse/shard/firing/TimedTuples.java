package org.rouse.shard.firing;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.tuples.DeviceTupleIds;

/**
 * The stored tuples that a rule with {@code when for} would take, and since when it has seen them. One that comes to stand in for another
 * has to wait the whole time, unless it has been there since the match began. A new leader has seen none for that long.
 *
 * <p>But a token or a counter beside other lines is no newer for being taken and put back, or its other users could keep the
 * rule from ever firing. A tuple that goes during a match is therefore on loan, and the next like it takes over its age.
 */
final class TimedTuples {
    private static final int MOST_LOANS = 64;

    private final Rule rule;
    private Map<Effect, Long> seenUs = Map.of();
    private List<Effect> taken = List.of();
    private final Map<Line, List<Effect.Take>> fitting = new HashMap<>();
    private final List<Loan> loans = new ArrayList<>(0);

    /** Since when the lines have been met with no commit, and whether that wait is on record. */
    private long metSinceUs = Long.MAX_VALUE;

    private boolean isWaitTold;

    /** Whether the tuple that has just taken over may stand in for one that is out. */
    private boolean mayBeAPool;

    private record Loan(Line line, Effect.Take token, long seenUs, long goneUs) {}

    TimedTuples(Rule rule) {
        this.rule = rule;
    }

    /**
     * Whether the match that stands has lost a tuple to somebody else, and is now met by a younger one.
     *
     * @param servedUs when the rule last committed
     */
    boolean endsMatch(MatchTimeline timeline, MatchTimeline.Sight sight, long servedUs, long nowUs) {
        loans.removeIf(loan -> loan.goneUs <= servedUs);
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
                    Long sinceUs = earlier.get(was);
                    seenUs.putIfAbsent(take, sinceUs != null ? sinceUs : endLoan(track.line, take, nowUs));
                }
                gone.stream()
                        .limit(MOST_LOANS - loans.size())
                        .forEach(token ->
                                loans.add(new Loan(track.line, token, earlier.getOrDefault(token, nowUs), nowUs)));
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
        boolean ends = current != null
                && !before.isEmpty()
                && taken.stream()
                        .anyMatch(take ->
                                !before.contains(take) && seenUs.getOrDefault(take, nowUs) > timeline.beganUs(current));
        mayBeAPool = ends
                && loans.stream().anyMatch(loan -> taken.stream()
                        .anyMatch(take -> take instanceof Effect.Take next
                                && next.bag().equals(loan.token.bag())
                                && isPutBack(loan.line, loan.token, next)));
        // A token that was out as the match began looks like a new request. If the loans were forgotten, so would each
        // later one.
        loans.removeIf(loan ->
                solution == null || (ends && rule.priority() != Priority.SAFETY && !putsInto(loan.token.bag())));
        return ends;
    }

    /**
     * Call it after each {@link #endsMatch}, with what that gave. Once in a wait, it gives the bag whose changing tuples have kept the rule
     * from firing for longer than its time.
     */
    @Nullable
    String keptWaitingBy(boolean ended, long servedUs, long nowUs) {
        if (taken.isEmpty() || servedUs > metSinceUs) {
            metSinceUs = Long.MAX_VALUE;
            isWaitTold = false;
        }
        if (taken.isEmpty()) {
            return null;
        }
        metSinceUs = Math.min(metSinceUs, nowUs);
        if (!ended
                || isWaitTold
                || !mayBeAPool
                || nowUs - metSinceUs < rule.dwell().toNanos() / 1000) {
            return null;
        }
        isWaitTold = true;
        return Collections.max(taken, Comparator.comparingLong(take -> seenUs.getOrDefault(take, nowUs)))
                .bag();
    }

    /** Gives since when the tuple that has come counts as seen. */
    private long endLoan(Line get, Effect.Take come, long nowUs) {
        for (Loan loan : loans) {
            if (loan.line.equals(get)
                    && isPutBack(get, loan.token, come)
                    && (putsInto(come.bag())
                            || loan.token.entry().tuple().equals(come.entry().tuple()))) {
                loans.remove(loan);
                return loan.seenUs;
            }
        }
        return nowUs;
    }

    private boolean putsInto(String bag) {
        return rule.lines().stream().anyMatch(line -> line instanceof Line.Put && bag.equals(line.bag()));
    }

    /** A tuple with other values is another request if the rule sends those on and puts nothing in its place. */
    private boolean isPutBack(Line get, Effect.Take gone, Effect.Take come) {
        List<Line> puts =
                rule.lines().stream().filter(line -> line instanceof Line.Put).toList();
        return rule.when().stream().filter(line -> line instanceof Line.Seek).count() > 1
                && (gone.entry().tuple().equals(come.entry().tuple())
                        || putsInto(come.bag())
                        || puts.stream().allMatch(put -> Collections.disjoint(put.variables(), get.variables())));
    }
}
