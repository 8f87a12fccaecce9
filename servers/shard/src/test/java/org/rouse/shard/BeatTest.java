package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BeatTest {
    @ParameterizedTest
    @CsvSource({"safety, false", "normal, true"})
    void onlyARuleBelowSafetyWaitsForTheBeat(String priority, boolean waits) {
        assertThat(commitUs(priority, 0) != commitUs(priority, 1_500)).isEqualTo(waits);
    }

    /** How long a firing takes whose reading comes at this phase of the beat. */
    private static long commitUs(String priority, long phaseUs) {
        TestCampus campus = new TestCampus(
                "rule r\npriority " + priority + "\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 1)\nend");
        campus.clock.advance(phaseUs);
        long sampledUs = campus.clock.nowUs();
        campus.gateway("a").sample("a/co2", 11);
        for (int step = 0; step < 10_000 && campus.outcomes("r").isEmpty(); step++) {
            campus.clock.advance(100);
        }
        assertThat(campus.outcomes("r")).hasSize(1);
        return campus.clock.nowUs() - sampledUs;
    }
}
