package org.rouse.shard.firing;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Moment;
import org.rouse.shard.state.ClockFacts;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * Keeps a daily rule from firing twice for a moment that the clock shows twice. Only a match that a turn of the clock begins can
 * be a repeat, and only if that minute has had its firing. Then it is one of two kinds.
 *
 * <ul>
 *   <li>The rule's other lines have held all along. It is the old match, which goes on as fired.
 *   <li>The commit ended its own match, and somebody has given the token back. The rule waits until the minute is over.
 * </ul>
 *
 * <p>If anything else has ended the old match, or the new one is on a new reading or event, the rule fires.
 */
final class RepeatedTimeGuard {
    private final LeaderContext context;
    private final long id;
    private final Rule rule;
    private final boolean daily;
    private final boolean takes;

    RepeatedTimeGuard(LeaderContext context, long id, Rule rule, boolean daily) {
        this.context = context;
        this.id = id;
        this.rule = rule;
        this.daily = daily;
        takes = rule.when().stream().anyMatch(line -> line.is(Line.Verb.GET));
    }

    /** Makes the moment a part of a firing's decision. */
    void stamp(Decided.Builder cause) {
        if (daily) {
            cause.setMoment(Moment.newBuilder()
                    .setRule(id)
                    .setMinute(ClockFacts.shownMinute(context.state()))
                    .setSpent(takes));
        }
    }

    /** The rule has no match, and a bag other than the clock has changed. */
    void followOtherLines() {
        Moment last = context.state().rule(id).moment();
        if (last != null && !last.getSpent() && !matchesAt(last.getMinute())) {
            note(
                    changesWhatItWatches()
                            ? last.toBuilder().setSpent(true)
                            : last.toBuilder().clearMinute());
        }
    }

    /** Of a match that a turn of the clock has begun. {@code usesValues} says that the actions depend on what it read. */
    boolean goesOnAsFired(Matcher.Solution match, boolean usesValues) {
        Moment last = repeated();
        return last != null && !last.getSpent() && !(usesValues && isOnSamples(match));
    }

    /** Whether the rule must not act on this match for now. */
    boolean holdsBack(Matcher.Solution match, boolean begunByClock) {
        Moment last = context.state().rule(id).moment();
        if (last == null || !last.getSpent() || isOnSamples(match)) {
            return false;
        }
        if (begunByClock && !last.getHeldBack() && repeated() != null) {
            note(last.toBuilder().setHeldBack(true));
            return true;
        }
        return last.getHeldBack();
    }

    private @Nullable Moment repeated() {
        Moment last = context.state().rule(id).moment();
        long minutes = last == null ? -1 : last.getMinute() - ClockFacts.shownMinute(context.state());
        return minutes >= 0 && minutes < ClockFacts.LONGEST_REPEAT_MINUTES ? last : null;
    }

    private boolean matchesAt(long minute) {
        List<Tuple> face = ClockFace.at(LocalDateTime.ofEpochSecond(minute * 60, 0, ZoneOffset.UTC));
        Bags then = (bag, pattern) -> bag.equals(Names.CLOCK)
                ? IntStream.range(0, face.size())
                        .mapToObj(index -> new Entry(index + 1, face.get(index)))
                        .filter(entry -> pattern.fits(entry.tuple()))
                        .iterator()
                : context.state().shardBags().find(bag, pattern);
        return Matcher.solve(rule.when(), Map.of(), then) instanceof Matcher.Solution;
    }

    private boolean changesWhatItWatches() {
        return rule.courses().stream()
                .flatMap(List::stream)
                .filter(line -> line instanceof Line.Put || line.is(Line.Verb.GET))
                .anyMatch(write -> rule.when().stream().anyMatch(line -> Objects.equals(line.bag(), write.bag())));
    }

    private static boolean isOnSamples(Matcher.Solution match) {
        return match.effects().stream()
                .anyMatch(effect -> (effect instanceof Effect.Read read
                                && DeviceTupleIds.isSampled(read.entry().id()))
                        || (effect instanceof Effect.Take take
                                && DeviceTupleIds.isSampled(take.entry().id())));
    }

    private void note(Moment.Builder moment) {
        context.log().record(Fact.newBuilder().setMoment(moment));
    }
}
