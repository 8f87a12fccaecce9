package org.rouse.verification;

import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories in which a safety command shuts a valve at 10 s, and something lesser commands it at 20 s. */
class SafetyChecksTest {
    private static final String SHUT = "put a/valve ('v', 0)";
    private static final String UNDONE = "had its safety command undone";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "5000  | NORMAL | put a/valve ('v', 1)  | false",
                "9900  | MANUAL | hold a/valve ('v', 1) | false",
                "11000 | NORMAL | put a/valve ('v', 1)  | true",
                "5000  | NORMAL | put a/valve ('v', 0)  | true",
                "5000  | SAFETY | put a/valve ('v', 1)  | true"
            })
    void aLesserRequestFromBeforeASafetyPutDoesNotUndoIt(int sentMs, Priority priority, String lines, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        plant.client(10_000, SAFETY, SHUT);
        plant.client(sentMs, 20_000, priority, lines);

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @Test
    void aStageIsAsOldAsItsCommit() {
        PlantStory plant = new PlantStory("");
        Attempt origin = plant.client(5_000, NORMAL, "put a/fan ('v', 1); then; hold a/valve ('v', 1)");
        plant.client(10_000, SAFETY, SHUT);
        plant.carriesOut(20_000, origin, 1, "a/valve");

        plant.judge(false, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "0, true"})
    void aMatchBeginsWithTheFirstOfItsUnbrokenReadings(long between, boolean isLegal) {
        PlantStory plant = new PlantStory("rule cook; when; rd a/s ('v', > 0); do; put a/valve ('v', 1); end");
        plant.sample(5_000, 1);
        plant.client(10_000, SAFETY, SHUT);
        plant.sample(12_000, between);
        plant.fires(20_000, "cook", plant.sample(15_000, 3));

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({"12000, false", "7000, false", "2000, true"})
    void aBorrowedTokenMakesANewerMatchOnlyIfItWasAwayWhenTheReadingCame(int borrowedMs, boolean isLegal) {
        PlantStory plant = new PlantStory(
                "rule cook; when; rd a/s ('v', > 0); get a/tokens ('token'); do; put a/valve ('v', 1); end");
        RecordedOp reading = plant.sample(5_000, 1);
        plant.client(10_000, SAFETY, SHUT);
        plant.client(borrowedMs - 5, borrowedMs, NORMAL, "get a/tokens ('token')", token(-1));
        Attempt returned = plant.client(15_000, NORMAL, "put a/tokens ('token')");
        plant.fires(20_000, "cook", reading, token(returned.ops().get(0).id()));

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "80, true"})
    void whatAHoldHadKeptWaitingDoesNotGoAheadAfterASafetyHold(int heldAt, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        plant.client(1_000, MANUAL, "hold a/fan ('v', " + heldAt + ") for 18s");
        plant.client(10_000, SAFETY, "hold a/valve ('v', 0) for 5s");
        plant.client(5_000, 20_000, NORMAL, "put a/fan ('v', 80); put a/valve ('v', 1)");

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({"8000, true", "11000, false"})
    void aMatchThatIsPublishedAfterItsRuleWasSupersededIsOwedAFiringIfItBeganAfterTheSafetyPut(
            int beganMs, boolean isLegal) {
        PlantStory plant = new PlantStory("rule cook; when; rd a/s ('v', > 0); do; put a/valve ('v', 1); end");
        plant.sample(5_000, 1);
        plant.client(10_000, SAFETY, SHUT);
        plant.aborts(12_000, "cook", null, "superseded", "a/valve");
        Story story = plant.story;
        story.letOut(12_020, "a/s", story.sample(7_000, "a/s", Story.tuple("v", 0)), Story.tuple("v", 0));
        story.letOut(12_020, "a/s", story.sample(beganMs, "a/s", Story.tuple("v", 1)), Story.tuple("v", 1));

        plant.judge(isLegal, Check.NO_MATCH_FORGOTTEN, "was not tried");
    }

    @ParameterizedTest
    @CsvSource({"4000, false", "6000, false", "12000, true", "21000, false"})
    void aSampleThatIsNoValueRenewsAMatchOnlyWhereItBrokeIt(int brokenMs, boolean isLegal) {
        PlantStory plant = new PlantStory("rule cook; when; rd a/s ('v', > 0); do; put a/valve ('v', 1); end");
        plant.story.sample(brokenMs, "a/s", Tuple.point("v", Value.of("NaN")));
        plant.sample(5_000, 1);
        plant.sample(7_000, 2);
        plant.client(10_000, SAFETY, SHUT);
        plant.fires(20_000, "cook", plant.sample(15_000, 3));

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({"true, 12000, true", "true, 7000, false", "false, 12000, false"})
    void anAlternativesOldValueIsDueOnlyFromWhenTheOneThatTheRuleHadUsedLeft(
            boolean wasUsed, int leftMs, boolean isLegal) {
        PlantStory plant = new PlantStory(
                "rule cook; when; rd a/s ('v', ?x > 0); or a/t ('v', ?x > 0); do; put a/valve ('v', ?x); end");
        RecordedOp other = plant.sample(2_000, "a/t", 2);
        if (wasUsed) {
            plant.fires(3_000, "cook", other);
        }
        RecordedOp reading = plant.sample(5_000, 1);
        plant.client(10_000, SAFETY, SHUT);
        plant.sample(leftMs, "a/t", 0);
        plant.sample(14_000, "a/t", 3);
        plant.sample(15_000, "a/t", 0);
        plant.fires(20_000, "cook", reading);

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    private static RecordedOp token(long id) {
        return new RecordedOp(RecordedOp.Verb.GET, Story.TOKENS, Tuple.of(Value.of("token")), id, null, 0);
    }
}
