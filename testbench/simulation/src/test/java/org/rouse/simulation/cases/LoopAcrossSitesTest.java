package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;

/** A PI loop reads an aggregate of a building at another site, which is lost from 15 s to 40 s. */
class LoopAcrossSitesTest {
    @ParameterizedTest
    @ValueSource(strings = {"kill, target: site north", "pause, target: site north"})
    void aLoopRestsWhileABuildingThatItReadsIsOutOfReach(String fault, @TempDir Path folder) throws IOException {
        Files.writeString(
                Files.createDirectories(folder.resolve("site")).resolve("buildings.csv"), "building,site\nb,north\n");
        Played played = new Stage(folder)
                .setting("places: [{coordinators: 3}, {site: north, coordinators: 3}]")
                .allowanceUa(1000)
                .device("b/stat", "sensor", "18")
                .actuators("a/valve")
                .rules(
                        lines(
                                "rule heat; every 2s; across sites; when; let ?t = avg of b/stat ('v'); do;"
                                        + " let ?x = pi(21 - ?t, gain 1, integral 3s, min 0, max 100); put a/valve ('v', round(?x)); end"))
                .fault("at: 15s, do: " + fault + ", for: 25s")
                .play(60);

        assertThat(played.lines("a/valve", DeviceLine.Event.ACT))
                .map(move -> move.atUs() / 1_000_000)
                .anyMatch(atS -> atS < 15)
                .noneMatch(atS -> atS > 21 && atS < 40)
                .anyMatch(atS -> atS > 40);
    }
}
