package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.FaultLine;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.site.SiteFiles;

/** A safety put shuts the gas at 20 s. An older press or request would set it to 1, and becomes a transaction only afterwards. A newer one sets it to 2. */
class OldWorkTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "get, a/button, a/gas, true, false",
        "rd, a/button, a/gas, false, false",
        "get, a/button, a/gas, false, true",
        "rd, a/button, b/gas, false, true",
        "get, b/button, a/gas, true, false",
        "rd, b/button, a/gas, false, true"
    })
    void aPressThatWaitedForAnotherLineOfWhenCountsFromWhenItOccurred(
            String verb, String button, String gas, boolean expires, boolean failover) {
        Stage stage = pressed(button, gas, expires)
                .rules(lines("rule cook; when; " + verb + " a/notes ('go'); get " + button + " ('v', ?x); do; put "
                        + gas + " ('v', ?x); end"));
        if (failover) {
            stage.fault("at: 30s, do: kill, target: leader a, for: 5s");
        }

        Played played = stage.play(60);

        assertThat(played.moves(gas)).doesNotContain(1L).endsWith(2L);
        assertThat(played.attempts("cook")).map(Played::story).contains("superseded");
    }

    @ParameterizedTest
    @CsvSource({"a/gas, true", "a/gas, false", "b/gas, false"})
    void anEditOfItsRuleMakesAPressNoNewer(String gas, boolean expires) {
        Played played = pressed("a/button", gas, expires)
                .rules(lines("rule cook; deadline 2s; when; get a/button ('v', ?x); do; rd a/notes ('go'); put " + gas
                        + " ('v', ?x); end"))
                .at(35_000, this::edit)
                .play(60);

        assertThat(played.moves(gas)).doesNotContain(1L).endsWith(2L);
    }

    @ParameterizedTest
    @CsvSource({"a/gas, false, 12", "b/gas, false, 12", "b/gas, false, 30", "b/gas, true, 30"})
    void aPressThatWaitedThroughAnOutageMakesALaterOneNoOlder(String gas, boolean expires, int outageS) {
        Stage stage = (expires
                        ? kitchen(gas).eventLasting("a/button", 120)
                        : kitchen(gas).eventForGood("a/button"))
                .rules(lines(
                        "rule cook; when; get a/button ('v', ?x); rd a/notes (?x); do; put " + gas + " ('v', ?x); end"))
                .sample(8_000, "a/button", 1, "")
                .request(50_000, "two", NORMAL, lines("put a/notes (2)"))
                .sample(55_000, "a/button", 2, "")
                .sample(60_000, "a/button", 3, "")
                .request(62_000, "again", SAFETY, lines("put " + gas + " ('v', 0)"))
                .request(65_000, "three", NORMAL, lines("put a/notes (3)"));
        for (int node = 1; node <= 3; node++) {
            stage.fault("at: " + outageS + "s, do: kill, target: coordinator " + node + ", for: 2s");
        }

        assertThat(stage.play(80).moves(gas)).containsExactly(0L, 2L, 0L);
    }

    /** Each coordinator gets some of the requests. */
    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void aRequestThatWaitedAtACutOffCoordinatorCountsFromItsArrivalThere(String gas) {
        Stage stage = kitchen(gas).fault("at: 18s, do: isolate, target: follower a, for: 3s");
        for (int client = 0; client < 6; client++) {
            stage.request(18_600 + client, "old" + client, NORMAL, lines("put a/notes (1); put " + gas + " ('v', 1)"));
        }

        Played played = stage.request(30_000, "new", NORMAL, lines("put " + gas + " ('v', 2)"))
                .play(40);

        assertThat(played.result("shut").decidedUs()).isLessThan(21_000_000);
        assertThat(played.moves(gas)).endsWith(0L, 2L);
    }

    private Stage pressed(String button, String gas, boolean expires) {
        return (expires ? kitchen(gas).eventLasting(button, 120) : kitchen(gas).eventForGood(button))
                .sample(10_000, button, 1, "")
                .sample(25_000, button, 2, "")
                .request(40_000, "go", NORMAL, lines("put a/notes ('go')"));
    }

    private Stage kitchen(String gas) {
        return new Stage(folder)
                .actuators("a/gas", "b/gas")
                .rules("bag a/notes")
                .request(20_000, "shut", SAFETY, lines("put " + gas + " ('v', 0)"));
    }

    private void edit(SimulatedCampus campus) {
        Map<String, String> files =
                new TreeMap<>(SiteFiles.read(folder.resolve("site")).files());
        files.replaceAll((name, text) -> text.replace("deadline 2s", "deadline 3s"));
        campus.note(FaultLine.Target.RULE, "cook", "edit", true);
        CompletableFuture<?> unused = campus.apply(SiteFiles.of(files), 1)
                .thenRun(() -> campus.note(FaultLine.Target.RULE, "cook", "edit", false));
    }
}
