package org.rouse.launch.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.gateway.Protocol;
import org.rouse.launch.TwoCoreScenario;
import org.rouse.launch.fleet.RunFailure;
import org.rouse.record.ClientAnswer;
import org.rouse.record.FaultLine;
import org.rouse.record.NodeUsage;
import org.rouse.record.Outcome;
import org.rouse.record.RecordFolder;
import org.rouse.record.RecordLine;
import org.rouse.record.RunRecord;
import org.rouse.textbook.Protocols;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.report.Report;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunnerTest {
    @TempDir
    @SuppressWarnings("NullAway.Init")
    private Path folder;

    @Test
    void everyPromiseHoldsThroughRealSignalsAndLostFiles() throws Exception {
        Path scenario = TwoCoreScenario.write(
                folder.resolve("scenario"),
                20,
                "{when: decided call, after: 2500ms, do: pause, target: leader b1, for: 2s}",
                "{at: 6s, do: isolate, target: follower b2, for: 1s}",
                "{when: locked call, after: 8s, do: kill, target: gateway b2/gw, for: 2s}",
                "{at: 9s, do: rollback, target: coordinator 1, for: 500ms}",
                "{at: 11s, do: jam, target: gateway b1/gw, for: 500ms}",
                "{at: 12s, do: kill, target: device b2/lamp, for: 500ms}",
                "{at: 17s, do: wipe, target: coordinator 3, for: 500ms}");
        Path out = folder.resolve("out");

        Report report = Runner.run(scenario, out, Protocol.WAKE_AWARE, line -> {});

        RunRecord record = RecordFolder.read(out);
        assertThat(report.violations()).isEmpty();
        assertThat(record.faults())
                .filteredOn(FaultLine::healed)
                .extracting(FaultLine::action)
                .containsExactlyInAnyOrder("pause", "isolate", "kill", "rollback", "jam", "kill", "wipe");
        assertThat(record.bags()).contains(new RecordLine.Bag("b1/calls", List.of(Tuple.point("count", Value.of(39)))));
        assertThat(record.answers()).extracting(ClientAnswer::outcome).contains(Outcome.COMMITTED, Outcome.REFUSED);
        assertThat(record.extras(NodeUsage.class))
                .allMatch(line -> line.fromUs() >= 2_000_000 && line.toUs() >= 20_000_000)
                .filteredOn(line -> line.amount() > 0)
                .extracting(NodeUsage::role, NodeUsage::counter)
                .contains(
                        tuple(NodeUsage.Role.COORDINATORS, NodeUsage.Counter.PROCESSOR_US),
                        tuple(NodeUsage.Role.COORDINATORS, NodeUsage.Counter.ALLOCATED_BYTES),
                        tuple(NodeUsage.Role.GATEWAYS, NodeUsage.Counter.PROCESSOR_US),
                        tuple(NodeUsage.Role.GATEWAYS, NodeUsage.Counter.ALLOCATED_BYTES));
        assertThat(ProcessHandle.current().descendants()).isEmpty();
        assertThat(fleetFolders(out)).isEmpty();
    }

    @Test
    void slowNodesAndALongWireDelayWorkAndBreakNoPromise() throws Exception {
        Path scenario = TwoCoreScenario.write(
                folder.resolve("scenario"),
                12,
                "{at: 3s, do: slow, target: leader b1, for: 2s}",
                "{at: 5s, do: cut, target: leader b2, for: 2s}",
                "{at: 8s, do: slow-disk, target: coordinators, for: 3s}");
        Files.writeString(scenario.resolve("scenario.yaml"), "wire_delay: 20ms\n", StandardOpenOption.APPEND);
        Path out = folder.resolve("out");

        Report report = Runner.run(scenario, out, Protocol.WAKE_AWARE, line -> {});

        assertThat(report.violations()).isEmpty();
        RunRecord record = RecordFolder.read(out);
        assertThat(record.bags()).contains(new RecordLine.Bag("b1/calls", List.of(Tuple.point("count", Value.of(23)))));
        List<Long> tookMs = record.transactions().stream()
                .filter(attempt -> attempt.rule() != null && attempt.outcome() == Outcome.COMMITTED)
                .map(attempt -> (attempt.decidedUs() - attempt.begunUs()) / 1000)
                .toList();
        assertThat(tookMs).allMatch(ms -> ms >= 40).anyMatch(ms -> ms >= 400);
        assertThat(ProcessHandle.current().descendants()).isEmpty();
    }

    @Test
    void aWorkerThatDiesUnplannedFailsTheRunByName() throws Exception {
        Path scenario = TwoCoreScenario.write(folder.resolve("scenario"), 60);

        assertThatThrownBy(() ->
                        Runner.run(scenario, folder.resolve("out"), Protocols.TEXTBOOK, line -> ProcessHandle.current()
                                .children()
                                .filter(child ->
                                        child.info().commandLine().orElse("").contains("devices-2"))
                                .forEach(ProcessHandle::destroyForcibly)))
                .isInstanceOf(RunFailure.class)
                .hasMessageContaining("devices-2 ended");
        assertThat(ProcessHandle.current().descendants()).isEmpty();
    }

    @Test
    void killingTheRunnerOutrightLeavesNothingBehindEvenAPausedWorker() throws Exception {
        Path scenario =
                TwoCoreScenario.write(folder.resolve("scenario"), 600, "{at: 0s, do: pause, target: coordinator 2}");
        Path out = folder.resolve("out");
        Process runner = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        RunnerTest.class.getName(),
                        scenario.toString(),
                        out.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<ProcessHandle> fleet;
        try (BufferedReader progress = runner.inputReader(StandardCharsets.UTF_8)) {
            assertThat(progress.lines().anyMatch(line -> line.matches("[1-9][0-9]* of 600 s.*")))
                    .isTrue();
            fleet = runner.descendants().toList();
        } finally {
            runner.destroyForcibly();
        }

        assertThat(fleet).hasSizeGreaterThan(7);
        while (fleet.stream().anyMatch(RunnerTest::isRunning)) {
            Thread.sleep(50);
        }
        assertThat(fleetFolders(out)).isEmpty();
    }

    /** The runner that is killed. */
    public static void main(String[] arguments) throws Exception {
        Runner.run(Path.of(arguments[0]), Path.of(arguments[1]), Protocol.WAKE_AWARE, System.out::println);
    }

    // Where nothing reaps orphans, a dead process stays listed, but without its command.
    private static boolean isRunning(ProcessHandle process) {
        return process.isAlive() && process.info().command().isPresent();
    }

    private static List<Path> fleetFolders(Path out) throws IOException {
        try (Stream<Path> files = Files.list(out)) {
            return files.filter(file -> file.getFileName().toString().startsWith("rouse-"))
                    .toList();
        }
    }
}
