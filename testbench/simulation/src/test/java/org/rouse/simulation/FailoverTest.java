package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.gateway.Protocol;
import org.rouse.record.Attempt;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.verification.Verifier;
import org.rouse.verification.report.Report;

/** A node is lost just before the lab's reading of 22 s. All times are on the virtual clock. */
class FailoverTest {
    private static final long FAULT_US = 21_990_000;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({"kill, leader b1, 200", "pause, leader b1, 600", "isolate, leader b1, 600"})
    void aNewLeaderTakesUpTheReading(String action, String target, long withinMs) throws IOException {
        JsonNode fault = play(action, target, withinMs);
        assertThat(fault.path("new_leaders").toString()).contains("b1");
    }

    @ParameterizedTest
    @CsvSource({"kill, gateway b1/gw, 400", "pause, gateway b1/gw, 700", "isolate, gateway b1/gw, 700"})
    void theBackupTakesUpTheReadingWithNoNewJoins(String action, String target, long withinMs) throws IOException {
        JsonNode fault = play(action, target, withinMs);
        assertThat(fault.get("joins").asInt()).isZero();
        assertThat(fault.get("most_calls_a_second").asInt()).isPositive();
        assertThat(fault.get("backup_acts_ms").asDouble())
                .isPositive()
                .isLessThanOrEqualTo(fault.get("last_act_ms").asDouble());
    }

    @Test
    void aLeaderHandsOverWhileItsLinkIsSlowAndOnlyThen() throws IOException {
        Scenario scenario = Scenarios.lab(folder, "coordinators: 3\n", "");
        List<String> leaders = new ArrayList<>();
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> {
            Runnable look = () -> leaders.add(requireNonNull(campus.leaderOf("b1")));
            look.run();
            String first = leaders.get(0);
            campus.loop().after(1_000_000, () -> campus.network().delay(first, 5_000));
            campus.loop().after(9_000_000, look);
            campus.loop().after(10_000_000, () -> campus.network().delay(first, 80_000));
            campus.loop().after(14_000_000, look);
            campus.loop().after(29_000_000, look);
            campus.loop().after(30_000_000, () -> campus.network().delay(first, 0));
            campus.loop().after(44_000_000, look);
        });

        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        String first = leaders.get(0);
        String heir = leaders.get(2);
        assertThat(heir).isNotEqualTo(first);
        assertThat(leaders).containsExactly(first, first, heir, heir, first);
    }

    @Test
    void theReportShowsWhatJoiningCost() throws IOException {
        Scenario scenario = Scenarios.lab(folder, "", "");
        Report report = Verifier.verify(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE));
        assertThat(report.json().get("cold_start_days").asDouble()).isStrictlyBetween(0.0, 0.02);
    }

    private JsonNode play(String action, String target, long withinMs) throws IOException {
        Scenario scenario = Scenarios.lab(
                folder,
                "coordinators: 3\nfaults:\n  - {at: %dms, do: %s, target: %s, for: 5s}\n"
                        .formatted(FAULT_US / 1000, action, target),
                "");
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);
        Report report = Verifier.verify(scenario, record);
        assertThat(report.violations()).isEmpty();

        Attempt settle = record.transactions().stream()
                .filter(attempt -> attempt.decidedUs() > FAULT_US)
                .findFirst()
                .orElseThrow();
        assertThat(settle.rule()).isEqualTo("settle");
        assertThat(settle.begunUs()).isBetween(FAULT_US, FAULT_US + withinMs * 1000);

        JsonNode fault = report.json().get("node_faults").get(0);
        assertThat(fault.get("hit_wait_ms").get("count").asInt()).isOne();
        assertThat(fault.get("unserved").asInt()).isZero();
        assertThat(fault.get("last_act_ms").asDouble())
                .isEqualTo(10 + fault.get("hit_wait_ms").get("max").asDouble(), within(0.001));
        return fault;
    }
}
