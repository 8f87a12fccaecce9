package org.rouse.launch.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.rouse.launch.proto.CoordinatorJob;
import org.rouse.launch.proto.GatewaysJob;
import org.rouse.launch.proto.Job;

/** A benchmark measures the nodes that ship. */
class JavaCommandTest {
    private final JavaCommand campus = new JavaCommand(32, 40_000);

    @Test
    void aLargeSitesGatewaysHaveJustTheLaunchersCompilerAndCollector() throws IOException {
        List<String> command = campus.of(
                Job.newBuilder().setGateways(GatewaysJob.getDefaultInstance()).build());

        assertThat(options(String.join(" ", command)))
                .filteredOn(option ->
                        !option.matches(".*(Xlog:disable|Xlog:all|VMOutput|PerfData|OutOfMemory|ProcessorCount).*"))
                .containsExactlyInAnyOrderElementsOf(launchersOptions("gateway)"));
    }

    @Test
    void aLargeSitesCoordinatorsHaveAllOfTheLaunchersTuning() throws IOException {
        List<String> command = campus.of(Job.newBuilder()
                .setCoordinator(CoordinatorJob.getDefaultInstance())
                .build());

        assertThat(launchersOptions("coordinator |"))
                .filteredOn(option -> option.matches("-XX:.*=.*"))
                .isNotEmpty()
                .isSubsetOf(command);
    }

    private static List<String> launchersOptions(String branch) throws IOException {
        String launcher = Files.readString(Path.of("../../rouse"));
        int from = launcher.indexOf("\n  " + branch);
        return options(launcher.substring(from, launcher.indexOf(";;", from)));
    }

    private static List<String> options(String text) {
        return Pattern.compile("-X\\S+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
