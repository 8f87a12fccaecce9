package org.rouse.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleDatesTest {
    private static final List<String> TEXTS = List.of(
            "02-29",
            "02-28",
            "03-01",
            "02-29..03-02",
            "12-24..02-29",
            "12-31..01-01",
            "06-01..05-31",
            "2097-02-28..2097-03-01",
            "2097-02-28",
            "2097-03-01..2104-02-28",
            "2097-03-01..2104-02-29",
            "2098-01-01",
            "2097-12-30..2098-01-05");

    @Test
    void twoExceptionsOverlapJustIfSomeDayHasBoth() {
        for (String first : TEXTS) {
            for (String second : TEXTS) {
                ScheduleDates one = ScheduleText.dates(first);
                ScheduleDates other = ScheduleText.dates(second);
                boolean shareADay = LocalDate.of(2096, 1, 1)
                        .datesUntil(LocalDate.of(2105, 1, 1))
                        .anyMatch(date -> one.cover(date) && other.cover(date));

                assertThat(one.overlap(other)).as(first + " and " + second).isEqualTo(shareADay);
            }
        }
    }
}
