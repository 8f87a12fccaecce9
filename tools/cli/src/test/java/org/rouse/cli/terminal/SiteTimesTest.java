package org.rouse.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class SiteTimesTest {
    @Test
    void dailyIntervalsBeginAtMidnightOnBothSidesOfTheEndOfSummerTime() {
        SiteTimes times = new SiteTimes(ZoneId.of("Europe/London"), Instant.parse("2026-10-28T12:00:00Z"));
        Instant since = times.since("2026-10-23");

        assertThat(times.intervals(since, null, Duration.ofDays(1)))
                .containsExactly(
                        new SiteTimes.Intervals(since, times.since("2026-10-25"), Duration.ofDays(1)),
                        new SiteTimes.Intervals(
                                times.since("2026-10-25"), times.since("2026-10-26"), Duration.ofHours(25)),
                        new SiteTimes.Intervals(times.since("2026-10-26"), null, Duration.ofDays(1)));
        assertThat(times.intervals(since, null, Duration.ofHours(1))).hasSize(1);
    }

    @Test
    void yearsAgoAreCountedByTheCalendar() {
        SiteTimes times = new SiteTimes(ZoneId.of("Europe/London"), Instant.parse("2027-01-08T12:00:00Z"));

        assertThat(times.since("6y")).isEqualTo(Instant.parse("2021-01-08T12:00:00Z"));
    }
}
