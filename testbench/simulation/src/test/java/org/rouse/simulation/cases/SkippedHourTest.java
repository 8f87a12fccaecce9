package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;

/**
 * Timers on the nights when the clocks change: skipped-hour-loses-a-when-for. London goes from 01:00 to 02:00, which is {@link #CHANGE_S} into
 * most plays. A single quote stands for a double one.
 */
class SkippedHourTest {
    private static final int CHANGE_S = 120;
    private static final String ONE = "rd clock ('hour', 1)";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "10m | rd clock ('hour', 1) | 120",
                "30s | rd clock ('hour', 1); rd clock ('minute', 15) | 120",
                "10m | rd a/times (?h); rd clock ('hour', ?h) | 120",
                "10m | rd clock ('hour', 1); get a/times (1) | 120",
                "10m | rd clock ('hour', ?h); rd clock ('minute', ?m); if ?h = 1 | 120",
                "5m  | rd clock ('hour', in 0..1) | 120",
                "63m | rd clock ('hour', in 1..2) | 300",
                "3m  | rd a/ends-late (true) | 120",
                "5m  | rd a/spans-it (true) | 120",
                "3m  | rd a/times (1); rd b/far (true) | 120",
            })
    void aTimerThatItsHoursNoLongerHoldRunsOutAtItsLocalTime(String time, String when, int atS) {
        Stage stage = spring(time, when).rules("bag a/times holds (1)");
        if (when.contains("a/times")) {
            // Its other line has to have stood for the whole time.
            stage.startingAt("2027-03-28T00:48:00Z", "Europe/London");
        }
        int laterS = when.contains("a/times") ? 600 : 0;

        assertOneCommitAt(stage.play(laterS + 500), laterS + atS);
    }

    @ParameterizedTest
    @CsvSource({"2027-10-02T15:28:00Z, Australia/Lord_Howe, 2", "2027-09-05T03:58:00Z, America/Santiago, 0"})
    void itFiresOnceInOtherZones(String start, String zone, int hour) {
        Played played = spring("10m", "rd clock ('hour', " + hour + "); rd clock ('minute', < 20)")
                .startingAt(start, zone)
                .play(400);

        assertOneCommitAt(played, CHANGE_S);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"5m | rd clock ('hour', in 1..2) | 420", "5m | rd clock ('hour', in 0..2) | 297"})
    void aTimerThatCanRunOutInRealTimeDoes(String time, String when, int atS) {
        assertOneCommitAt(spring(time, when).play(500), atS);
    }

    @Test
    void hoursThatAreTooShortOnAnyDayLeaveNothing() {
        assertThat(spring("40m", "rd a/ends-late (true)").play(300).attempts("r"))
                .isEmpty();
    }

    @Test
    void timersRunOutInTheirOrderAmongOtherRules() {
        Played played = spring("40m", ONE)
                .rules("rule early; when for 10m; rd clock (\"hour\", 1); do; put a/valve (\"v\", 10); end")
                .rules(
                        "rule half; when; rd clock (\"hour\", 1); rd clock (\"minute\", 30); do; put a/valve (\"v\", 30); end")
                .play(300);

        assertThat(played.moves("a/valve")).containsExactly(10L, 30L, 40L);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100})
    void aSensorMustReallyHaveHeldForTheWholeTime(int shutS) {
        Played played = spring("1m", ONE + "; rd a/door ('v', 1)")
                .device("a/door", "sensor", "0")
                .sample(shutS * 1000L, "a/door", 1, "")
                .play(300);

        if (shutS + 60 < CHANGE_S) {
            assertOneCommitAt(played, CHANGE_S);
        } else {
            assertOnlyADoubt(played);
        }
    }

    @Test
    void aScheduleThatEndsInTheSkippedHourLeavesARecord() {
        assertOnlyADoubt(spring("5m", "rd a/ends-early (true)").play(300));
    }

    @Test
    void anOutageOverTheChangeLeavesARecord() {
        Stage stage = spring("10m", ONE);
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: 60s, do: kill, target: coordinator " + node + ", for: 200s");
        }

        assertThat(stage.play(400).attempts("r")).extracting(Attempt::reason).containsExactly("missed");
    }

    @ParameterizedTest
    @ValueSource(ints = {119_000, 119_990, 120_010, 120_050, 120_300})
    void aFailoverAtTheChangeLosesNothingAndRepeatsNothing(int atMs) {
        Played played = spring("10m", ONE)
                .fault("at: " + atMs + "ms, do: kill, target: leader a")
                .play(300);

        assertThat(played.commits("r")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {ONE, ONE + "; rd clock ('minute', in 55..58)", "rd a/repeats (true)"})
    void itFiresOnceInTheHourThatComesTwice(String when) {
        Played played = spring("2m", when)
                .startingAt("2027-10-31T00:54:00Z", "Europe/London")
                .play(4_100);

        assertThat(played.attempts("r")).extracting(Attempt::committed).containsExactly(true);
    }

    private Stage spring(String time, String when) {
        return new Stage(folder)
                .startingAt("2027-03-28T00:58:00Z", "Europe/London")
                .actuators("a/valve", "b/valve")
                .rules("""
                        schedule a/ends-late holds "mon-sun 01:30-02:02"
                        schedule b/far holds "mon-sun 01:30-02:02"
                        schedule a/spans-it holds "mon-sun 00:59-02:02"
                        schedule a/ends-early holds "mon-sun 00:59-01:30"
                        schedule a/repeats holds "mon-sun 01:55-01:59"
                        """)
                .rules("rule r; when for %s; %s; do; put a/valve ('v', 40); end"
                        .formatted(time, when)
                        .replace('\'', '"'));
    }

    private static void assertOneCommitAt(Played played, int atS) {
        List<Attempt> attempts = played.attempts("r");
        assertThat(attempts).extracting(Attempt::committed).containsExactly(true);
        assertThat(attempts.get(0).decidedUs() / 1e6).isBetween(atS - 3.0, atS + 5.0);
    }

    private static void assertOnlyADoubt(Played played) {
        assertThat(played.attempts("r"))
                .extracting(attempt -> attempt.doubt().mayHaveMissed())
                .containsExactly(true);
    }
}
