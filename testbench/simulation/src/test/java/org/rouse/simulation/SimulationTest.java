package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.gateway.Protocol;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.Verifier;

class SimulationTest {
    @ParameterizedTest
    @MethodSource("org.rouse.textbook.Protocols#all")
    void withoutFaultsEachMatchCommitsAndEachClientIsAnswered(Protocol protocol, @TempDir Path folder)
            throws IOException {
        Scenario scenario = Scenarios.lab(folder, "", "");
        RunRecord record = Simulation.run(scenario, protocol);

        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        assertThat(commits(record)).containsExactly("purge", "settle", "purge");
        assertThat(record.answers().stream()
                        .map(answer -> answer.key() + " " + answer.outcome() + " " + answer.reason()))
                .containsExactly("note COMMITTED null", "missing ABORTED nok", "garbled REFUSED invalid");
        assertThat(record.bags()).contains(bag("b1/purges", "count", 2), bag("b2/lamp", "level", 2));
    }

    @Test
    void aCellPassesToTheBackupWhenItsGatewayIsCutOffFromOneOfItsShards(@TempDir Path folder) throws IOException {
        Scenarios.lab(folder, "", "");
        Path devices = folder.resolve("site/devices.csv");
        Files.writeString(devices, Files.readString(devices).replace("b2/lamp,b2/gw", "b2/lamp,b1/gw"));
        RunRecord record = Simulation.run(ScenarioFolder.load(folder), Protocol.WAKE_AWARE, progress -> {}, campus -> {
            String leader = requireNonNull(campus.leaderOf("b2"));
            assertThat(leader).isNotEqualTo(campus.leaderOf("b1"));
            campus.network().cut("b1/gw", leader, true);
        });

        assertThat(commits(record)).containsExactly("purge", "settle", "purge");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{when: locked purge, do: kill, target: leader b1, for: 8s}",
                "{when: decided purge, do: kill, target: leader b1, for: 8s}",
                "{when: locked purge, do: pause, target: leader b1, for: 8s}",
                "{when: locked purge, do: isolate, target: leader b2, for: 8s}",
                "{when: decided purge, do: wipe, target: leader b1, for: 8s}",
                "{at: 5s, do: rollback, target: follower b1, for: 2s}",
                "{when: locked purge, do: kill, target: coordinators, for: 5s}",
                "{when: locked purge, do: kill, target: gateway b1/gw}",
                "{when: decided purge, do: pause, target: gateway b1/gw, for: 8s}",
                "{when: locked purge, do: isolate, target: gateway b1/gw, for: 8s}",
                "{when: decided purge, do: jam, target: gateway b1/gw, for: 8s}",
                "{when: decided purge, do: kill, target: device b1/*, for: 8s}",
                "{when: decided purge, do: wipe, target: device b1/fan, for: 8s}",
                "{when: locked purge, do: jam, target: device b1/damper, for: 8s}",
                "{at: 1s, do: override, target: device b1/fan, for: 8s}"
            })
    void afterAFaultThePromisesHoldAndEachMatchCommitsOnce(String fault, @TempDir Path folder) throws IOException {
        Scenario scenario = Scenarios.lab(folder, "faults:\n  - " + fault + "\n", "");
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);

        assertThat(record.faults()).anyMatch(line -> !line.healed() && fault.contains("do: " + line.action()));
        assertThat(record.faults().stream().anyMatch(FaultLine::healed)).isEqualTo(fault.contains("for:"));
        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        assertThat(commits(record)).containsExactly("purge", "settle", "purge");
        assertThat(record.bags()).contains(bag("b1/purges", "count", 2), bag("b1/fan", "speed", 80));
    }

    @Test
    void everySampleAndAppliedPartIsShownEvenAcrossALeaderChange(@TempDir Path folder) throws IOException {
        Scenario scenario =
                Scenarios.lab(folder, "faults:\n  - {when: decided purge, do: kill, target: leader b1, for: 8s}\n", "");
        JsonNode report = Verifier.verify(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE))
                .json();

        assertThat(report.at("/sample_lag_ms/max").asDouble()).isStrictlyBetween(0.0, 5_000.0);
        assertThat(report.at("/applied_lag_ms/max").asDouble()).isStrictlyBetween(0.0, 5_000.0);
    }

    @Test
    void oneSeedGivesOneRecordAndAnotherSeedAnother(@TempDir Path folder) throws IOException {
        Path scenario = folder.resolve("scenario");
        Scenarios.lab(
                scenario,
                "burst: 100ms\nduplicate: 0.1\nreorder: 0.1\nfaults:\n  - {when: locked purge, do: kill, target: leader b1, for: 3s}\n",
                "");
        for (String out : List.of("7a", "7b", "8a")) {
            OptionalLong seed = OptionalLong.of(Long.parseLong(out.substring(0, 1)));
            Simulation.run(scenario, folder.resolve(out), seed, Protocol.WAKE_AWARE, progress -> {});
        }
        for (String file : List.of(
                "devices.jsonl", "transactions.jsonl", "answers.jsonl", "bags.jsonl", "energy.csv", "report.json")) {
            assertThat(folder.resolve("7a/" + file))
                    .isNotEmptyFile()
                    .hasSameBinaryContentAs(folder.resolve("7b/" + file));
        }
        assertThat(Files.mismatch(folder.resolve("7a/devices.jsonl"), folder.resolve("8a/devices.jsonl")))
                .isNotNegative();
    }

    @Test
    void theClockShowsTheScenariosStartAtTimeZero(@TempDir Path folder) throws IOException {
        Scenario scenario = Scenarios.lab(folder, "start: 2026-03-02T06:59:50Z\n", """
                rule morning
                when
                  rd clock ("hour", 7)
                do
                  put b2/notes ("morning")
                end
                """);
        assertThat(Simulation.run(scenario, Protocol.WAKE_AWARE).transactions())
                .filteredOn(attempt -> "morning".equals(attempt.rule()))
                .singleElement()
                .satisfies(attempt -> assertThat(attempt.decidedUs()).isBetween(10_000_000L, 11_000_000L));
    }

    @Test
    void aNodeThatStopsItselfEndsTheRunAndTheErrorNamesTheSeed(@TempDir Path folder) throws IOException {
        Scenario scenario = Scenarios.lab(folder, "", "");
        assertThatThrownBy(() -> Simulation.run(
                        scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> campus.disk("coordinator-2")
                                .failNextSync()))
                .hasMessageContainingAll("seed 1, at ", "coordinator-2 stopped itself");
    }

    private static List<String> commits(RunRecord record) {
        return record.transactions().stream()
                .filter(attempt -> attempt.committed() && attempt.rule() != null)
                .map(Attempt::rule)
                .toList();
    }

    private static RecordLine.Bag bag(String name, String field, long value) {
        return new RecordLine.Bag(name, List.of(Tuple.point(field, Value.of(value))));
    }
}
