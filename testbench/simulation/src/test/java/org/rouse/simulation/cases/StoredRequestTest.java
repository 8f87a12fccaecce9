package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.FaultLine;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.site.SiteFiles;

/** A safety put shuts the gas at 20 s. An older request in a store bag would set it to 1, and a newer one sets it to 2. */
class StoredRequestTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "a/requests, get a/tokens, a/gas, none",
        "a/requests, get a/tokens, a/gas, leader a",
        "a/requests, get a/tokens, a/gas, coordinators",
        "a/requests, rd a/tokens, a/gas, leader a",
        "a/requests, get a/tokens, b/gas, none",
        "a/requests, get a/tokens, b/gas, leader a",
        "a/requests, get b/tokens, a/gas, leader a",
        "b/requests, get a/tokens, a/gas, none",
        "b/requests, get a/tokens, a/gas, leader a",
        "b/requests, rd a/tokens, b/gas, leader a"
    })
    void aRequestThatWaitedForAnotherLineCountsFromWhenItWasPut(
            String requests, String token, String gas, String killed) {
        Stage stage = kitchen(gas, token + " (_); get " + requests + " (?x); do; put " + gas + " ('v', ?x)")
                .request(10_000, "old", NORMAL, lines("put " + requests + " (1); put " + requests + " (1)"))
                .request(12_000, "older too", NORMAL, lines("put " + requests + " (1)"))
                .request(25_000, "new", NORMAL, lines("put " + requests + " (2); put " + requests + " (3)"))
                .request(70_000, "last", NORMAL, lines("put " + requests + " (4)"));
        for (int atS = 45; atS < 65; atS += 5) {
            stage.request(atS * 1_000, "token" + atS, NORMAL, lines(token.replaceFirst("\\w+", "put") + " (1)"));
        }
        if (!killed.equals("none")) {
            stage.fault("at: 30s, do: kill, target: " + killed + ", for: 5s");
        }
        Played played = stage.play(90);

        assertThat(played.moves(gas)).containsExactly(0L, 2L, 3L, 4L);
        assertThat(played.attempts("cook")).map(Played::story).contains("superseded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void aTokenThatHasRestedSinceBeforeThePutServesANewRequest(String gas) {
        Played played = kitchen(
                        gas, "get a/tokens (?t); get a/requests (?x); do; put b/tokens (?t); put " + gas + " ('v', ?x)")
                .request(5_000, "token", NORMAL, lines("put a/tokens (1)"))
                .request(25_000, "new", NORMAL, lines("put a/requests (2)"))
                .play(40);

        assertThat(played.moves(gas)).containsExactly(0L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void anOldRequestThatFitsNoTokenMakesANewOneNoOlder(String gas) {
        Played played = kitchen(gas, "get a/requests (?kind, ?x); get a/tokens (?kind); do; put " + gas + " ('v', ?x)")
                .request(5_000, "old", NORMAL, lines("put a/requests (1, 1); put a/tokens (2)"))
                .fault("at: 22s, do: kill, target: leader a, for: 5s")
                .request(35_000, "new", NORMAL, lines("put a/requests (2, 2)"))
                .play(50);

        assertThat(played.moves(gas)).containsExactly(0L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void theOnlyTupleThatIsNotGivenBackIsTheRequest(String gas) {
        Played played = kitchen(
                        gas, "get a/tokens (?t); get a/requests (_); do; put " + gas + " ('v', 1); put a/tokens (?t)")
                .request(10_000, "old", NORMAL, lines("put a/requests (1)"))
                .request(30_000, "token", NORMAL, lines("put a/tokens (1)"))
                .request(50_000, "new", NORMAL, lines("put a/requests (1)"))
                .play(70);

        assertThat(played.commits("cook")).singleElement().matches(commit -> commit.decidedUs() > 50_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void aSupersededRequestIsNoNewerInItsRulesNextMatch(String gas) {
        Played played = kitchen(
                        gas, "rd a/hob ('v', 1); get a/requests (?x); do; rd a/tokens (_); put " + gas + " ('v', ?x)")
                .device("a/hob", "sensor", "0")
                .sample(5_000, "a/hob", 1, "")
                .request(10_000, "old", NORMAL, lines("put a/requests (1)"))
                .request(30_000, "token", NORMAL, lines("put a/tokens (1)"))
                .sample(40_000, "a/hob", 0, "")
                .sample(45_000, "a/hob", 1, "")
                .request(60_000, "new", NORMAL, lines("put a/requests (2)"))
                .play(120);

        assertThat(played.moves(gas)).containsExactly(0L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/gas", "b/gas"})
    void anEditOfItsRuleMakesARequestNoNewer(String gas) {
        Played played = kitchen(gas, "get a/requests (?x); rd a/tokens (_); do; put " + gas + " ('v', ?x)")
                .request(10_000, "old", NORMAL, lines("put a/requests (1)"))
                .request(25_000, "new", NORMAL, lines("put a/requests (2)"))
                .at(30_000, this::edit)
                .request(40_000, "token", NORMAL, lines("put a/tokens (1)"))
                .play(60);

        assertThat(played.moves(gas)).containsExactly(0L, 2L);
    }

    @Test
    void aRequestThatTheSafetyCommitItselfMakesIsServed() {
        Played played = kitchen("a/gas", "get a/requests (?x); get a/tokens (_); do; put a/gas ('v', ?x)")
                .request(25_000, "both", SAFETY, lines("put a/requests (2); put a/gas ('v', 5)"))
                .request(30_000, "token", NORMAL, lines("put a/tokens (1)"))
                .play(40);

        assertThat(played.moves("a/gas")).containsExactly(0L, 5L, 2L);
    }

    private Stage kitchen(String gas, String rule) {
        return new Stage(folder)
                .actuators("a/gas", "b/gas")
                .rules(lines("bag a/requests; bag a/tokens; bag b/requests; bag b/tokens"))
                .rules(lines("rule cook; deadline 2s; when; " + rule + "; end"))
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
