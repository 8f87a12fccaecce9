package org.rouse.cli.terminal;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.site.WrittenDurations;

/** Times as people type and read them, in the site's time zone. */
public record SiteTimes(ZoneId zone, Instant now) {
    public static final String SINCE_HELP =
            "Such as 8h, for that long ago, or 2027-01-05 or '2027-01-05 03:00' in the site's time zone (${DEFAULT-VALUE}).";
    public static final String UNTIL_HELP = "Likewise; a date counts to its end. Else now.";
    private static final DateTimeFormatter LOCAL = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT);
    private static final DateTimeFormatter OFFSET = DateTimeFormatter.ofPattern("'UTC'xxx", Locale.ROOT);

    public Instant since(String when) {
        return parse(when, 0);
    }

    /** As {@link #since}, but so long ago is rounded down to a whole number of intervals since midnight. */
    public Instant startOfInterval(String when, Duration every) {
        Instant since = since(when);
        if (!isALength(when) || every.toMillis() == 0) {
            return since;
        }
        Instant midnight = since.atZone(zone).truncatedTo(ChronoUnit.DAYS).toInstant();
        return midnight.plus(
                every.multipliedBy(Duration.between(midnight, since).dividedBy(every)));
    }

    /** Intervals of one length. {@code until} is null for now. */
    public record Intervals(Instant since, @Nullable Instant until, Duration every) {}

    /** Whole days are counted by the calendar, so one in which summer time begins or ends has another length. */
    public Duration lengthOfInterval(Instant start, Duration every) {
        return isDays(every)
                ? Duration.between(
                        start, start.atZone(zone).plusDays(every.toDays()).toInstant())
                : every;
    }

    /** Cuts a time wherever {@link #lengthOfInterval} changes. */
    public List<Intervals> intervals(Instant since, @Nullable Instant until, Duration every) {
        List<Intervals> runs = new ArrayList<>();
        Instant end = until == null || until.isAfter(now) ? now : until;
        Instant first = since;
        for (Instant start = since;
                isDays(every) && start.isBefore(end);
                start = start.plus(lengthOfInterval(start, every))) {
            if (!lengthOfInterval(start, every).equals(lengthOfInterval(first, every))) {
                runs.add(new Intervals(first, start, lengthOfInterval(first, every)));
                first = start;
            }
        }
        runs.add(new Intervals(first, until, lengthOfInterval(first, every)));
        return runs;
    }

    private static boolean isDays(Duration every) {
        return every.toDays() > 0 && every.equals(Duration.ofDays(every.toDays()));
    }

    /** Null for null. It must be later than the start. */
    public @Nullable Instant until(@Nullable String when, Instant since) {
        Instant until = when == null ? null : parse(when, 1);
        if (until != null && !until.isAfter(since)) {
            throw Exit.badInput(
                    "--until must be later than --since, which is " + local(since) + "; give an earlier --since");
        }
        return until;
    }

    /** In the form that a spreadsheet takes for a time. */
    public String local(Instant at) {
        return LOCAL.format(at.atZone(zone));
    }

    /** It tells the two hours apart that have the same local times when summer time ends. */
    public String offset(Instant at) {
        return OFFSET.format(at.atZone(zone));
    }

    private Instant parse(String typed, int daysOn) {
        String when = typed.strip();
        if (when.matches("\\d{1,2}y")) {
            return now.atZone(zone)
                    .minusYears(Long.parseLong(when.replace("y", "")))
                    .toInstant();
        }
        if (isALength(when)) {
            return now.minus(WrittenDurations.ofOption(when));
        }
        String time = when.replace(' ', 'T');
        try {
            if (!time.contains("T")) {
                return LocalDate.parse(time).plusDays(daysOn).atStartOfDay(zone).toInstant();
            }
            return time.matches(".*T.*[-+Z].*")
                    ? OffsetDateTime.parse(time).toInstant()
                    : LocalDateTime.parse(time).atZone(zone).toInstant();
        } catch (DateTimeParseException unreadable) {
            throw Exit.badInput(Names.quoted(when)
                    + " is not a time; write one such as 2027-01-05, '2027-01-05 03:00' or 2027-01-05T03:00:00+01:00");
        }
    }

    private static boolean isALength(String when) {
        return !when.matches(".+[-/:].*");
    }
}
