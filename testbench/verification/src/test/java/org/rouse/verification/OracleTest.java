package org.rouse.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.rules.Priority.MANUAL;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.ClientAnswer;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Priority;
import org.rouse.verification.checks.Violation;
import org.rouse.verification.oracle.Narrowing;
import org.rouse.verification.oracle.Oracle;
import org.rouse.verification.oracle.Oracle.Law;

/** Legal and spoiled histories of outputs, most of them with a fan that is dead from 10 s to 60 s. */
class OracleTest {
    private static final String FAN = "a/fan";
    private static final String VALVE = "a/valve";
    private static final String DAMPER = "a/damper";
    private static final String PROOF = "; then when rd a/s ('v', 1) within 60s; ";

    private final PlantStory plant = new PlantStory("");
    private List<Narrowing> edits = List.of();

    @ParameterizedTest
    @CsvSource({"0, true", "5, false"})
    void aReadGoesByALeftOutHold(int held, boolean isLegal) {
        leavesOut(30_000, SAFETY, "hold a/fan ('v', " + held + ") as client:ann if able");
        RecordedOp read = new RecordedOp(RecordedOp.Verb.RD, FAN, tuple("v", 0), 99, "(\"v\", 0)", 0);
        plant.client(60_000, 60_100, NORMAL, "put a/damper ('v', 1)", read);

        judge(isLegal, Law.COUNTS_FROM_COMMIT, "a read of a/fan v passed");
    }

    @ParameterizedTest
    @CsvSource({"'', false", "' under holds', true"})
    void aLeftOutHoldStopsATransaction(String ending, boolean isLegal) {
        leavesOut(30_000, SAFETY, "hold a/fan ('v', 5) as client:ann if able");
        plant.client(60_100, NORMAL, "put a/fan ('v', 8)" + ending + "; put a/damper ('v', 1)");

        judge(isLegal, Law.COUNTS_FROM_COMMIT, "a committed hold kept it");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeftOutSafetyPutLatches(boolean isNamed) {
        Attempt stop = leavesOut(30_000, SAFETY, "put a/fan ('v', 5) if able");
        plant.story.request(
                60_000, "reset", NORMAL, (isNamed ? "resets " + stop.txn() + "\n" : "") + "put a/fan (\"v\", 8)");
        plant.story
                .txn(60_100)
                .key("reset")
                .put(FAN, plant.story.fresh(tuple("v", 8)))
                .commit();

        judge(isNamed, Law.COUNTS_FROM_COMMIT, "past its latch");
    }

    @ParameterizedTest
    @CsvSource({"MANUAL, false", "SAFETY, true"})
    void onlyAnOlderHoldOfTheSamePriorityMayShowOnTheWay(Priority older, boolean isLegal) {
        Attempt first = leavesOut(20_000, older, "hold a/fan ('v', 8) as client:ann if able");
        Attempt second = leavesOut(30_000, SAFETY, "hold a/fan ('v', 5) as client:bob if able");
        moves(delivers(60_100, first), 8);
        moves(delivers(60_200, second), 5);

        judge(isLegal, Law.MOVES_ONCE, "moved to (\"v\", 8)");
    }

    @ParameterizedTest
    @CsvSource({"5, true", "8, false"})
    void aSnapshotHasTheCommittedValue(int given, boolean isLegal) {
        plant.client(5_000, NORMAL, "put a/fan ('v', 8)");
        plant.client(6_000, NORMAL, "put a/fan ('v', 7)");
        leavesOut(30_000, NORMAL, "put a/fan ('v', 5) if able");
        snapshot(given);

        judge(isLegal, Law.MOVES_ONCE, "by a snapshot");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOutputReachesItsCommittedValue(boolean isDelivered) {
        Attempt put = leavesOut(30_000, NORMAL, "put a/fan ('v', 5) if able");
        if (isDelivered) {
            delivers(60_100, put);
        }

        judge(isDelivered, Law.MOVES_ONCE, "stayed at");
    }

    @ParameterizedTest
    @CsvSource({"3, true", "0, false"})
    void anEditClampsALeftOutCommand(int given, boolean isLegal) {
        plant.client(5_000, NORMAL, "put a/fan ('v', 1)");
        leavesOut(30_000, SAFETY, "put a/fan ('v', 5) if able");
        edits = List.of(new Narrowing(us(40_000), FAN, "v", 3));
        snapshot(given);

        judge(isLegal, Law.MOVES_ONCE, "committed value was (\"v\", 3)");
    }

    @ParameterizedTest
    @CsvSource({"60000, 60050, true", "60000, 60500, false", "70000, 70500, true"})
    void aReturningFanWaitsForAValveThatIsBack(int backMs, int valveMs, boolean isLegal) {
        Attempt start = inStages(30_000, NORMAL, VALVE, FAN, 1);
        plant.story.fault(10_000, backMs, "kill", FaultLine.Target.DEVICE, VALVE);
        plant.carriesOut(valveMs, start, RecordedOp.OWED, VALVE);
        deliversLast(60_200, start, FAN);

        judge(isLegal, Law.RETURNS_IN_ORDER, "before a/valve");
    }

    @ParameterizedTest
    @CsvSource({"NORMAL, true", "SAFETY, false"})
    void inACircleTheLowerOrOlderCommitGivesWay(Priority older, boolean isLegal) {
        plant.story.fault(10_000, 60_000, "kill", FaultLine.Target.DEVICE, VALVE);
        Attempt first = inStages(20_000, older, VALVE, FAN, 1);
        inStages(30_000, NORMAL, FAN, VALVE, 1);
        deliversLast(60_200, first, FAN);

        judge(isLegal, Law.RETURNS_IN_ORDER, "before a/valve");
    }

    @ParameterizedTest
    @CsvSource({"5000, true", "50000, false"})
    void anOrderToLeaveOutCountsOnlyWhileItStands(int leftOutMs, boolean isLegal) {
        Attempt start = plant.client(2_000, NORMAL, "put a/valve ('v', 1); then; put a/fan ('v', 1)");
        plant.story.line(new RecordLine.Health(us(1_000), FAN, "out-of-service", true));
        plant.story.line(new RecordLine.Health(us(20_000), FAN, "silent", false));
        plant.leavesOut(leftOutMs, start, 1, "silent", op -> true);

        judge(isLegal, Law.JUDGED_IN_ITS_TURN, "no longer stood");
    }

    @ParameterizedTest
    @CsvSource({"SAFETY, false", "MANUAL, true"})
    void aSafetyPutEndsAWaitingHold(Priority priority, boolean isLegal) {
        Attempt start = plant.client(2_000, NORMAL, "put a/valve ('v', 1); then; hold a/fan ('v', 1) as client:ann");
        plant.client(3_000, priority, "put a/fan ('v', 0)");
        plant.carriesOut(4_000, start, 1, FAN);

        judge(isLegal, Law.JUDGED_IN_ITS_TURN, "outlived a safety put");
    }

    @ParameterizedTest
    @CsvSource({"8, true", "0, false"})
    void anEqualPutBeneathAHoldFreesNoStage(int held, boolean isLegal) {
        Attempt start =
                plant.client(2_000, NORMAL, "put a/valve ('v', 1); then; put a/fan ('v', 8); put a/damper ('v', 1)");
        plant.client(3_000, MANUAL, "hold a/fan ('v', " + held + ") as client:ann");
        plant.client(4_000, NORMAL, "put a/fan ('v', 8)");
        plant.carriesOut(5_000, start, 1, DAMPER);

        judge(isLegal, Law.JUDGED_IN_ITS_TURN, "an equal put");
    }

    @ParameterizedTest
    @CsvSource({"8, true", "0, false"})
    void aHoldOvertakesAProof(int held, boolean isLegal) {
        Attempt start = plant.client(2_000, NORMAL, "put a/fan ('v', 8)" + PROOF + "put a/damper ('v', 1)");
        plant.client(3_000, MANUAL, "hold a/fan ('v', " + held + ") as client:ann");
        plant.carriesOut(5_000, start, 1, DAMPER);

        judge(isLegal, Law.JUDGED_IN_ITS_TURN, "had its proof after");
    }

    @ParameterizedTest
    @CsvSource({"SAFETY, true", "MANUAL, false"})
    void onlySafetyWorkStopsASafetyRequest(Priority holder, boolean isLegal) {
        plant.client(2_000, holder, "hold a/fan ('v', 1) as client:ann");
        plant.story
                .request(3_000, "stop", SAFETY, "put a/fan (\"v\", 0); put a/damper (\"v\", 0)")
                .line(new ClientAnswer("stop", us(3_000), us(8_000), Outcome.ABORTED, "nok", null));

        judge(isLegal, Law.ROOM_FOR_SAFETY, "only lesser work");
    }

    private Attempt leavesOut(int atMs, Priority priority, String lines) {
        plant.story.fault(10_000, 60_000, "kill", FaultLine.Target.DEVICE, FAN);
        return plant.leavesOut(atMs, priority, FAN, "silent", lines);
    }

    /** Both stages are left out. */
    private Attempt inStages(int atMs, Priority priority, String first, String second, int value) {
        plant.story.fault(10_000, 60_000, "kill", FaultLine.Target.DEVICE, FAN);
        String put = "put %s ('v', " + value + ") if able";
        Attempt start = plant.leavesOut(
                atMs, priority, first, "silent", put.formatted(first) + "; then; " + put.formatted(second));
        plant.leavesOut(atMs + 10, start, 1, "silent", op -> true);
        return start;
    }

    private Attempt delivers(int atMs, Attempt origin) {
        return plant.carriesOut(atMs, origin, RecordedOp.OWED, FAN);
    }

    private void deliversLast(int atMs, Attempt origin, String device) {
        plant.delivers(atMs, origin, 1, device);
    }

    /** The story moves an output only for a put. */
    private void moves(Attempt delivery, int value) {
        RecordedOp hold = delivery.ops().get(0);
        plant.story.line(
                DeviceLine.act(delivery.decidedUs() + us(11), FAN, hold.number(), tuple("v", value), hold.id()));
    }

    private void snapshot(int value) {
        plant.story
                .line(DeviceLine.wipe(us(10_000), FAN))
                .line(DeviceLine.restore(us(61_000), FAN, 100, List.of()))
                .line(DeviceLine.act(us(61_000), FAN, 0, tuple("v", value), 99));
    }

    private void judge(boolean isLegal, Law law, String words) {
        judge(Oracle.judge(plant.story.history(), edits), isLegal, law, words);
    }

    static void judge(List<Violation> found, boolean isLegal, Law law, String words) {
        List<String> messages = found.stream()
                .filter(violation -> violation.check().equals(law.toString()))
                .map(Violation::message)
                .toList();
        if (isLegal) {
            assertThat(messages).isEmpty();
        } else {
            assertThat(messages).anyMatch(message -> message.contains(words));
        }
    }
}
