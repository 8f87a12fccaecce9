package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Derivation;

/** What a {@code safety} rule sees of an aggregate. */
class AggregateReadersTest {
    private static final String PURGE = """
            bag %1$s/mode holds (1)
            rule purge
            priority safety
            when
            rd %1$s/mode (1)
            if max of a/s* ("v") > 500
            do
            put %1$s/fan ("v", 1)
            end
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void itFollowsEachReadingWhereverTheRuleRuns(String home) {
        Stage stage =
                new Stage(folder).allowanceUa(100_000).actuators(home + "/fan").rules(PURGE.formatted(home));
        for (int sensor = 0; sensor < 10; sensor++) {
            stage.device("a/s" + sensor, "sensor", "0");
        }
        for (int reading = 1; reading <= 300; reading++) {
            stage.sample(10_000 + reading * 50L, "a/s" + reading % 10, "v", reading);
        }

        assertThat(stage.play(40).record().transactions().stream()
                        .filter(attempt -> Derivation.AUTHOR.equals(attempt.rule()))
                        .count())
                .isGreaterThan(270);
    }

    @Test
    void aDeviceWithOneBrokenProbeIsLeftOutUnderAnAlarmUntilThatReadsAgain() {
        Stage stage = new Stage(folder)
                .actuators("a/fan")
                .device("a/s0", "sensor", "0")
                .withSensor("a/s0", "w")
                .probe("a/s1", 100, 0)
                .withSensor("a/s1", "w")
                .rules(PURGE.formatted("a").replace("(\"v\")", "(\"w\")"))
                .sample(10_000, "a/s1", "v", 999)
                .sample(15_000, "a/s1", "w", 600)
                .sample(40_000, "a/s1", "v", 1);
        var alarms = stage.alarmsAt(35_000);

        assertThat(stage.playUnjudged(60).lines("a/fan", DeviceLine.Event.ACT))
                .extracting(line -> line.atUs() / 1_000_000)
                .containsExactly(40L);
        assertThat(alarms.join()).contains("fault a/s1");
    }
}
