package org.rouse.verification;

import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories in which a safety command shuts a valve at 10 s, and something lesser commands it at 20 s. */
class SafetyChecksTest {
    private static final String SHUT = "put a/valve ('v', 0)";
    private static final String UNDONE = "had a safety put undone";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "5000  | NORMAL | put a/valve ('v', 1)  | false",
                "9900  | MANUAL | hold a/valve ('v', 1) | false",
                "11000 | NORMAL | put a/valve ('v', 1)  | false",
                "5000  | NORMAL | put a/valve ('v', 0)  | true",
                "5000  | SAFETY | put a/valve ('v', 1)  | true"
            })
    void aLesserRequestThatDoesNotNameASafetyPutDoesNotUndoIt(
            int sentMs, Priority priority, String lines, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        plant.client(10_000, SAFETY, SHUT);
        plant.client(sentMs, 20_000, priority, lines);

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @Test
    void aWaitingStageDoesNotUndoASafetyPut() {
        PlantStory plant = new PlantStory("");
        Attempt origin = plant.client(5_000, NORMAL, "put a/fan ('v', 1); then; hold a/valve ('v', 1)");
        plant.client(10_000, SAFETY, SHUT);
        plant.carriesOut(20_000, origin, 1, "a/valve");

        plant.judge(false, Check.SAFETY_STANDS, UNDONE);
    }
}
