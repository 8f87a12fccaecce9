package org.rouse.verification;

import static org.rouse.rules.Priority.NORMAL;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Proofs;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a commit at 1 s that waits 10 s for its proof. */
class ProofsKeptTest {
    private final PlantStory plant = new PlantStory("");
    private final Attempt origin = plant.client(
            1_000,
            NORMAL,
            "put a/fan ('v', 80); then when rd a/s ('v', > 0) within 10s; put a/damper ('v', 100); else; put a/valve ('v', 1)");

    ProofsKeptTest() {
        plant.story
                .line(DeviceLine.unlock(Story.us(1_010), "a/damper", 1))
                .line(DeviceLine.unlock(Story.us(1_010), "a/valve", 1));
    }

    @ParameterizedTest
    @CsvSource({"10900, a/s, true, ''", "11100, a/s, false, after the time", "5000, a/t, false, without reading"})
    void aStageReadsItsProofInTime(int atMs, String sensor, boolean isLegal, String words) {
        plant.carriesOut(atMs, origin, 1, sensor, "a/damper");

        plant.judge(isLegal, Check.PROOFS, words);
    }

    @ParameterizedTest
    @CsvSource({"put, 80, true", "put, 0, false", "hold, 80, true", "hold, 0, false"})
    void noStageRunsAfterAnotherValueForItsFan(String verb, int speed, boolean isLegal) {
        plant.client(2_000, NORMAL, verb + " a/fan ('v', " + speed + ")");
        plant.carriesOut(5_000, origin, 1, "a/s", "a/damper");

        plant.judge(isLegal, Check.PROOFS, "overtaken");
    }

    @ParameterizedTest
    @CsvSource({"put, 80, false", "hold, 80, false", "hold, 0, true"})
    void besideATimedHoldOnlyAnotherValueEndsAWaitEarly(String verb, int speed, boolean isLegal) {
        plant.client(2_000, NORMAL, "hold a/fan ('v', 80) for 30s as client:ann");
        plant.client(3_000, NORMAL, verb + " a/fan ('v', " + speed + ")");
        fail(3_100);

        plant.judge(isLegal, Check.PROOFS, "no cause");
    }

    @ParameterizedTest
    @CsvSource({"80, true", "0, false"})
    void aHoldThatHasLapsedLeavesNoDoubtThatAWaitIsOvertaken(int speed, boolean isLegal) {
        plant.client(2_000, NORMAL, "hold a/fan ('v', 80) for 1s as client:ann");
        plant.client(9_000, NORMAL, "hold a/fan ('v', " + speed + ")");
        plant.carriesOut(10_000, origin, 1, "a/s", "a/damper");

        plant.judge(isLegal, Check.PROOFS, "overtaken");
    }

    @ParameterizedTest
    @CsvSource({"11010, true, ''", "9000, false, no cause", "13000, false, went on after it was over"})
    void aProofFailsWhenItsTimeIsUp(int atMs, boolean isLegal, String words) {
        fail(atMs);

        plant.judge(isLegal, Check.PROOFS, words);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aWayOutRunsOnlyAfterAFailure(boolean fails) {
        if (fails) {
            fail(11_010);
        } else {
            plant.carriesOut(5_000, origin, 1, "a/s", "a/damper");
        }
        plant.carriesOut(11_100, origin, Proofs.WAY_OUT, "a/valve");

        plant.judge(fails, Check.THEN_ORDER, "what was not promised");
    }

    @Test
    void aStageAndAFailureExcludeEachOther() {
        plant.carriesOut(5_000, origin, 1, "a/s", "a/damper");
        fail(11_010);

        plant.judge(false, Check.PROOFS, "no proof was awaited");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void onlyAStageThatAwaitsAProofKeepsNoPoint(boolean isLegal) {
        PlantStory other = new PlantStory("");
        String proof = "then when rd a/s ('v', > 0) within 10s; ";
        other.client(
                1_000,
                NORMAL,
                "put a/fan ('v', 80); " + (isLegal ? proof : "then; ") + "put a/valve ('v', 1); "
                        + (isLegal ? "then; " : proof) + "put a/damper ('v', 100)");
        other.client(900, 2_000, NORMAL, "put a/valve ('v', 0)");

        other.judge(isLegal, Check.THEN_ORDER, "still kept its point");
    }

    private void fail(int atMs) {
        plant.aborts(atMs, null, new Attempt.Stage(origin.txn(), 1), "unproven", "a/s");
    }
}
