package org.rouse.site;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.rules.ClockFace;
import org.rouse.tuples.Value;

/** How long some demands on the clock can be met without a break. It tries the minutes of a day, and the calendar. */
final class ClockWindow {
    private static final Duration ENDLESS = Duration.ofDays(367);

    /** Weekdays and leap days repeat after so many years. */
    private static final int CYCLE_YEARS = 28;

    private static final LocalDate SOME_DAY = LocalDate.of(2030, 1, 1);

    private final Map<List<List<Demand>>, Duration> known = new HashMap<>();

    /** It errs toward a longer time. */
    Duration longest(Demands demands) {
        return known.computeIfAbsent(demands.onTheClock(), ClockWindow::longestOf);
    }

    private static Duration longestOf(List<List<Demand>> choices) {
        List<List<Demand>> ofTheDay = new ArrayList<>();
        List<List<Demand>> ofTheCalendar = new ArrayList<>();
        for (List<Demand> choice : choices) {
            if (choice.stream().allMatch(ClockWindow::isTimeOfDay)) {
                ofTheDay.add(choice);
            } else if (choice.stream().noneMatch(ClockWindow::isTimeOfDay)) {
                ofTheCalendar.add(choice);
            }
        }
        int twoDays = 2 * 24 * 60;
        Duration minutes = Duration.ofMinutes(longestRun(
                ofTheDay, IntStream.range(0, twoDays).mapToObj(SOME_DAY.atStartOfDay()::plusMinutes), twoDays));
        Stream<LocalDateTime> calendar = years(ofTheCalendar).stream()
                .flatMap(year -> LocalDate.of(year, 1, 1).datesUntil(LocalDate.of(year + 1, 1, 1)))
                .map(LocalDate::atStartOfDay);
        Duration days = Duration.ofDays(longestRun(ofTheCalendar, calendar, ENDLESS.toDays()));
        return minutes.toMinutes() < twoDays && minutes.compareTo(days) < 0 ? minutes : days;
    }

    private static long longestRun(List<List<Demand>> choices, Stream<LocalDateTime> moments, long enough) {
        if (choices.isEmpty()) {
            return enough;
        }
        long longest = 0;
        long run = 0;
        for (Iterator<LocalDateTime> each = moments.iterator(); each.hasNext() && longest < enough; ) {
            LocalDateTime moment = each.next();
            run = choices.stream().allMatch(choice -> choice.stream().anyMatch(demand -> isMet(demand, moment)))
                    ? run + 1
                    : 0;
            longest = Math.max(longest, run);
        }
        return longest;
    }

    private static boolean isMet(Demand demand, LocalDateTime moment) {
        for (ClockFace.Dial dial : ClockFace.DIALS) {
            if (dial.name().equals(demand.point().name())) {
                return demand.isMetBy(Value.of(dial.reading().applyAsInt(moment)));
            }
        }
        return demand.isMetBy(Value.of(moment.toLocalDate().toString()));
    }

    private static Set<Integer> years(List<List<Demand>> choices) {
        Set<Integer> years = new TreeSet<>();
        Stream<Integer> named = choices.stream()
                .flatMap(List::stream)
                .flatMap(demand -> demand.constants().stream())
                .map(value ->
                        ClockFace.isDate(value) ? ((Value.Text) value).text().substring(0, 4) : value.toString())
                .filter(text -> text.matches("[2-9][0-9]{3}"))
                .map(Integer::valueOf);
        Stream.concat(Stream.of(SOME_DAY.getYear()), named)
                .forEach(year -> IntStream.rangeClosed(year - CYCLE_YEARS / 2, year + CYCLE_YEARS)
                        .forEach(years::add));
        return years;
    }

    private static boolean isTimeOfDay(Demand demand) {
        return List.of(ClockFace.HOUR, ClockFace.MINUTE).contains(demand.point().name());
    }
}
