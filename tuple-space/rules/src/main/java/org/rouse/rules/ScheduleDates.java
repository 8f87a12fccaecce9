package org.rouse.rules;

import java.time.LocalDate;
import java.time.MonthDay;
import java.util.stream.IntStream;

/** The days of an exception to a schedule. Both ends count. */
public sealed interface ScheduleDates {
    boolean cover(LocalDate date);

    /** Two spans share a day only if one covers a day on which the other begins. */
    default boolean overlap(ScheduleDates other) {
        return beginWithin(other) || other.beginWithin(this);
    }

    boolean beginWithin(ScheduleDates other);

    record Once(LocalDate first, LocalDate last) implements ScheduleDates {
        @Override
        public boolean cover(LocalDate date) {
            return !date.isBefore(first) && !date.isAfter(last);
        }

        @Override
        public boolean beginWithin(ScheduleDates other) {
            return other.cover(first);
        }
    }

    /** It may pass the turn of the year. */
    record Yearly(MonthDay first, MonthDay last) implements ScheduleDates {
        private static final int LEAP_YEAR = 2000;
        private static final int MOST_YEARS_TO_A_LEAP_DAY = 8;

        @Override
        public boolean cover(LocalDate date) {
            boolean hasBegun = !MonthDay.from(date).isBefore(first);
            boolean lasts = !MonthDay.from(date).isAfter(last);
            return last.isBefore(first) ? hasBegun || lasts : hasBegun && lasts;
        }

        @Override
        public boolean beginWithin(ScheduleDates other) {
            if (!(other instanceof Once once)) {
                return other.cover(first.atYear(LEAP_YEAR));
            }
            int year = once.first().getYear();
            return IntStream.rangeClosed(year, Math.min(once.last().getYear(), year + MOST_YEARS_TO_A_LEAP_DAY))
                    .mapToObj(each -> first.atYear(each).plusDays(first.isValidYear(each) ? 0 : 1))
                    .anyMatch(date -> cover(date) && once.cover(date));
        }
    }
}
