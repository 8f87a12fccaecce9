package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;

/** A pump's start waits for a lamp's vote, and meanwhile an exempt rule shuts the pump's valve. */
class OvertakenByExemptTest {
    @TempDir
    Path folder;

    @Test
    void aStartWithinOneBuildingIsRefused() {
        assertThePumpStaysOff(stage("a", "a/lamp"));
    }

    @Test
    void aStartThatWaitsForAnotherBuildingIsRefused() {
        assertThePumpStaysOff(stage("a", "b/lamp"));
    }

    @Test
    void aStartThatIsPromisedToAnotherBuildingIsRefused() {
        assertThePumpStaysOff(stage("b", "b/lamp"));
    }

    @Test
    @KnownBug(name = "promised-start-outruns-an-exempt-rule", failsWith = "while the interlock dead-head was broken")
    void aStartWhoseHomeHearsOfTheBreachLateIsRefused() {
        Stage stage = stage("b", "b/lamp");
        stage.at(3_400, campus -> campus.network()
                .meddle((from, mailbox) ->
                        List.of(from.startsWith("coordinator") && mailbox.equals("shard/b") ? 2_000_000L : 0L)));
        assertThePumpStaysOff(stage);
    }

    private static void assertThePumpStaysOff(Stage stage) {
        Played played = stage.play(15);

        assertThat(played.moves("a/valve")).containsExactly(50L, 0L);
        assertThat(played.moves("a/pump")).isEmpty();
    }

    private Stage stage(String home, String lamp) {
        return new Stage(folder)
                .device("a/leak", "sensor", "0")
                .device(home + "/switch", "sensor", "0")
                .actuators("a/pump", "a/valve", lamp)
                .rules(lines("never dead-head; a/pump ('v', > 0); a/valve ('v', < 10); exempt shut; end"))
                .rules(lines("rule shut; priority safety; when; rd a/leak ('v', 1); do; put a/valve ('v', 0); end"))
                .rules(lines("rule start; when; rd " + home + "/switch ('v', 1); do; put a/pump ('v', 80); put " + lamp
                        + " ('v', 1); end"))
                .request(500, "open", NORMAL, lines("put a/valve ('v', 50)"))
                .fault("at: 2900ms, do: jam, target: device " + lamp + ", for: 1500ms")
                .sample(3_000, home + "/switch", 1, "")
                .sample(3_500, "a/leak", 1, "");
    }
}
