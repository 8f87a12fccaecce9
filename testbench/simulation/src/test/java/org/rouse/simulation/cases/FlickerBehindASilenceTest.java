package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;

/** An alternative fits while it is jammed, and another line comes and goes meanwhile. Seed 93000511 of {@code soak --rooms} found it. */
class FlickerBehindASilenceTest {
    @TempDir
    Path folder;

    @Test
    void twentyMatchesHaveARecordEach() {
        assertThat(missed(20)).hasSize(20);
    }

    @Test
    void sixtyMatchesHaveARecordEach() {
        assertThat(missed(60).size()).as("one record for each match").isGreaterThanOrEqualTo(60);
    }

    @Test
    void matchesBeyondWhatALineKeepsShareOneRecord() {
        List<Attempt> missed = missed(300);

        assertThat(missed)
                .filteredOn(attempt -> !attempt.doubt().mayHaveMissed())
                .hasSizeBetween(255, 299);
        assertThat(missed)
                .filteredOn(attempt -> attempt.doubt().mayHaveMissed())
                .hasSize(1);
    }

    private List<Attempt> missed(int matches) {
        int endMs = Math.max(25_000, 11_000 + 140 * matches);
        Stage stage = new Stage(folder)
                .allowanceUa(600)
                .device("a/w", "sensor", "0")
                .device("a/x", "sensor", "0")
                .device("a/y", "sensor", "0")
                .actuators("a/fan")
                .rules(
                        "rule vent; priority safety; when; rd a/w (\"v\", 1); or a/x (\"v\", 1); none a/y (\"v\", 1); do; put a/fan (\"v\", 1); end")
                .fault("at: 5s, do: jam, target: device a/x, for: " + endMs + "ms")
                .sample(2_000, "a/w", 1, "")
                .sample(4_000, "a/w", 0, "")
                .sample(7_000, "a/x", 1, "")
                .sample(endMs, "a/x", 0, "");
        for (int change = 0; change < 2 * (matches - 1); change++) {
            stage.sample(10_000 + 70L * change, "a/y", 1 - change % 2, "");
        }
        return stage.playUnjudged(90).attempts("vent").stream()
                .filter(Attempt::missed)
                .toList();
    }
}
