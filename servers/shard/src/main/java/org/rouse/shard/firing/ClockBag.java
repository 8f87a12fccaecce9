package org.rouse.shard.firing;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.Participant;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Ticked;
import org.rouse.shard.state.ClockFacts;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * Keeps the bag {@code clock} at the site's local time.
 *
 * <p>When it finds itself more than a minute behind, it first shows each passed minute that some rule would have noticed, or at which a schedule turned.
 * After an outage it goes straight on, so those matches are recorded as {@code missed}: a door must not open at nine because
 * it was due to at six. A minute that summer time has just left out is as good as now, so there it waits for the firings.
 */
public final class ClockBag {
    private static final long JUMP_SEEN_WITHIN_US = 1_000_000;
    private static final long MINUTE_US = 60_000_000;
    private static final int LONGEST_CATCH_UP_MINUTES = 31 * 24 * 60;
    /** Bounds the records that one outage leaves for a rule. */
    private static final int MOST_TURNS_A_SCHEDULE = 64;

    private static final long LONGEST_STOP_US = 10_000_000;
    /** Leaves the first minute of summer time its own share. */
    private static final long LONGEST_LAG_US = 40_000_000;

    private final LeaderContext context;
    private final Participant participant;
    private final Firings firings;
    private final NavigableSet<LocalDateTime> passed = new TreeSet<>();
    private long minute = Long.MIN_VALUE;
    /** Since when, on the steady clock, it has waited at a minute that was left out. */
    private @Nullable Long stoppedUs;

    public ClockBag(LeaderContext context, Participant participant, Firings firings) {
        this.context = context;
        this.participant = participant;
        this.firings = firings;
    }

    public void followPlan() {
        minute = Long.MIN_VALUE;
        tick();
    }

    public void tick() {
        turn();
        context.ticker().briskIf(stoppedUs != null);
        long leftUs = MINUTE_US - Math.floorMod(context.loop().wallUs(), MINUTE_US);
        context.ticker().within(firings.schedules().isEmpty() ? leftUs : Math.min(leftUs, JUMP_SEEN_WITHIN_US));
    }

    private void turn() {
        long now = Math.floorDiv(context.loop().wallUs(), MINUTE_US);
        if ((now == minute && stoppedUs == null) || context.state().shardBags().bag(Names.CLOCK) == null) {
            return;
        }
        ZoneId zone = ClockFacts.zone(context.state());
        LocalDateTime time = LocalDateTime.ofInstant(Instant.ofEpochSecond(now * 60), zone);
        LocalDateTime shown = ClockFace.read(tuples(context.state()));
        if (context.isPaused() && (shown != null || context.state().epoch().isHalfRestored())) {
            // No rule is matched now, so the minutes are left for the resumption to go through.
            return;
        }
        if (now != minute) {
            minute = now;
            firings.spans.bags().forEach(firings::bagChanged);
            listPassed(shown, Instant.ofEpochSecond(now * 60).atZone(zone));
        }
        while (shown == null || !waitsAt(shown, zone)) {
            shown = passed.pollFirst();
            if (shown == null) {
                stoppedUs = null;
                show(time, LocalDateTime.MAX, context.steadyUs());
                return;
            }
            stoppedUs = context.steadyUs();
            show(shown, shown, context.steadyUs() - ageUs(shown, zone));
        }
    }

    private long ageUs(LocalDateTime minute, ZoneId zone) {
        ZoneOffsetTransition gap = gapAround(minute, zone);
        long ageUs =
                sinceUs(gap != null ? gap.getInstant() : minute.atZone(zone).toInstant());
        return gap != null && ageUs < LONGEST_LAG_US ? 0 : Math.max(0, ageUs);
    }

    private static @Nullable ZoneOffsetTransition gapAround(LocalDateTime minute, ZoneId zone) {
        ZoneOffsetTransition change = zone.getRules().getTransition(minute);
        return change != null && change.isGap() ? change : null;
    }

    private void listPassed(@Nullable LocalDateTime shown, ZonedDateTime now) {
        LocalDateTime time = now.toLocalDateTime();
        passed.clear();
        long minutes = shown == null ? 0 : Math.min(ChronoUnit.MINUTES.between(shown, time), LONGEST_CATCH_UP_MINUTES);
        ZonedDateTime stopped = time.minusMinutes(minutes).atZone(now.getZone());
        if (minutes > 1 && stopped.isBefore(now.minusMinutes(1))) {
            tellFollowers(firings.spans.list(stopped, now, MOST_TURNS_A_SCHEDULE));
            passed.addAll(firings.spans.times());
            passed.tailSet(time, true).clear();
        }
        if (minutes > 1 && !firings.schedules().isEmpty()) {
            LocalDateTime from = time.minusMinutes(minutes);
            List<List<Tuple>> faces = new ArrayList<>();
            for (int index = 0; index < minutes; index++) {
                faces.add(ClockFace.at(from.plusMinutes(index)));
            }
            firings.schedules().forEach(schedule -> passed.addAll(schedule.turns(from, faces, MOST_TURNS_A_SCHEDULE)));
            if (firings.schedules().stream().anyMatch(RuleHours::isTimed)) {
                // A timer can run out in any skipped minute.
                Stream.iterate(from.plusMinutes(1), time::isAfter, each -> each.plusMinutes(1))
                        .filter(each -> gapAround(each, now.getZone()) != null)
                        .forEach(passed::add);
            }
        }
    }

    private void tellFollowers(List<String> skipping) {
        List<String> followed =
                skipping.stream().filter(context.plan().exported()::contains).toList();
        if (!followed.isEmpty()) {
            context.log().record(Fact.newBuilder().setTicked(Ticked.newBuilder().addAllSkippedSpans(followed)));
        }
    }

    private boolean waitsAt(LocalDateTime shown, ZoneId zone) {
        ZoneOffsetTransition gap = gapAround(shown, zone);
        return stoppedUs != null
                && gap != null
                && sinceUs(gap.getInstant()) < LONGEST_LAG_US
                && context.steadyUs() - stoppedUs < LONGEST_STOP_US
                && firings.owesDailyFiringSince(stoppedUs);
    }

    private void show(LocalDateTime time, LocalDateTime spansUpTo, long happenedUs) {
        List<Tuple> shown = tuples(context.state());
        Ticked.Builder ticked = Ticked.newBuilder();
        for (Tuple tuple : ClockFace.at(time)) {
            if (!shown.contains(tuple)) {
                participant.expiry().builtInShows(Names.CLOCK, tuple);
                ticked.addTuples(Protos.data(new Entry(context.uniqueId(), tuple)));
            }
        }
        context.log().recordAsOf(happenedUs, Fact.newBuilder().setTicked(ticked));
        firings.spans.showUpTo(spansUpTo).forEach(bag -> firings.bagChanged(bag, happenedUs));
        context.agenda().matchNow();
    }

    private long sinceUs(Instant instant) {
        return context.loop().wallUs() - instant.toEpochMilli() * 1000;
    }

    private static List<Tuple> tuples(ShardState state) {
        return state.shardBags().entries(Names.CLOCK).stream().map(Entry::tuple).toList();
    }
}
