package org.rouse.verification;

import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.rules.Priority;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a commit at 1 s whose later stages wait for half a minute or more. */
class StageChecksTest {
    private static final String STAGES = "put a/valve ('v', 1); then; put a/fan ('v', 80); put a/damper ('v', 100);"
            + " put b/lamp ('v', 1); put b/notes ('running'); then; put a/tokens ('done')";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "NORMAL | hold a/fan ('v', 0)        | a/damper | false",
                "NORMAL | hold a/fan ('v', 0)        | b/lamp   | false",
                "NORMAL | hold a/fan ('v', 0)        | b/notes  | false",
                "NORMAL | put a/valve ('v', 0)       | b/notes  | false",
                "NORMAL | put a/valve ('v', 2)       | b/notes  | true",
                "NORMAL | hold a/fan ('v', 0) for 5s | b/notes  | true",
                "NORMAL | hold a/fan ('v', 80)       | b/notes  | true",
                "SAFETY | hold a/fan ('v', 0)        | b/notes  | true"
            })
    void aStageGoesAheadWithoutAFanOnlyIfNoHoldOrInterlockStopsThat(
            Priority priority, String other, String ahead, boolean isLegal) {
        PlantStory plant = new PlantStory("never dry; a/fan ('v', > 0); a/valve ('v', 0); end");
        Attempt origin = plant.client(1_000, priority, STAGES);
        plant.client(2_000, MANUAL, other);
        plant.carriesOut(30_000, origin, 1, ahead);

        plant.judge(isLegal, Check.WHOLE_STAGES, "stopped its command to a/fan");
    }

    @ParameterizedTest
    @CsvSource({"for 55s, true", "for 5s, false"})
    void aRefusedStageWaitsOnlyForAsLongAsTheHoldStands(String time, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        Attempt origin = plant.client(1_000, NORMAL, STAGES);
        plant.client(1_001, MANUAL, "hold a/fan ('v', 0) " + time);
        plant.aborts(1_100, null, new Attempt.Stage(origin.txn(), 1), "nok", "a/fan");
        plant.carriesOut(60_000, origin, 1, "a/fan", "a/damper", "b/lamp", "b/notes");
        plant.carriesOut(61_000, origin, 2, "a/tokens");

        plant.judge(isLegal, Check.THEN_ORDER, "b/notes waited long");
    }

    @ParameterizedTest
    @CsvSource({"SAFETY, COMFORT, false", "SAFETY, MANUAL, false", "SAFETY, SAFETY, true", "MANUAL, COMFORT, true"})
    void onlySafetySupersedesASafetyStage(Priority staged, Priority later, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        plant.client(1_000, staged, STAGES);
        plant.client(28_000, later, "put a/fan ('v', 0)");

        plant.judge(isLegal, Check.WHOLE_STAGES, "superseded from below safety");
    }

    @ParameterizedTest
    @CsvSource({"80, 40000, true, true", "0, 40000, true, false", "0, 29000, true, true", "0, 29000, false, false"})
    void aStageFollowsASupersededCommandOnlyIfItsValueWasAppliedOrAPersonAgreed(
            int speed, int acknowledgedMs, boolean isItsAlarm, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        Attempt origin = plant.client(1_000, NORMAL, STAGES);
        plant.client(28_000, NORMAL, "put a/fan ('v', " + speed + ")");
        String text = "its part of " + (isItsAlarm ? origin.txn() : "a.9.9") + " was superseded";
        plant.story.line(new RecordLine.Acknowledged(Story.us(acknowledgedMs), "a", 1, "dropped", "a/fan", text, 1));
        plant.carriesOut(30_000, origin, 1, "a/damper", "b/lamp", "b/notes");
        plant.carriesOut(31_000, origin, 2, "a/tokens");

        plant.judge(isLegal, Check.WHOLE_STAGES, "as if the superseded");
    }

    @ParameterizedTest
    @CsvSource({
        "NORMAL, a/fan,  0,  a/damper, 40000, false",
        "NORMAL, a/fan,  0,  b/lamp,   40000, false",
        "NORMAL, b/lamp, 0,  a/tokens, 40000, false",
        "NORMAL, a/fan,  0,  a/damper, 29000, true",
        "NORMAL, a/fan,  80, a/damper, 40000, true",
        "NORMAL, a/fan,  0,  a/tokens, 40000, true",
        "SAFETY, a/fan,  0,  a/damper, 40000, true"
    })
    void theRestOfAStageWaitsWithACounteredCommand(
            Priority priority, String output, int value, String rest, int acknowledgedMs, boolean isLegal) {
        superseded(priority, output, value, rest, 28_000, acknowledgedMs, 30_000)
                .judge(isLegal, Check.THEN_ORDER, "got its part without the superseded one");
    }

    @ParameterizedTest
    @CsvSource({
        "NORMAL, 0,  a/damper, 2000,  59000, true",
        "NORMAL, 0,  a/damper, 2000,  5000,  false",
        "NORMAL, 0,  a/damper, 55000, 59000, false",
        "NORMAL, 80, a/damper, 2000,  59000, false",
        "NORMAL, 0,  a/tokens, 2000,  59000, false",
        "SAFETY, 0,  a/damper, 2000,  59000, false"
    })
    void aSupersededCommandExcusesNoOtherWait(
            Priority priority, int value, String rest, int supersededMs, int acknowledgedMs, boolean isLegal) {
        superseded(priority, "a/fan", value, rest, supersededMs, acknowledgedMs, 60_000)
                .judge(isLegal, Check.THEN_ORDER, rest + " waited long");
    }

    @ParameterizedTest
    @CsvSource({
        "80, 0,  30000, false, got its part without the superseded one",
        "0,  80, 30000, true,  ''",
        "80, 0,  80000, true,  ''",
        "0,  80, 80000, false, a/damper waited long"
    })
    void aStageGoesByTheLastWordOfTheCommitThatSupersedesItsCommand(
            int first, int last, int restMs, boolean isLegal, String words) {
        PlantStory plant = new PlantStory("");
        Attempt origin =
                plant.client(27_000, NORMAL, "put a/valve ('v', 1); then; put a/fan ('v', 80); put a/damper ('v', 1)");
        plant.client(28_000, Priority.SAFETY, "put a/fan ('v', " + first + "); put a/fan ('v', " + last + ")");
        plant.aborts(28_100, null, new Attempt.Stage(origin.txn(), 1), "superseded", "a/fan");
        String text = "its part of " + origin.txn() + " was superseded";
        plant.story.line(new RecordLine.Acknowledged(Story.us(79_000), "a", 1, "dropped", "a/fan", text, 1));
        plant.carriesOut(restMs, origin, 1, "a/damper", last == 80 ? "a/fan" : "");

        plant.judge(isLegal, Check.THEN_ORDER, words);
    }

    private static PlantStory superseded(
            Priority priority, String output, int value, String rest, int atMs, int acknowledgedMs, int restMs) {
        PlantStory plant = new PlantStory("");
        Attempt origin = plant.client(
                1_000, priority, "put a/valve ('v', 1); then; put " + output + " ('v', 80); put " + rest + " ('v', 1)");
        plant.client(atMs, Priority.SAFETY, "put " + output + " ('v', " + value + ")");
        plant.aborts(atMs + 100, null, new Attempt.Stage(origin.txn(), 1), "superseded", output);
        String text = "its part of " + origin.txn() + " was superseded";
        plant.story.line(new RecordLine.Acknowledged(Story.us(acknowledgedMs), "a", 1, "dropped", output, text, 1));
        plant.carriesOut(restMs, origin, 1, rest, value == 80 ? output : "");
        return plant;
    }
}
