package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.COMFORT;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.rules.Names;
import org.rouse.simulation.plant.PlantTrial;

/** A commit opens a valve at 2 s. That is out of reach for a while, so other things can happen before the next stage. */
class WholeStageTest {
    private static final String REST = "put a/heater ('v', 5); put b/heater ('v', 5); put a/damper ('v', 100);"
            + " put b/damper ('v', 100); put a/notes ('v', 1); put b/notes ('v', 1)";

    @TempDir
    Path folder;

    static List<Arguments> obstacles() {
        List<Arguments> all = new ArrayList<>();
        for (String fan : List.of("a/fan", "b/fan")) {
            for (String fault : List.of("override", "kill")) {
                for (String device : List.of("a/heater", "b/heater", fan)) {
                    all.add(Arguments.of(fan, fault + ", target: device " + device));
                }
            }
            List.of("leader a", "leader b", "gateway a/gw")
                    .forEach(victim -> all.add(Arguments.of(fan, "kill, target: " + victim)));
        }
        return all;
    }

    @ParameterizedTest
    @MethodSource("obstacles")
    void nothingOfAHeldStageMovesWhateverElseIsInItsWay(String fan, String fault) {
        Played played = plant("normal", REST + "; put " + fan + " ('v', 80)", 6)
                .request(4_000, "hold", SAFETY, lines("hold " + fan + " ('v', 0)"))
                .fault("at: 20s, do: " + fault + ", for: 40s")
                .request(90_000, "release", SAFETY, lines("release " + fan + " ('v')"))
                .play(130);

        assertThat(followUps(played)).singleElement().matches(stage -> stage.decidedUs() > 90_000_000);
        assertThat(played.moves(fan)).endsWith(80L);
        assertThat(played.valuesIn("b/notes")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/heater", "b/heater"})
    void aStageWaitsWholeForADeviceThatRefuses(String device) {
        Played played = plant("normal", REST, 6)
                .fault("at: 4s, do: override, target: device " + device + ", for: 30s")
                .play(90);

        assertThat(followUps(played)).singleElement().matches(stage -> stage.decidedUs() > 34_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/heater", "b/heater", "a/heater b/heater b/damper"})
    void onlyDeadDevicesLeaveAStage(String dead) {
        Stage stage = plant("normal", REST, 6);
        for (String device : dead.split(" ", -1)) {
            stage.fault("at: 4s, do: kill, target: device " + device + ", for: 60s");
        }
        Played played = stage.play(130);

        assertThat(followUps(played).get(0).decidedUs()).isLessThan(30_000_000);
        assertThat(followUps(played).get(0).ops()).hasSize(6 - dead.split(" ", -1).length);
        assertThat(played.moves("a/heater")).containsExactly(5L);
        assertThat(played.moves("b/heater")).containsExactly(5L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/damper", "b/damper"})
    void nothingBelowSafetyTakesThePlaceOfASafetyStage(String damper) {
        Played played = plant("safety", "put " + damper + " ('v', 100)", 50)
                .request(35_000, "comfort", COMFORT, lines("put " + damper + " ('v', 7)"))
                .play(100);

        assertThat(played.moves(damper)).containsExactly(100L);
    }

    @ParameterizedTest
    @CsvSource({"a/fan, 0", "b/fan, 0", "a/fan, 80", "b/fan, 80"})
    void aStageFollowsASupersededOneOnlyIfItsOutputGotTheSameValue(String fan, int speed) {
        Stage stage = plant("normal", "put " + fan + " ('v', 80); then; put a/damper ('v', 100)", 6)
                .request(4_000, "other", SAFETY, lines("put " + fan + " ('v', " + speed + ")"));

        assertThat(stage.play(60).moves("a/damper")).hasSize(speed == 80 ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"a/fan, 80, 0", "b/fan, 80, 0", "a/fan, 0, 80", "b/fan, 0, 80"})
    void aStageGoesByTheLastOfTheSupersedingCommitsCommands(String fan, int first, int last) {
        Stage stage = plant("normal", "put " + fan + " ('v', 80); then; put a/damper ('v', 100)", 6)
                .request(
                        4_000,
                        "other",
                        SAFETY,
                        lines("put %s ('v', %d); put %s ('v', %d)".formatted(fan, first, fan, last)));

        assertThat(stage.play(120).moves("a/damper")).hasSize(last == 80 ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"a/fan, a/damper", "a/fan, b/damper", "b/fan, a/damper", "b/fan, b/damper"})
    void aStageDoesNotGoOnWithoutACommandThatWasSuperseded(String fan, String damper) {
        Stage stage = plant("normal", "put " + fan + " ('v', 80); put " + damper + " ('v', 100)", 6)
                .request(4_000, "other", SAFETY, lines("put " + fan + " ('v', 0)"));

        assertThat(stage.play(60).moves(damper))
                .as("the damper beside a stopped fan")
                .isEmpty();
    }

    static List<Arguments> haltedStages() {
        List<Arguments> all = new ArrayList<>();
        for (String fan : List.of("a/fan", "b/fan")) {
            for (String damper : List.of("a/damper", "b/damper")) {
                for (String victim : List.of("device a/switch", "leader a", "leader b", "coordinators")) {
                    List.of(5_500, 30_000, 60_100).forEach(atMs -> all.add(Arguments.of(fan, damper, victim, atMs)));
                }
            }
        }
        return all;
    }

    @ParameterizedTest
    @MethodSource("haltedStages")
    void theRestGoesOnOnceTheAlarmIsAcknowledged(String fan, String damper, String victim, int killedMs) {
        Played played = plant("normal", "put " + fan + " ('v', 80); put " + damper + " ('v', 100)", 6)
                .request(4_000, "other", SAFETY, lines("put " + fan + " ('v', 0)"))
                .fault("at: " + killedMs + "ms, do: kill, target: " + victim + ", for: 3s")
                .at(60_000, campus -> PlantTrial.acknowledge(campus, Names.building(fan)))
                .play(90);

        assertThat(followUps(played)).singleElement().satisfies(rest -> assertThat(rest.decidedUs())
                .isBetween(60_000_000L, 75_000_000L));
        assertThat(played.moves(damper)).containsExactly(100L);
        assertThat(played.moves(fan)).doesNotContain(80L);
    }

    @ParameterizedTest
    @CsvSource({"a/fan, a/damper", "a/fan, b/damper", "b/fan, a/damper", "b/fan, b/damper"})
    void theRestOfASafetyStageWaitsForNobody(String fan, String damper) {
        Stage stage = plant("safety", "put " + fan + " ('v', 80); put " + damper + " ('v', 100)", 50)
                .request(35_000, "other", SAFETY, lines("put " + fan + " ('v', 0)"));
        Played played = stage.play(100);

        assertThat(played.moves(fan)).doesNotContain(80L);
        assertThat(played.moves(damper)).containsExactly(100L);
    }

    @ParameterizedTest
    @CsvSource({"a/fan, a/damper", "a/fan, b/damper", "b/fan, a/damper", "b/fan, b/damper"})
    void anAcknowledgementUndoesNoCommandThatWasGivenMeanwhile(String fan, String damper) {
        Played played = plant("normal", "put " + fan + " ('v', 80); put " + damper + " ('v', 100)", 6)
                .request(4_000, "stop", SAFETY, lines("put " + fan + " ('v', 0)"))
                .request(40_000, "shut", SAFETY, lines("put " + damper + " ('v', 0)"))
                .at(60_000, campus -> List.of("a", "b").forEach(building -> PlantTrial.acknowledge(campus, building)))
                .play(90);

        assertThat(played.result("shut").committed()).isTrue();
        assertThat(followUps(played)).isEmpty();
    }

    private static List<Attempt> followUps(Played played) {
        return played.record().transactions().stream()
                .filter(attempt -> attempt.follows() != null && attempt.committed())
                .toList();
    }

    private Stage plant(String priority, String later, int valveAwayS) {
        return new Stage(folder)
                .device("a/switch", "sensor", "0")
                .actuators("a/valve", "a/fan", "b/fan", "a/heater", "b/heater", "a/damper", "b/damper")
                .rules("bag a/notes\nbag b/notes")
                .rules(lines("rule start; priority " + priority
                        + "; when; rd a/switch ('v', 1); do; put a/valve ('v', 1); then; " + later + "; end"))
                .sample(2_000, "a/switch", 1, "")
                .fault("when: decided start, after: 1s, do: jam, target: device a/valve, for: " + valveAwayS + "s");
    }
}
