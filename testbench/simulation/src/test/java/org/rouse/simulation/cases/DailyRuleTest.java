package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.record.Attempt;

/** A rule for a certain hour fires once a day, whatever the clocks and the leaders do. */
class DailyRuleTest {
    private static final String SPRING = "2027-03-28T00:58:00Z";
    private static final String AUTUMN = "2027-10-31T00:28:00Z";
    private static final String AT_230 = "rd clock (\"hour\", 2); rd clock (\"minute\", 30)";
    private static final String WITH_TOKEN = AT_230 + "; get a/token (1)";
    private static final String FROM_A_BAG = "rd a/times (?h, ?m); rd clock (\"hour\", ?h); rd clock (\"minute\", ?m)";

    @TempDir
    Path folder;

    @Test
    void aSecondMatchOnAReadingInTheSameMinuteIsNoRepeatToANewLeader() {
        Played played = new Stage(folder)
                .startingAt("2027-01-15T08:00:00Z", "UTC")
                .device("a/gas", "sensor", "0")
                .actuators("a/valve")
                .rules(
                        "rule shut; priority safety; when; rd clock (\"hour\", in 7..18); rd a/gas (\"v\", > 100); do; put a/valve (\"v\", 1); end")
                .sample(5_000, "a/gas", 200, "")
                .sample(10_000, "a/gas", 0, "")
                .fault("at: 14s, do: jam, target: device a/valve, for: 2s")
                .sample(15_000, "a/gas", 300, "")
                .fault("at: 15300ms, do: kill, target: leader a")
                .play(60);

        assertThat(played.commits("shut")).hasSize(2);
    }

    @Test
    void aClockThatIsSetBackIntoTheNightDoesNotBringTheNightBack() {
        Stage stage = new Stage(folder)
                .startingAt("2027-01-15T05:57:00Z", "UTC")
                .actuators("a/plant")
                .rules("rule night; when; rd clock (\"hour\", in 22..5); do; put a/plant (\"v\", 16); end")
                .rules("rule day; when; rd clock (\"hour\", in 6..21); do; put a/plant (\"v\", 21); end");
        stepClocks(stage, 182_000, -5_000_000);
        Played played = stage.play(300);

        assertThat(played.commits("night")).hasSize(1);
        assertThat(played.commits("day")).hasSize(1);
        assertThat(played.valuesIn("a/plant")).containsExactly(21L);
    }

    @ParameterizedTest
    @CsvSource({"60, 90", "60, 600", "150, 90"})
    void aClockThatRanFastAndIsPutRightDoesNotBringTheHourAgain(long fastMinutes, long forS) {
        Stage stage = new Stage(folder)
                .startingAt("2027-01-15T12:40:00Z", "UTC")
                .actuators("a/plant")
                .rules("rule noon; when; rd clock (\"hour\", 12); do; put a/plant (\"v\", 21); end");
        stepClocks(stage, 40_000, fastMinutes * 60_000_000);
        stepClocks(stage, 40_000 + forS * 1000, -fastMinutes * 60_000_000);

        assertThat(stage.play(forS + 200).commits("noon")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aRuleThatTakesATokenOrReadsItsTimeFiresOnceWhenSummerTimeBeginsOrEnds(boolean spring, boolean token) {
        Played played = new Stage(folder)
                .startingAt(spring ? SPRING : AUTUMN, "Europe/Berlin")
                .actuators("a/lamp")
                .rules("bag a/token holds (1)\nbag a/times holds (2, 30)")
                .rules("rule daily; when; " + (token ? WITH_TOKEN : FROM_A_BAG) + "; do; put a/lamp (\"v\", 1); end")
                .request(300_000, "back", 5_000, "put a/token (1)")
                .play(spring ? 400 : 3_900);

        assertThat(played.commits("daily")).hasSize(1);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("rouse.daily.seeds", 24));
    }

    /**
     * Each seed draws a day, a schedule of several rules for one output, a rule on the clock and two sensors, steps of the
     * clocks and failovers.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void aDrawnScheduleIsKept(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        // The clocks change five minutes in, if at all. The schedule's moments are in the 3rd to the 10th minute.
        int day = random.nextInt(3);
        String start = List.of("2027-03-28T00:55:00Z", "2027-10-31T00:55:00Z", "2027-01-15T00:55:00Z")
                .get(day);
        int[] hours = new int[][] {{1, 2, 3}, {2, 2, 2}, {1, 2, 2}}[day];
        Stage stage = new Stage(folder)
                .startingAt(start, "Europe/Berlin")
                .actuators("a/plant", "a/fan")
                .device("a/smoke", "sensor", "0")
                .device("a/hood", "sensor", "0")
                .rules(
                        "rule purge; priority safety; when; rd clock (\"hour\", in 1..3); rd a/smoke (\"v\", 1); rd a/hood (\"v\", 1); do; put a/fan (\"v\", 1); end");
        List<Integer> moments = new ArrayList<>(List.of(100 * hours[0] + 57 + random.nextInt(2), 100 * hours[0] + 59));
        if (day != 1) {
            moments.add(100 * hours[1] + random.nextInt(2));
            moments.add(100 * hours[2] + 2 + random.nextInt(3));
        }
        for (int moment : moments) {
            String hour = "rd clock (\"hour\", " + moment / 100 + ")";
            String minute = "rd clock (\"minute\", " + moment % 100 + ")";
            String when =
                    switch (random.nextInt(3)) {
                        case 0 -> hour + "; " + minute;
                        case 1 -> hour + "; " + minute + "; get a/bag-" + moment + " (_)";
                        default -> "rd a/bag-" + moment + " (?h); rd clock (\"hour\", ?h); " + minute;
                    };
            stage.rules("bag a/bag-%1$d holds (%2$d)\nrule at-%1$d; when; %3$s; do; put a/plant (\"v\", %1$d); end"
                    .formatted(moment, moment / 100, when));
        }
        int matches = 0;
        for (long atMs = 20_000; atMs < 700_000; atMs += 70_000) {
            long beginMs = atMs + random.nextInt(20_000);
            boolean together = random.nextBoolean();
            matches += together ? 1 : 0;
            stage.sample(beginMs, "a/smoke", 1, "")
                    .sample(beginMs + 15_000, "a/smoke", 0, "")
                    .sample(beginMs + (together ? 5_000 : 20_000), "a/hood", 1, "")
                    .sample(beginMs + 30_000, "a/hood", 0, "");
            switch (random.nextInt(4)) {
                case 0 ->
                    stage.fault("at: " + (beginMs + random.nextInt(6_000)) + "ms, do: kill, target: leader a, for: 5s");
                case 1 -> stage.fault("at: " + (beginMs - 1_000) + "ms, do: kill, target: gateway a/gw, for: 32s");
                default -> {}
            }
        }
        for (int steps = random.nextInt(3); steps > 0; steps--) {
            stepClocks(stage, 100_000 + random.nextInt(500_000), -random.nextLong(1_000_000, 90_000_000));
        }
        Played played = stage.play(900);

        for (int moment : moments) {
            assertThat(played.commits("at-" + moment)).as("at-" + moment).hasSizeLessThanOrEqualTo(1);
            assertThat(played.attempts("at-" + moment)).as("at-" + moment).isNotEmpty();
        }
        assertThat(played.moves("a/plant")).isSorted();
        assertThat(played.attempts("purge").stream().filter(DailyRuleTest::endsAMatch))
                .hasSize(matches);
    }

    private static boolean endsAMatch(Attempt attempt) {
        return attempt.committed() || "missed".equals(attempt.reason());
    }

    private static void stepClocks(Stage stage, long atMs, long byUs) {
        for (int node = 1; node <= 3; node++) {
            String name = "coordinator-" + node;
            stage.at(atMs, campus -> campus.jumpWallClock(name, byUs));
        }
    }
}
