package org.rouse.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.cli.Main;

class TestBenchMainTest {
    private record Ran(int code, String out) {}

    @Test
    void aGeneratedScenarioIsSimulatedAndItsRecordFailsOnceAnActIsMissing(@TempDir Path scratch) throws IOException {
        Path scenario = scratch.resolve("scenario");
        Path out = scratch.resolve("out");
        assertThat(rouse("generate", "campus-peak", scenario, "--cells", 2, "--load", 0.2, "--seconds", 10)
                        .code())
                .isZero();
        Ran simulated = rouse("sim", scenario, "--out", out, "--seed", 5, "--json");
        assertThat(simulated.out()).startsWith("{").contains("\"violations\":[]");
        assertThat(rouse("verify", out).code()).isZero();

        List<String> lines = new ArrayList<>(Files.readAllLines(out.resolve("devices.jsonl")));
        lines.remove(lines.stream()
                .filter(line -> line.contains("\"act\""))
                .findFirst()
                .orElseThrow());
        Files.write(out.resolve("devices.jsonl"), lines);
        assertThat(rouse("verify", out).code()).isEqualTo(1);
        assertThat(rouse("verify", scenario).code()).isEqualTo(2);
    }

    @Test
    void aSitesTestsExitWithZeroIfAllPassOneIfAnyFailsAndTwoIfNoneRuns(@TempDir Path site) throws IOException {
        for (String name : List.of("gateways.csv", "devices.csv", "points.csv")) {
            Files.copy(Path.of("../../examples/hospital/lab-purge/site", name), site.resolve(name));
        }
        Files.writeString(
                site.resolve("a.test"), "test \"calm\"\nexpect no alarm\nend\ntest \"loud\"\nexpect alarm\nend");
        Path report = site.resolve("reports/junit.xml");

        Ran all = rouse("test", site, "--junit", report);

        assertThat(all.code()).isEqualTo(1);
        assertThat(all.out()).contains("a.test:5: expect alarm, but no alarm is open", "1 test passed, 1 failed.");
        assertThat(report).content().contains("failures=\"1\"");
        assertThat(rouse("test", site, "--json").out()).contains("\"failed\":1");
        assertThat(rouse("test", site, "--only", "calm").code()).isZero();
        assertThat(rouse("test", site, "--only", "other").code()).isEqualTo(2);
    }

    @Test
    void everyCommandHasHelpAndThoseThatPrintAResultHaveJson() {
        for (String command : TestBenchMain.menu().commands().keySet()) {
            Ran help = rouse(command, "--help");
            assertThat(help.code()).as(command).isZero();
            if (!help.out().contains("Commands:")) {
                assertThat(help.out()).as(command).contains("--json");
            }
        }
    }

    private static Ran rouse(Object... arguments) {
        StringWriter out = new StringWriter();
        int code = Main.run(
                TestBenchMain.menu(),
                new PrintWriter(out, true),
                new PrintWriter(new StringWriter()),
                Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
        return new Ran(code, out.toString());
    }
}
