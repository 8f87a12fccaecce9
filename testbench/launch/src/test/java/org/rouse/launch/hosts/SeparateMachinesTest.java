package org.rouse.launch.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.launch.TwoCoreScenario;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordFolder;
import org.rouse.record.RecordLine;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.site.Site;
import org.rouse.site.SiteMistakes;

class SeparateMachinesTest {
    private static final String START = "machine,address,runs\nr,127.0.0.1:1,runner\nc,127.0.0.1:2,coordinator-1\n";

    @Test
    void everyCellIsOnExactlyOneMachine(@TempDir Path folder) throws IOException {
        Site site = ScenarioFolder.load(TwoCoreScenario.write(folder, 3)).site();

        assertThat(hosts(folder, "x,127.0.0.1:4,*/gw\n").place(site)).containsOnlyKeys("b1/gw", "b2/gw");
        assertThatThrownBy(() -> hosts(folder, "x,127.0.0.1:4,b1/*\ny,127.0.0.1:5,b1/gw b3/gw\n")
                        .place(site))
                .isInstanceOfSatisfying(
                        SiteMistakes.class, wrong -> assertThat(wrong.mistakes().toString())
                                .contains("run by both x and y", "b3/gw", "no machine runs b2/gw"));
    }

    @Test
    void aSecondRunnerOrARepeatedCoordinatorIsRefused(@TempDir Path folder) {
        assertThatThrownBy(() -> hosts(folder, "x,127.0.0.1:4,runner\n")).isInstanceOf(SiteMistakes.class);
        assertThatThrownBy(() -> hosts(folder, "x,127.0.0.1:4,coordinator-1\n")).isInstanceOf(SiteMistakes.class);
    }

    @Test
    void theTrueOffsetLiesWithinTheUncertaintyOnLopsidedPathsAndDriftWidensIt() {
        HostClockBounds bounds = new HostClockBounds();
        bounds.add(0, 1_000_900, 1_000);
        bounds.add(5_000, 1_008_000, 8_200);

        assertThat(Math.abs(bounds.offsetUs() - 1_000_000)).isLessThanOrEqualTo(bounds.uncertaintyUs());
        assertThat(bounds.uncertaintyUs()).isEqualTo(500);

        bounds.add(100_000, 1_110_500, 101_000);

        assertThat(bounds.uncertaintyUs()).isGreaterThan(4_000);
    }

    @Test
    void aFaultOfAMachineIsNotedForWhatItRuns(@TempDir Path folder) throws IOException {
        Path out = folder.resolve("out");
        ScenarioFolder.copy(TwoCoreScenario.write(folder.resolve("scenario"), 3), out);
        RecordFolder.replacePart(
                out, "runner", List.of(new RecordLine.Run("run", "textbook", 1, 1_000_000, 9_000_000)));
        Path table = Files.writeString(
                folder.resolve("faults.csv"),
                "machine,do,from,to\nc,isolate,1970-01-01T00:00:02Z,1970-01-01T00:00:03Z\nx,kill,1970-01-01T00:00:05Z,\n");

        OutsideFaults.note(table, hosts(folder, "x,127.0.0.1:4,b1/gw\ny,127.0.0.1:5,b2/gw\n"), out);

        assertThat(RecordFolder.mergeParts(out).faults())
                .containsExactly(
                        new FaultLine(1_000_000, false, "isolate", FaultLine.Target.COORDINATOR, "coordinator-1"),
                        new FaultLine(2_000_000, true, "isolate", FaultLine.Target.COORDINATOR, "coordinator-1"),
                        new FaultLine(4_000_000, false, "kill", FaultLine.Target.GATEWAY, "b1/gw"),
                        new FaultLine(4_000_000, false, "jam", FaultLine.Target.GATEWAY, "b1/gw"));
    }

    private static Hosts hosts(Path folder, String rows) throws IOException {
        return Hosts.read(Files.writeString(folder.resolve("hosts.csv"), START + rows));
    }
}
