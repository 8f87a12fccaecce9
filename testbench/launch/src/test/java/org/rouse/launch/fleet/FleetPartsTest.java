package org.rouse.launch.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.launch.proto.Job;
import org.rouse.launch.proto.Layout;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.disk.file.FileDisk;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.Workload;
import org.rouse.site.SiteGateway;

class FleetPartsTest {
    @Test
    void everyCellIsHostedOnceAndAGatewayThatAFaultStopsIsAlone() {
        Scenario scenario = Generator.generate(Recipe.of(Workload.FAILOVER_PEAK, 9, 0.1, 10, 1));
        List<String> cells =
                scenario.site().gateways().stream().map(SiteGateway::name).toList();
        String harmed = ((Fault.Gateway) scenario.settings().faults().get(1).target()).name();

        Layout layout = Layouts.local(scenario, 8, new AtomicInteger(1000)::incrementAndGet);

        List<List<String>> gateways = layout.getJobsList().stream()
                .filter(Job::hasGateways)
                .map(job -> List.copyOf(job.getGateways().getGatewaysList()))
                .toList();
        assertThat(gateways).hasSize(3).contains(List.of(harmed));
        assertThat(gateways.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(cells);
        assertThat(Layouts.radios(layout)).containsOnlyKeys(cells);
        assertThat(Layouts.coordinators(layout).values()).hasSize(5).doesNotHaveDuplicates();
    }

    @Test
    void aRollbackUndoesAppendsAndDeletionsAndCanBeRepeated(@TempDir Path parent) throws IOException {
        Path folder = parent.resolve("data");
        DataFolder data = new DataFolder(folder);
        Files.writeString(folder.resolve("log"), "old");
        Files.writeString(folder.resolve("snapshot"), "whole");
        data.keep();

        for (int round = 0; round < 2; round++) {
            Files.writeString(folder.resolve("log"), " and new", StandardOpenOption.APPEND);
            Files.delete(folder.resolve("snapshot"));
            Files.writeString(folder.resolve("later"), "new");
            data.rollBack();

            assertThat(folder.resolve("log")).hasContent("old");
            assertThat(folder.resolve("snapshot")).hasContent("whole");
            assertThat(folder.resolve("later")).doesNotExist();
        }
    }

    @Test
    void aRollbackUndoesWhatARealLogWroteOverItsZeros(@TempDir Path parent) throws IOException {
        Path folder = parent.resolve("data");
        DataFolder data = new DataFolder(folder);
        byte[] then;
        try (FileDisk disk = new FileDisk(folder)) {
            append(disk, "old".repeat(1 << 20));
            then = Files.readAllBytes(folder.resolve("log"));
            data.keep();
            append(disk, "new");
        }
        data.rollBack();

        assertThat(then).endsWith(0);
        assertThat(Arrays.mismatch(Files.readAllBytes(folder.resolve("log")), then))
                .isEqualTo(-1);
    }

    private static void append(Disk disk, String text) {
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        disk.append(
                Disk.Lane.LOG,
                "log",
                List.of(StandardCharsets.UTF_8.encode(text)),
                failure -> written.complete(failure == null));
        assertThat(written.join()).isTrue();
    }
}
