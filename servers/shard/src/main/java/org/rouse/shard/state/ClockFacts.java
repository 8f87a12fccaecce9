package org.rouse.shard.state;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.Moment;
import org.rouse.shard.proto.Ticked;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Applies the facts about the clock, and about the moments of the day that have had their firings. */
public final class ClockFacts {
    /** Summer time, or a correction, sets the clocks back by less than this. */
    public static final int LONGEST_REPEAT_MINUTES = 180;

    /** The gap's point in a change that only tells followers that a schedule's bag never showed a span. */
    public static final String SKIPPED_SPAN = "skipped span";

    private ClockFacts() {}

    /** The minute that the bag {@code clock} shows, counted from 1970 in local time; or zero. */
    public static long shownMinute(ShardState state) {
        LocalDateTime shown = ClockFace.read(
                state.shardBags.entries(Names.CLOCK).stream().map(Entry::tuple).toList());
        return shown == null ? 0 : shown.toEpochSecond(ZoneOffset.UTC) / 60;
    }

    /** The time that the bag {@code clock} shows, if any. The wall clock tells which it is of two equal times in autumn. */
    public static @Nullable ZonedDateTime shownTime(ShardState state, long wallUs) {
        long minute = shownMinute(state);
        if (minute == 0) {
            return null;
        }
        LocalDateTime shown = LocalDateTime.ofEpochSecond(minute * 60, 0, ZoneOffset.UTC);
        ZoneId zone = zone(state);
        ZoneOffsetTransition change = zone.getRules().getTransition(shown);
        return change != null && change.isGap()
                ? change.getInstant().atZone(zone)
                : ZonedDateTime.ofLocal(shown, zone, zone.getRules().getOffset(Instant.ofEpochMilli(wallUs / 1000)));
    }

    public static ZoneId zone(ShardState state) {
        String name = state.plan.source().getTimeZone();
        return ZoneId.of(name.isEmpty() ? "UTC" : name);
    }

    /** A longer step back is another day for all rules alike, or one would fire again and the one that undoes it would not. */
    static void tick(ShardState state, Ticked ticked) {
        ticked.getSkippedSpansList()
                .forEach(bag ->
                        state.shardBags.feed().add(bag, BagChange.newBuilder().setGapPoint(SKIPPED_SPAN)));
        long before = shownMinute(state);
        ticked.getTuplesList().forEach(tuple -> state.shardBags.replace(Names.CLOCK, Protos.entry(tuple)));
        if (state.factVersion < 3) {
            return;
        }
        long now = shownMinute(state);
        // A step forward shows only the minutes at which a rule turns, so a match that stands has lasted through the
        // rest.
        long passed = Math.max(before, now - 1);
        state.rules.changeAll(rule -> rule.followClock(passed, now));
        if (state.rules.anyMoment(moment -> moment.getMinute() - now >= LONGEST_REPEAT_MINUTES)) {
            state.rules.forgetMoments(moment -> true);
        }
    }

    /** A shard that has no clock takes the backup's, so that it goes through the minutes since then as after any outage. */
    static void restore(ShardState state, int minute) {
        if (minute > 0 && state.shardBags.entries(Names.CLOCK).isEmpty()) {
            long id = 0;
            for (Tuple tuple : ClockFace.at(LocalDateTime.ofEpochSecond(minute * 60L, 0, ZoneOffset.UTC))) {
                state.shardBags.add(Names.CLOCK, new Entry(--id, tuple));
            }
        }
    }

    /** A rule that fires after a step back may undo what others did for later moments, so those have to come again. */
    static void committed(ShardState state, Moment moment) {
        if (state.factVersion >= 3) {
            long now = shownMinute(state);
            Set<String> moved = outputs(state, moment.getRule());
            state.rules.forgetMoments(
                    other -> other.getMinute() > now && !Collections.disjoint(moved, outputs(state, other.getRule())));
        }
        state.rules.note(moment);
    }

    private static Set<String> outputs(ShardState state, long id) {
        Rule rule = state.plan.rules().get(id);
        return rule == null
                ? Set.of()
                : rule.lines().stream()
                        .filter(Line.Put.class::isInstance)
                        .map(line -> ((Line.Put) line).bag())
                        .filter(bag -> !bag.equals(Names.ALARMS)
                                && !state.plan.stores().contains(bag))
                        .collect(Collectors.toSet());
    }
}
