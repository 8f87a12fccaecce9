package org.rouse.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;

/** The shipped examples, which people copy, when their plant fails or is worked on. */
class FailingExamplePlantTest {
    @TempDir
    Path folder;

    @Test
    @KnownBug(name = "lead-lag-example-starts-a-fan-that-is-held-off", failsWith = "speed\", 80")
    void theHandBackStartsNoFanThatAnOperatorHoldsOff() throws IOException {
        assertPasses("lead-lag", """
                wait 1m
                priority manual resetting hold h/plant-1/lead ("speed", 0)
                expect h/plant-1/lead ("speed", 0)
                given h/plant-1/lead is out-of-service
                wait 5s
                given h/plant-1/lead is in-service
                expect h/plant-1/lead ("speed", 0) for 1m
                """);
    }

    @Test
    @KnownBug(name = "smoke-example-misses-a-relief-that-falls-shut", failsWith = "no smoke extraction")
    void aReliefThatFallsShutDuringAFireCallsAPerson() throws IOException {
        assertPasses("smoke-control", """
                given h/floor-3/smoke-1 ("alarm", true)
                expect h/floor-3/relief ("position", 100)
                given h/floor-3/relief ("open", true)
                expect h/floor-3/extract-fan ("speed", 100)
                given h/floor-3/extract-air ("proven", true)
                wait 1m
                given h/floor-3/relief ("open", false)
                given h/floor-3/extract-air ("proven", false)
                expect alarm "no smoke extraction" within 1m
                """);
    }

    @Test
    void aLabWhoseSensorIsOutOfServiceIsPurged() throws IOException {
        assertPasses("lab-purge", """
                given h/lab-1/co2 is out-of-service
                expect h/lab-1/fan ("speed", 80) within 10s
                """);
    }

    @Test
    void aPurgeWhoseAirSwitchIsTakenOutOfServiceLetsItsDampersGo() throws IOException {
        assertPasses("lab-purge", """
                given h/lab-1/co2 ("ppm", 1500)
                given h/lab-1/airflow ("proven", true)
                expect h/lab-1/damper-* ("position", 100)
                given h/lab-1/airflow is out-of-service
                expect h/lab-1/damper-* ("position", 20) within 10s
                """);
    }

    private void assertPasses(String example, String lines) throws IOException {
        Path site = Path.of("../../examples/hospital", example, "site");
        Files.createDirectory(folder.resolve("rules"));
        try (Stream<Path> files = Files.walk(site)) {
            for (Path file : files.filter(each ->
                            Files.isRegularFile(each) && !each.toString().endsWith(".test"))
                    .toList()) {
                Files.copy(file, folder.resolve(site.relativize(file)));
            }
        }
        Files.writeString(folder.resolve("a.test"), "test \"one\"\n" + lines + "end\n");
        TestOutcome outcome = SiteTests.run(folder, "").get(0);

        assertThat(outcome.passed()).as(outcome.text(false)).isTrue();
    }
}
