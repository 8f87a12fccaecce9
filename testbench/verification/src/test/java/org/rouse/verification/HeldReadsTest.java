package org.rouse.verification;

import static org.rouse.rules.Priority.MANUAL;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.RecordedOp;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a rule that reads a fan whose base value is 0, while a person holds it. */
class HeldReadsTest {
    private static final RecordedOp STOPPED =
            new RecordedOp(RecordedOp.Verb.RD, "a/fan", Story.tuple("v", 0), 0, null, 0);

    @ParameterizedTest
    @CsvSource({"80, '', '', false", "0, '', '', true", "80, for 1s, '', true", "80, '', under holds, true"})
    void aLineIsNotMetPastAHoldThatDoesNotFit(int held, String time, String waiver, boolean isLegal) {
        PlantStory plant = held(waiver, held + ") " + time);
        plant.fires(5_000, "shut", STOPPED);

        plant.judge(isLegal, Check.HELD_READS, "was held at");
    }

    @ParameterizedTest
    @CsvSource({"80, '', true", "0, '', false", "80, under holds, false"})
    void onlySuchAHoldEndsAMatch(int held, String waiver, boolean isLegal) {
        PlantStory plant = held(waiver, held + ") for 1s");
        plant.fires(1_000, "shut", STOPPED);
        plant.fires(5_000, "shut", STOPPED);

        plant.judge(isLegal, Check.ONCE_A_MATCH, "twice");
    }

    @ParameterizedTest
    @CsvSource({"80, '', '', true", "80, for 20s, '', false", "0, '', '', false", "80, '', under holds, false"})
    void onlySuchAHoldKeepsARuleFromBeingTried(int held, String time, String waiver, boolean isLegal) {
        held(waiver, held + ") " + time).judge(isLegal, Check.NO_MATCH_FORGOTTEN, "was not tried");
    }

    private static PlantStory held(String waiver, String rest) {
        PlantStory plant =
                new PlantStory("rule shut; when; rd a/fan ('v', 0) " + waiver + "; do; put a/damper ('v', 1); end\n");
        plant.client(2_000, MANUAL, "hold a/fan ('v', " + rest);
        return plant;
    }
}
