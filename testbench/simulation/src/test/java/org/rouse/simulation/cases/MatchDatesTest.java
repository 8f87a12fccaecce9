package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.SimulatedCampus;

/** The first of two detectors is jammed from 15 s to 60 s, and what it then tells moves the ends of a match. */
class MatchDatesTest {
    private static final String EITHER = "rd any a/smoke-* (\"v\", 1)";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"20400, 1", "25000, 2"})
    void aBreakPartsTwoMatchesOnlyIfItIsLongerThanTheErrorOfItsTimes(int secondFitsMs, int commits) {
        Stage stage = firstClearsUnheard(EITHER).sample(secondFitsMs, "a/smoke-2", 1, "");

        assertThat(stage.play(250).commits("purge")).hasSize(commits);
    }

    @Test
    void aCommitBelongsToTheMatchOfTheDetectorThatVotedForIt() {
        Stage stage = firstClearsUnheard(EITHER)
                .fault("at: 5s, do: jam, target: device a/fan, for: 25s")
                .sample(25_000, "a/smoke-2", 1, "");

        assertThat(stage.play(250).commits("purge")).hasSize(1);
    }

    @Test
    void aNewLeaderIsSureOfAMatchWhoseOtherLineEndedUnderTheLastOne() {
        Stage stage = bothFitUnheard().fault("at: 45s, do: kill, target: leader a, for: 5s");

        assertThat(stage.play(250).attempts("purge"))
                .singleElement()
                .matches(attempt -> attempt.missed() && attempt.doubt().equals(Attempt.Doubt.NONE));
    }

    /** In some of these the third leader has the second's first entry, and learns only in its own term that it is committed. */
    @ParameterizedTest
    @ValueSource(ints = {10, 30, 50, 70, 90})
    void aLeaderThatLastsOnlyAMomentIsNoOutageOfAllCoordinators(int leadsMs) {
        Stage stage = bothFitUnheard().at(45_000, campus -> {
            campus.membersOf("a").forEach(member -> campus.network().delay(member, 20_000));
            String first = requireNonNull(campus.leaderOf("a"));
            campus.strike(Target.COORDINATOR, first, Action.ISOLATE, true);
            isolateSuccessor(campus, first, leadsMs);
        });

        assertThat(stage.play(250).attempts("purge")).map(Played::story).containsExactly("missed");
    }

    @Test
    void whatAnOutageMadeARuleForgetIsStillUnknownToTheLeaderAfterNext() {
        Stage stage = bothFitUnheard()
                .fault("at: 42s, do: kill, target: coordinators, for: 2s")
                .fault("at: 52s, do: kill, target: leader a, for: 3s");

        assertThat(stage.play(250).attempts("purge")).map(Played::story).containsExactly("may have missed [a/smoke-1]");
    }

    @Test
    void aMatchWhoseEndComesLateAfterAnOutageIsNotBlamedOnAPowerCut() {
        Stage stage = stage("rd a/smoke-1 (\"v\", 9)")
                .rules("bag a/tokens holds (\"t\")")
                .rules(
                        "rule vent; priority safety; when; rd a/smoke-1 (\"v\", 1); rd a/smoke-2 (\"v\", > 0); get a/tokens (\"t\");"
                                + " do; put a/fan (\"v\", 1); end")
                .fault("at: 1s, do: jam, target: device a/fan, for: 90s")
                .sample(5_000, "a/smoke-2", 1, "")
                .sample(10_000, "a/smoke-1", 1, "")
                .sample(20_000, "a/smoke-1", 0, "")
                .sample(30_000, "a/smoke-2", 2, "")
                .fault("at: 45s, do: kill, target: coordinators, for: 3s");
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(150_000, "missed");

        assertThat(stage.play(250).attempts("vent")).map(Played::story).noneMatch(story -> story.contains("tokens"));
        assertThat(alarms.join()).singleElement().asString().contains("nothing shows how a/smoke-2 stood");
    }

    private static void isolateSuccessor(SimulatedCampus campus, String first, int afterMs) {
        String second = campus.leaderOf("a");
        if (second == null || second.equals(first)) {
            campus.loop().after(1_000, () -> isolateSuccessor(campus, first, afterMs));
            return;
        }
        campus.loop().after(afterMs * 1_000L, () -> {
            campus.strike(Target.COORDINATOR, second, Action.ISOLATE, true);
            campus.strike(Target.COORDINATOR, first, Action.ISOLATE, false);
        });
        campus.loop().after(5_000_000, () -> campus.strike(Target.COORDINATOR, second, Action.ISOLATE, false));
    }

    private Stage bothFitUnheard() {
        return stage("rd a/smoke-1 (\"v\", 1); rd a/smoke-2 (\"v\", 1)")
                .sample(20_000, "a/smoke-1", 1, "")
                .sample(25_000, "a/smoke-2", 1, "")
                .sample(35_000, "a/smoke-2", 0, "")
                .sample(40_000, "a/smoke-1", 0, "");
    }

    private Stage firstClearsUnheard(String when) {
        return stage(when).sample(10_000, "a/smoke-1", 1, "").sample(20_000, "a/smoke-1", 0, "");
    }

    private Stage stage(String when) {
        return new Stage(folder)
                .device("a/smoke-1", "sensor", "0")
                .device("a/smoke-2", "sensor", "0")
                .actuators("a/fan")
                .rules("rule purge; when; " + when + "; do; put a/fan (\"v\", 1); end")
                .fault("at: 15s, do: jam, target: device a/smoke-1, for: 45s");
    }
}
