package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.gateway.Protocol;
import org.rouse.record.FaultLine;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.Simulation;
import org.rouse.simulation.play.Play;
import org.rouse.simulation.sites.SiteTrial;
import org.rouse.simulation.sites.SmallSystem;
import org.rouse.verification.history.History;

class SiteSoakTest {
    private static final int SEEDS = Integer.getInteger("rouse.sites.seeds", 24);

    @Test
    void everySiteServesItsOwnRulesWhateverBefallsTheOthers() {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(
                LongStream.rangeClosed(1, SEEDS),
                Runtime.getRuntime().availableProcessors(),
                seed -> Soak.runSites(seed, null),
                verdict -> verdict.failures().stream()
                        .limit(1)
                        .forEach(failure ->
                                failures.add("rouse soak --sites --from " + verdict.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
        assertThat(totals.commits()).isGreaterThan(20L * SEEDS);
        assertThat(totals.faults()).isGreaterThan(3L * SEEDS);
    }

    @Test
    void placesAndTheirFaultsAreReadAsTheyWereWritten(@TempDir Path folder) {
        for (long seed = 1; seed <= 10; seed++) {
            Scenario scenario = new SiteTrial(seed).scenario();
            ScenarioFolder.write(scenario, folder);

            assertThat(ScenarioFolder.load(folder).settings()).isEqualTo(scenario.settings());
        }
    }

    @Test
    void aLineIsNoExcuseForASiteThatStandsStill() {
        Duration lasts = Duration.ofSeconds(20);
        Fault powerCut =
                new Fault(new Fault.At(Duration.ofSeconds(1)), Fault.Action.KILL, new Fault.WholeSite("north"), lasts);
        Scenario scenario = new SmallSystem()
                .busy(new Dice(1), Duration.ofSeconds(3), lasts)
                .scenario(
                        Settings.of(1, Duration.ZERO, lasts)
                                .withGeography(new Settings.Geography(SmallSystem.places(1), Duration.ZERO))
                                .withFaults(List.of(powerCut)),
                        List.of());
        RunRecord record = Simulation.run(
                scenario.withSettings(scenario.settings()
                        .withFaults(List.of(
                                new Fault(powerCut.trigger(), Fault.Action.CUT, new Fault.SiteLine("north"), lasts)))),
                Protocol.WAKE_AWARE,
                progress -> {},
                campus -> Stream.of(4, 5, 6)
                        .forEach(node -> campus.fault(
                                FaultLine.Target.COORDINATOR, Play.coordinator(node), Fault.Action.PAUSE, true)));

        assertThat(SiteTrial.doubts(new History(scenario, record)))
                .isNotEmpty()
                .allMatch(doubt -> doubt.contains("north"));
        assertThat(SiteTrial.doubts(new History(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE))))
                .isEmpty();
    }
}
