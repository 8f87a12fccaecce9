package org.rouse.verification;

import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.verification.Story.us;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of what the devices did while a commit at 1 s waited 10 s for its proof. */
class WaitsForProofsTest {
    private final PlantStory plant = new PlantStory("");
    private final Attempt origin = plant.client(
            1_000, NORMAL, "put a/fan ('v', 80); then when rd a/s ('v', > 0) within 10s; put a/damper ('v', 100)");

    @ParameterizedTest
    @CsvSource({"1010, true", "4900, false"})
    void theFirstVotesLockEndsAtOnce(int unlockedMs, boolean isLegal) {
        plant.story.line(DeviceLine.unlock(us(unlockedMs), "a/damper", 1));
        shows(4_900, 1);
        plant.carriesOut(5_000, origin, 1, "a/s", "a/damper");

        plant.judge(isLegal, Check.PROOFS, "stayed locked");
    }

    @ParameterizedTest
    @CsvSource({
        "7900, 8003, 8003, true",
        "8001, 8003, 8003, false",
        "7900, 8003, 9000, false",
        "7900, 10100, 10100, false"
    })
    void aLeftOutDeviceTakesItsNumberLateOnlyOnItsWayToAnotherTransaction(
            int otherBegunMs, int unlockedMs, int otherLockedMs, boolean isLegal) {
        plant.story.line(DeviceLine.unlock(us(1_010), "a/damper", 1));
        Attempt leaver = plant.leavesOut(
                2_000,
                "a/valve",
                "silent",
                "put b/lamp ('v', 1); then when rd a/s ('v', > 0) within 10s; put a/valve ('v', 1) if able");
        plant.number(leaver, "a/valve");
        plant.story
                .line(DeviceLine.offer(us(8_000), "a/valve", 1))
                .line(DeviceLine.unlock(us(unlockedMs), "a/valve", 1));
        plant.client(otherBegunMs, otherLockedMs + 20, NORMAL, "put a/valve ('v', 2)");
        plant.aborts(11_010, null, new Attempt.Stage(origin.txn(), 1), "unproven", "a/s");
        plant.aborts(otherLockedMs + 30, null, new Attempt.Stage(leaver.txn(), 1), "unproven", "a/s");

        plant.judge(isLegal, Check.PROOFS, "a/valve stayed locked");
    }

    @ParameterizedTest
    @CsvSource({"1, true", "0, false"})
    void noDeviceIsLockedAgainBeforeTheReadingFits(int reading, boolean isLegal) {
        plant.story.line(DeviceLine.unlock(us(1_010), "a/damper", 1));
        shows(1_500, 2);
        shows(2_000, reading);
        plant.carriesOut(5_000, origin, 1, "a/s", "a/damper");

        plant.judge(isLegal, Check.PROOFS, "before the readings");
    }

    @ParameterizedTest
    @CsvSource({"10000, true", "2000, false"})
    void aProofThatHasLongBeenTrueIsNotGivenUp(int trueFromMs, boolean isLegal) {
        plant.story.line(DeviceLine.unlock(us(1_010), "a/damper", 1));
        shows(trueFromMs, 1);
        plant.aborts(11_010, null, new Attempt.Stage(origin.txn(), 1), "unproven", "a/s");

        plant.judge(isLegal, Check.PROOFS, "had been true since");
    }

    private void shows(int atMs, int value) {
        RecordedOp read = plant.sample(atMs, value);
        plant.story.line(new RecordLine.ShownSample(us(atMs + 10), "a/s", read.id()));
    }
}
