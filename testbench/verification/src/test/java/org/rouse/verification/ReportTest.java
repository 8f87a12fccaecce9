package org.rouse.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.DAMPER;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.SLOT;
import static org.rouse.verification.Story.TOKENS;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.record.DeviceLine.Event;
import org.rouse.record.Energy;
import org.rouse.record.FileRecorder;
import org.rouse.record.NodeUsage;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Settings;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.report.Report;

class ReportTest {
    private final Story story = new Story(Story.PURGE);

    /** Three expected firings after a warm-up of one second: served in 150 ms, never, and in 1,500 ms. */
    ReportTest() {
        story.with(settings -> Settings.of(1, Duration.ofSeconds(1), settings.duration()));
        story.purge(200, story.ppm(100, 1500, "purge")).commit();
        story.ppm(500, 500);
        story.ppm(2000, 1500, "purge");
        story.purge(2100, story.ppm(2050, 1600)).appliesAt(FAN, 2150).commit();
        story.ppm(3000, 500);
        story.purge(4050, story.ppm(4000, 1500, "purge")).abort("nok");
        story.ppm(4100, 500);
        Entry last = story.ppm(5000, 1500, "purge");
        int held = story.sample(6200, CO2, tuple("ppm", 400));
        story.purge(6490, last).commit();
        story.line(DeviceLine.publish(us(6500), CO2, held, tuple("ppm", 400), -held));
        story.line(new Energy(us(205_000), FAN, 1000, 6000, 12_000, 4, 8, 8, 1500, 32_768, 0, 0));
        story.line(new Energy(us(205_000), CO2, 500, 3000, 12_000, 4, 8, 8, 0, 0, 0, 0));
        story.line(new RecordLine.TimerLag(us(1), 99)).line(new RecordLine.TimerLag(us(9), 1));
        story.line(new RecordLine.Bag(TOKENS, List.of(Tuple.of(Value.of("token")))));
        story.line(new RecordLine.Bag(SLOT, List.of(tuple("count", 0))));
        story.line(new RecordLine.Bag(FAN, List.of(tuple("speed", 80))));
        story.line(new RecordLine.Bag(DAMPER, List.of(tuple("position", 100))));
    }

    @Test
    void theWaitIsSplitIntoPhases() {
        JsonNode quickest = story.report().json().at("/phases/by_wait/0");

        assertThat(quickest.get("wait_ms").asInt()).isEqualTo(150);
        assertThat(List.of("report", "wake", "vote", "log", "deliver", "then"))
                .map(phase -> quickest.get(phase).asInt())
                .containsExactly(70, 10, 16, 4, 50, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 1500})
    void aLaterMatchDoesNotServeAnExpectedFiringThatNeverHappened(int ppm) {
        Story unserved = new Story(Story.PURGE);
        unserved.ppm(15_000, ppm, "purge");
        unserved.ppm(20_000, 400);
        unserved.purge(25_100, unserved.ppm(25_000, 1500)).commit();

        assertThat(unserved.report().json().at("/served").asInt()).isZero();
    }

    @Test
    void anExpectedEventIsServedOnlyByTheCommitThatTookIt() {
        Story door = new Story(
                "rule admit; when; get a/door/reader (\"badge\", _); rd a/lab/co2 (\"ppm\", > 1000); do; put b/notes (1); end");
        Entry first = door.publish(1_000, Story.READER, tuple("badge", 1), "admit");
        Entry second = door.publish(2_000, Story.READER, tuple("badge", 2), "admit");
        door.publish(3_000, Story.READER, tuple("badge", 3), "admit");
        Entry unexpected = door.publish(4_000, Story.READER, tuple("badge", 4));
        Entry high = door.ppm(5_000, 1500);
        for (Entry badge : List.of(first, second, unexpected)) {
            door.txn((double) (5_100 - badge.id()))
                    .rule("admit")
                    .get(Story.READER, badge)
                    .rd(CO2, high, "(\"ppm\", > 1000)")
                    .commit();
        }

        assertThat(door.report().json().at("/served").asInt()).isEqualTo(2);
    }

    @Test
    void flashLastsAsLongAsItsMostWornPage() {
        Story uneven = new Story(Story.PURGE);
        uneven.line(new Energy(us(205_000), FAN, 1000, 6000, 12_000, 4, 8, 8, 1500, 32_768, 5, 0));
        Story even = new Story(Story.PURGE);
        even.line(new Energy(us(205_000), FAN, 1000, 6000, 12_000, 4, 8, 8, 1500, 32_768, 1, 0));

        assertThat(even.report().json().at("/flash_years/worst").asDouble()
                        / uneven.report().json().at("/flash_years/worst").asDouble())
                .isBetween(3.99, 4.01);
    }

    @Test
    void aCommitBeforeTheMetersStartedSharesNoneOfTheCharge() {
        Story early = new Story(Story.PURGE);
        early.purge(-800, early.ppm(-900, 1500)).commit();
        early.ppm(500, 500);
        early.purge(2100, early.ppm(2000, 1500, "purge")).commit();
        early.line(new Energy(us(205_000), FAN, 1000, 6000, 12_000, 4, 8, 8, 1500, 0, 0, 0));

        assertThat(early.report().json().at("/extra_uc_a_firing").asDouble()).isEqualTo(6000);
    }

    @Test
    void aLegalRunPassesEveryCheckAndIsScoredByTheDefinitions() {
        Report report = story.report();
        JsonNode json = report.json();

        assertThat(report.violations()).isEmpty();
        Map<String, Double> figures = Map.ofEntries(
                Map.entry("/expected", 3.0),
                Map.entry("/served", 2.0),
                Map.entry("/wait_ms/p50", 1500.0),
                Map.entry("/wait_ms_by_rule/purge/p50", 1500.0),
                Map.entry("/within_1s", 1.0 / 3),
                Map.entry("/half_applied_ms/max", 40.0),
                Map.entry("/extra_uc_a_firing", 3000.0),
                Map.entry("/worst_device_days", 0.5),
                Map.entry("/lock_ms/max", 70.0),
                Map.entry("/stale_ms/max", 290.0),
                Map.entry("/hardware_lag_ms/p99", 1.0),
                Map.entry("/hardware_lag_ms/max", 9.0),
                Map.entry("/failures/nok", 1.0),
                Map.entry("/over_time/within_1s/2", 1.0));
        figures.forEach((field, value) ->
                assertThat(json.at(field).asDouble()).as(field).isEqualTo(value));
        assertThat(json.at("/wait_ms/p99").isNull()).isTrue();
        assertThat(json.at("/worst_cell/cell").asText()).isEqualTo("a/gw");
        assertThat(json.at("/battery_years/worst").asDouble()).isBetween(2.88, 2.90);
        assertThat(json.at("/flash_years/worst").asDouble()).isBetween(0.064, 0.066);
        assertThat(report.summary()).contains("2 of 3 expected", "p99 endless", "checks passed");
    }

    @Test
    void usageIsSharedAmongTheCommitsOfItsSpanAlone() {
        story.line(new NodeUsage(
                us(1000), us(9000), NodeUsage.Role.COORDINATORS, NodeUsage.Counter.PROCESSOR_US, us(4000)));
        story.line(
                new NodeUsage(us(1000), us(9000), NodeUsage.Role.COORDINATORS, NodeUsage.Counter.ALLOCATED_BYTES, 600));

        assertThat(story.report().summary())
                .contains("0.50 cores; a firing: 2000000 us, - wake-ups, - read and write calls, 300 bytes allocated")
                .doesNotContain("gateways");
    }

    @Test
    void aSpanWithoutCommitsHasCoresAndNoCostOfAFiring() {
        story.line(new NodeUsage(us(8000), us(9000), NodeUsage.Role.GATEWAYS, NodeUsage.Counter.PROCESSOR_US, us(250)));
        JsonNode gateways = story.report().json().at("/usage/gateways");

        assertThat(gateways.get("cores").asDouble()).isEqualTo(0.25);
        assertThat(gateways.get("processor_us_a_firing").isNull()).isTrue();
    }

    @Test
    void theHistogramOfWaitsRoundsUpToThreeDigitsAndEndsWithTheUnserved() {
        story.ppm(7000, 500);
        story.purge(8100, story.ppm(8000, 1500, "purge")).appliesAt(FAN, 9491).commit();
        JsonNode histogram = story.report().json().get("wait_ms_histogram");

        assertThat(histogram)
                .map(pair -> (pair.get(0).isNull() ? "never" : pair.get(0).asInt()) + " x" + pair.get(1))
                .containsExactly("150 x1", "1500 x2", "never x1");
    }

    @Test
    void aFiringThatIsNotFullyAppliedIsNotServed() {
        Report report = story.without(DAMPER, Event.ACT).report();

        assertThat(report.json().path("served").asInt()).isZero();
        assertThat(report.summary()).contains("BROKEN: all-or-nothing (3)", "\"event\":\"act\"");
    }

    @Test
    void aFolderOfRawPartsIsMergedAndThenJudgedByItsMergedFiles(@TempDir Path folder) throws IOException {
        ScenarioFolder.write(story.scenario(), ScenarioFolder.inRecord(folder));
        try (Recorder part = FileRecorder.open(folder, "all")) {
            story.lines().forEach(part::write);
        }

        assertThat(Verifier.verifyFolder(folder).json())
                .isEqualTo(story.report().json());
        assertThat(Verifier.verifyFolder(folder).json())
                .isEqualTo(story.report().json());

        Path devices = folder.resolve("devices.jsonl");
        List<String> lines = new ArrayList<>(Files.readAllLines(devices));
        lines.add(lines.stream()
                .filter(line -> line.contains("\"act\""))
                .findFirst()
                .orElseThrow());
        Files.write(devices, lines);
        assertThat(Verifier.verifyFolder(folder).passed()).isFalse();
        assertThat(new ObjectMapper()
                        .readTree(folder.resolve(Report.FILE).toFile())
                        .at("/violations/0/check")
                        .asText())
                .isEqualTo("exactly-once");
    }
}
