package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.gateway.Protocol;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.scenario.generation.Workload;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.verification.Verifier;
import org.rouse.verification.report.Report;

/**
 * A small run of each row of benchmarks/radio, so that no change loses one unseen. The limits are for these sites, and leave room for
 * another stream of losses. If one fails, compare the builds with that tool.
 */
class RadioFiguresTest {
    private static final Conditions USUAL = new Conditions(false, Settings.Radio.DEFAULT);
    private static final Conditions FAR = new Conditions(true, Settings.Radio.DEFAULT);

    @Test
    void thePeakKeepsItsWaitAndCharge() {
        JsonNode report = play(campus(USUAL, 1, 80));

        assertAtMost(report, "/wait_ms/p50", 72);
        assertAtMost(report, "/wait_ms/p99", 280);
        assertAtMost(report, "/extra_uc_a_firing", 1050);
    }

    @Test
    void aLoadAboveThePeakKeepsItsWait() {
        assertAtMost(play(campus(USUAL, 1.6, 40)), "/wait_ms/p99", 380);
    }

    @Test
    void theWorstLinksServeNearlyAllWithinASecond() {
        JsonNode report = play(campus(FAR, 1, 40));

        assertThat(report.get("within_1s").asDouble()).isGreaterThan(0.92);
        assertThat(report.get("served").asDouble())
                .isGreaterThan(0.985 * report.get("expected").asDouble());
    }

    @Test
    void aChannelWhoseFramesCollideKeepsItsWait() {
        Conditions colliding = new Conditions(false, Settings.Radio.DEFAULT.contended(0));

        assertAtMost(play(campus(colliding, 1, 80)), "/wait_ms/p99", 650);
    }

    @Test
    void burstsOfLossKeepTheirWaitAndHalfAppliedTime() {
        Settings.Radio bursts = new Settings.Radio(Duration.ofMillis(150), Settings.Radio.DEFAULT.wakeCall(), 0, 0);
        JsonNode report = play(campus(new Conditions(false, bursts), 1, 80));

        assertAtMost(report, "/wait_ms/p99", 900);
        assertAtMost(report, "/half_applied_ms/p99", 400);
    }

    @Test
    void twoHundredFarDampersHaveActedInSevenSeconds() {
        Scenario crowd = new RoughRecipe(RoughWorkload.CROWDED_ALARM, 1, 200, 160, 0, 1).generate();

        assertAtMost(play(FAR.imposeOn(crowd)), "/wait_ms_by_rule/smoke/max", 7_000);
    }

    @ParameterizedTest
    @CsvSource({"1, 40, 6500", "0.1, 120, 21000"})
    void devicesWithNoWakeUpReceiverKeepTheirCharge(double load, int seconds, int mostUc) {
        assertAtMost(play(withoutReceivers(campus(USUAL, load, seconds), "$1")), "/extra_uc_a_firing", mostUc);
    }

    @Test
    void devicesWithNoReceiverAndWindowsOfFiveMillisecondsShowAppliedInTime() {
        assertAtMost(play(withoutReceivers(campus(USUAL, 0.5, 40), "0.5")), "/applied_lag_ms/max", 5_000);
    }

    /** The longest period is 20 s, and each of the 75 dampers must be met in a window while its cell is busy. */
    @ParameterizedTest
    @CsvSource({"false, 1, 1", "false, 1, 2", "true, 0.1, 1", "true, 0.1, 2"})
    void withNoWakeUpReceiversAnAlarmThatLastsTwoWakePeriodsIsServedFromCold(boolean far, double load, long seed) {
        Scenario campus =
                (far ? FAR : USUAL).imposeOn(Generator.generate(Recipe.of(Workload.CAMPUS_PEAK, 5, load, 40, seed)));

        JsonNode report = play(withAlarmOf(Duration.ofSeconds(40), withoutReceivers(campus, "$1")));

        assertAtMost(report, "/wait_ms_by_rule/smoke/max", 41_000);
    }

    /** A tenth of the storm's hour may spend a tenth of its quarter of a day. */
    @Test
    @KnownBug(name = "storm-drains-a-far-detector", failsWith = "the days that the detector has spent")
    void aDetectorThreeHopsOutSpendsAQuarterOfADayInAnHourOfAlarms() {
        Scenario storm = Generator.generate(Recipe.of(Workload.STORM, 21, 0.01, 360, 4401));

        RunRecord record = Simulation.run(storm.withSettings(storm.settings().withCluster(1, 1)), Protocol.WAKE_AWARE);

        double days = record.energy().stream()
                .filter(meter -> meter.device().equals("b01/c01/smoke/detector"))
                .mapToDouble(meter -> meter.extraUc() / meter.allowanceUcADay())
                .max()
                .orElseThrow();
        assertThat(days).isLessThan(0.06);
        assertThat(days).as("the days that the detector has spent").isLessThan(0.025);
    }

    @Test
    @KnownBug(name = "windows-are-missed-in-a-busy-cell", failsWith = "/wait_ms_by_rule/smoke/max")
    void withNoWakeUpReceiversAnAlarmThatLastsTwentyShortWakePeriodsIsServed() {
        Scenario campus = USUAL.imposeOn(Generator.generate(Recipe.of(Workload.CAMPUS_PEAK, 3, 1, 40, 1)));

        JsonNode report = play(withAlarmOf(Duration.ofSeconds(10), withoutReceivers(campus, "0.5")));

        assertAtMost(report, "/wait_ms_by_rule/smoke/max", 11_000);
    }

    @Test
    void withNoWakeUpReceiversAnAlarmThatLastsTenWakePeriodsOfASecondIsOftenServed() {
        long served = IntStream.rangeClosed(1, 48)
                .parallel()
                .mapToObj(seed -> USUAL.imposeOn(Generator.generate(Recipe.of(Workload.CAMPUS_PEAK, 3, 1, 40, seed))))
                .map(campus -> play(withAlarmOf(Duration.ofSeconds(10), withoutReceivers(campus, "1"))))
                .filter(report -> report.at("/wait_ms_by_rule/smoke/max").isNumber())
                .count();

        assertThat(served).isGreaterThanOrEqualTo(22);
    }

    private static void assertAtMost(JsonNode report, String figure, double most) {
        assertThat(report.at(figure).asDouble(Double.POSITIVE_INFINITY))
                .as(figure)
                .isBetween(1.0, most);
    }

    private static Scenario campus(Conditions conditions, double load, int seconds) {
        return conditions.imposeOn(Generator.generate(Recipe.of(Workload.CAMPUS_PEAK, 5, load, seconds, 1)));
    }

    private static Scenario withoutReceivers(Scenario usual, String wakePeriodS) {
        Map<String, String> texts = new TreeMap<>(usual.siteFiles().files());
        texts.computeIfPresent(
                SiteFiles.DEVICES, (name, text) -> text.replaceAll(",(\\d+),yes", "," + wakePeriodS + ",no"));
        SiteFiles files = SiteFiles.of(texts);
        return new Scenario(
                files, SiteLoader.load(files), usual.settings(), usual.links(), usual.stimuli(), usual.requests());
    }

    private static Scenario withAlarmOf(Duration length, Scenario usual) {
        List<Stimulus> moved = new ArrayList<>();
        long endsUs = 0;
        for (Stimulus stimulus : usual.stimuli()) {
            boolean ofAlarm = stimulus.device().endsWith("/smoke/detector");
            if (ofAlarm && !stimulus.expects().isEmpty()) {
                endsUs = stimulus.atUs() + length.toMillis() * 1_000;
            }
            moved.add(ofAlarm && stimulus.expects().isEmpty() ? placed(stimulus, stimulus.row(), endsUs) : stimulus);
        }
        moved.sort(Comparator.comparingLong(Stimulus::atUs));
        List<Stimulus> numbered = IntStream.range(0, moved.size())
                .mapToObj(index ->
                        placed(moved.get(index), index + 1, moved.get(index).atUs()))
                .toList();
        return new Scenario(
                usual.siteFiles(), usual.site(), usual.settings(), usual.links(), numbered, usual.requests());
    }

    private static Stimulus placed(Stimulus stimulus, int row, long atUs) {
        return new Stimulus(row, atUs, stimulus.device(), stimulus.point(), stimulus.value(), stimulus.expects());
    }

    private static JsonNode play(Scenario scenario) {
        Scenario alone = scenario.withSettings(scenario.settings().withCluster(1, 1));
        Report report = Verifier.verify(alone, Simulation.run(alone, Protocol.WAKE_AWARE));
        assertThat(report.violations()).isEmpty();
        return report.json();
    }
}
