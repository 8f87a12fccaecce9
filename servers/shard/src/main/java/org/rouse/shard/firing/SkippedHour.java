package org.rouse.shard.firing;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Names;
import org.rouse.rules.WeeklySchedule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ClockFacts;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * The {@code when for} of a rule whose hours the start of summer time has left too short for it. It runs out at the same local time as on any
 * other day, so skipped minutes count for the lines on the clock and on schedules. They never count for another line, nor for a timer that can
 * run out in real time. A match that ends unserved for lack of them is put on record.
 */
final class SkippedHour {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long MINUTE_US = 60_000_000;

    /** The hours of a daily rule come again after this. */
    private static final long DAY_US = 24 * 60 * MINUTE_US;

    private static final long LOOK_AGAIN_US = 1_000_000;

    private final Trigger trigger;
    private final LeaderContext context;

    /** What {@link #cut} was worked out for. */
    private long judgedSinceUs = NEVER;

    private @Nullable Cut cut;

    /** A match whose timer would run out at the local time {@code due}, and which its hours end before it really can. */
    private record Cut(long matchUs, ZoneOffsetTransition gap, LocalDateTime due) {}

    SkippedHour(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
    }

    /** When a timer that counts from this time runs out, or has to be looked at again. */
    long dueUs(MatchTimeline timeline, Match match, long sinceUs) {
        long reallyUs = sinceUs + trigger.dwellUs();
        if (sinceUs != judgedSinceUs) {
            judgedSinceUs = sinceUs;
            cut = find(match, sinceUs);
        }
        return cut == null
                ? reallyUs
                : Math.min(reallyUs, Math.max(localUs(cut), othersSinceUs(timeline) + trigger.dwellUs()));
    }

    /** Call it at each review that finds no match. */
    void matchEnded(MatchHistory history) {
        Cut last = cut;
        cut = null;
        judgedSinceUs = NEVER;
        Match ended =
                last == null ? null : history.timeline.matchAt(Math.max(last.matchUs, history.timeline.horizonUs()));
        if (ended != null && !history.isSettled(ended) && tellsTheTime(trigger.changed)) {
            trigger.firings.failures.mayHaveMissed(
                    trigger.rule,
                    "summer time skipped minutes that its timer needed",
                    List.of(),
                    !history.wasAttempted(ended));
            history.settle(ended.beginUs());
        }
    }

    private @Nullable Cut find(Match match, long sinceUs) {
        long dwellUs = trigger.dwellUs();
        if (dwellUs == 0 || dwellUs >= DAY_US || !keepsHours()) {
            return null;
        }
        ZoneId zone = ClockFacts.zone(context.state());
        Instant since = Instant.EPOCH.plus(context.wallUs(sinceUs), ChronoUnit.MICROS);
        // The skipped minutes are shown in the first one after the change.
        ZoneOffsetTransition gap = zone.getRules().nextTransition(since.minus(MINUTE_US, ChronoUnit.MICROS));
        Instant reallyDue = since.plus(dwellUs, ChronoUnit.MICROS);
        if (gap == null || !gap.isGap() || reallyDue.isBefore(gap.getInstant())) {
            return null;
        }
        LocalDateTime start = since.isBefore(gap.getInstant()) ? LocalDateTime.ofInstant(since, zone) : shown();
        // A schedule goes straight to its value after the change, while the clock may still show skipped minutes.
        start = matchesAt(start) ? start : gap.getDateTimeAfter();
        while (start.isAfter(gap.getDateTimeBefore()) && matchesAt(start.minusMinutes(1))) {
            start = start.minusMinutes(1);
        }
        LocalDateTime due = start.plus(dwellUs, ChronoUnit.MICROS);
        LocalDateTime last = LocalDateTime.ofInstant(reallyDue, zone);
        for (LocalDateTime minute = start.truncatedTo(ChronoUnit.MINUTES);
                !minute.isAfter(last);
                minute = minute.plusMinutes(1)) {
            if (!matchesAt(minute)) {
                return minute.isAfter(due) ? new Cut(match.beginUs(), gap, due) : null;
            }
        }
        return null;
    }

    /** When the local time reaches the timer's end. For a skipped minute that is when the clock shows it. */
    private long localUs(Cut timer) {
        long nowUs = context.steadyUs();
        boolean isSkipped = timer.due.isBefore(timer.gap.getDateTimeAfter());
        if (isSkipped && !shown().isBefore(timer.due.truncatedTo(ChronoUnit.MINUTES))) {
            return nowUs;
        }
        Instant at = isSkipped ? timer.gap.getInstant() : timer.due.toInstant(timer.gap.getOffsetAfter());
        long leftUs =
                ChronoUnit.MICROS.between(Instant.EPOCH, at) - context.loop().wallUs();
        return nowUs + (isSkipped && leftUs <= 0 ? LOOK_AGAIN_US : leftUs);
    }

    /** Since when the lines that do not tell the time have been seen to stand as they do. */
    private long othersSinceUs(MatchTimeline timeline) {
        long sinceUs = LineHistory.EVER_US;
        for (LineHistory track : timeline.tracks) {
            if (!tellsTheTime(track.bag())) {
                sinceUs = Math.max(sinceUs, Math.max(track.last().atUs(), track.knownFromUs()));
            }
        }
        return sinceUs;
    }

    /** Whether the rule would match at this local time, if it came and nothing else changed. */
    private boolean matchesAt(LocalDateTime minute) {
        Bags now = trigger.inputs.view(List.of());
        Bags then = (bag, pattern) -> {
            if (!tellsTheTime(bag)) {
                return now.find(bag, pattern);
            }
            WeeklySchedule schedule = context.plan().schedule(bag);
            List<Tuple> tuples = schedule != null
                    ? List.of(Tuple.of(Value.of(schedule.isOn(minute, tuplesOf(bag)))))
                    : ClockFace.at(minute);
            return IntStream.range(0, tuples.size())
                    .mapToObj(index -> new Entry(index + 1, tuples.get(index)))
                    .filter(entry -> pattern.fits(entry.tuple()))
                    .iterator();
        };
        return Matcher.solve(trigger.rule.when(), Map.of(), then) instanceof Matcher.Solution;
    }

    private boolean keepsHours() {
        return trigger.schedule.isDaily() || trigger.watched.stream().anyMatch(this::isSchedule);
    }

    private boolean tellsTheTime(String bag) {
        return bag.equals(Names.CLOCK) || isSchedule(bag);
    }

    private boolean isSchedule(String bag) {
        return context.plan().schedule(bag) != null;
    }

    private LocalDateTime shown() {
        return LocalDateTime.ofEpochSecond(ClockFacts.shownMinute(context.state()) * 60, 0, ZoneOffset.UTC);
    }

    private List<Tuple> tuplesOf(String bag) {
        return context.state().shardBags().entries(bag).stream()
                .map(Entry::tuple)
                .toList();
    }
}
