package org.rouse.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class SiteTimesTest {
    @Test
    void yearsAgoAreCountedByTheCalendar() {
        SiteTimes times = new SiteTimes(ZoneId.of("Europe/London"), Instant.parse("2027-01-08T12:00:00Z"));

        assertThat(times.since("6y")).isEqualTo(Instant.parse("2021-01-08T12:00:00Z"));
    }
}
