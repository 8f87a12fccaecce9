package org.rouse.verification;

import static java.util.Objects.requireNonNull;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;
import static org.rouse.verification.Story.us;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a damper that is absent from 10 s on. */
class FailingPlantChecksTest {
    private static final String DAMPER = "a/damper";
    private static final String BOTH = "put a/damper ('v', 1) if able; put a/valve ('v', 1)";

    private final PlantStory plant = new PlantStory("""
            never draught; a/damper ('v', > 50); a/fan ('v', > 50); end
            rule able; when; rd a/s ('v', 1); do; put a/valve ('v', 1) if able; end
            rule strict; when; rd a/s ('v', 2); do; put a/valve ('v', 1); end
            """);

    @ParameterizedTest
    @CsvSource({
        "kill, 60000, silent, true",
        "fault, 60000, fault, true",
        "fault, 60000, silent, false",
        "kill, 60000, out-of-service, false",
        "kill, 15000, silent, false"
    })
    void aDeviceIsLeftOutOnlyForATroubleThatItHas(String fault, int untilMs, String health, boolean isLegal) {
        plant.story.fault(10_000, untilMs, fault, FaultLine.Target.DEVICE, DAMPER);
        shows(health, 60_000);
        plant.leavesOut(30_000, DAMPER, health, BOTH);

        plant.judge(isLegal, Check.TRUE_ABSENCE, "that was not so");
    }

    @ParameterizedTest
    @CsvSource({"65000, true", "90000, false"})
    void aDeviceThatIsBackSoonCountsAsPresent(int untilMs, boolean isLegal) {
        dies(untilMs);
        plant.leavesOut(30_000, DAMPER, "silent", BOTH);

        plant.judge(isLegal, Check.TRUE_ABSENCE, "long after its return");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLineThatNeedsTheDeviceIsLeftOutOnlyOnAnOperatorsWord(boolean leaveOut) {
        order(leaveOut, 60_000);
        plant.leavesOut(30_000, DAMPER, "out-of-service", "hold a/damper ('v', 2) as client:ann; " + BOTH);

        plant.judge(leaveOut, Check.TRUE_ABSENCE, "one of its lines needed it");
    }

    @ParameterizedTest
    @CsvSource({
        "true, 5000, a/damper, false, true",
        "false, 5000, a/damper, false, false",
        "true, 31000, a/damper, false, false",
        "true, 5000, a/valve, false, false",
        "true, 5000, a/damper, true, false"
    })
    void anOperatorsWordPassesATimedHoldOnlyOnceThatIsSuperseded(
            boolean leaveOut, int supersededMs, String superseded, boolean leavesOutTheHold, boolean isLegal) {
        order(leaveOut, 60_000);
        Attempt origin = plant.client(
                1_000, NORMAL, "put a/fan ('v', 1); then; hold a/damper ('v', 0) for 3s as client:ann; " + BOTH);
        plant.client(4_000, NORMAL, "hold a/damper ('v', 3) as client:ann");
        plant.aborts(supersededMs, null, new Attempt.Stage(origin.txn(), 1), "superseded", superseded);
        plant.leavesOut(
                30_000,
                origin,
                1,
                "out-of-service",
                op -> op.bag().equals(DAMPER) && (op.claim() == null || leavesOutTheHold));

        plant.judge(isLegal, Check.TRUE_ABSENCE, "one of its lines needed it");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            4000  | NORMAL | release a/damper ('v') as client:ann | true
            4000  | SAFETY | put a/damper ('v', 3)                | true
            4000  | NORMAL | put a/damper ('v', 3)                | false
            4000  | NORMAL | hold a/damper ('v', 3) as client:bob | false
            500   | NORMAL | hold a/damper ('v', 3) as client:ann | false
            61000 | NORMAL | hold a/damper ('v', 3) as client:ann | false
            """)
    void anotherLinesLossDoesNotPassForATimedHolds(int rivalMs, Priority priority, String rival, boolean isLegal) {
        order(true, 60_000);
        Attempt origin = plant.client(
                1_000, NORMAL, "put a/fan ('v', 1); then; hold a/damper ('v', 0) for 3s as client:ann; " + BOTH);
        plant.client(rivalMs, priority, rival);
        plant.aborts(5_000, null, new Attempt.Stage(origin.txn(), 1), "superseded", DAMPER);
        plant.leavesOut(30_000, origin, 1, "out-of-service", op -> op.bag().equals(DAMPER) && op.claim() == null);

        plant.judge(isLegal, Check.TRUE_ABSENCE, "one of its lines needed it");
    }

    @ParameterizedTest
    @CsvSource({
        "strict, unreachable, false, true",
        "able, unreachable, false, false",
        "able, nok, false, false",
        "able, nok, true, true"
    })
    void anAbsentDeviceStopsOnlyLinesThatNeedIt(String rule, String reason, boolean isLatched, boolean isLegal) {
        plant.client(5_000, isLatched ? SAFETY : NORMAL, "put a/valve ('v', 2)");
        plant.story.line(new RecordLine.Health(us(10_000), "a/valve", "fault", false));
        plant.aborts(30_000, rule, null, reason, "a/valve");

        plant.judge(isLegal, Check.TRUE_ABSENCE, "still stopped");
    }

    @ParameterizedTest
    @CsvSource({"9000, true", "30000, false", "61000, true"})
    void noCommitCommandsADeviceThatIsOutOfService(int atMs, boolean isLegal) {
        order(false, 60_000);
        plant.client(atMs, NORMAL, "put a/damper ('v', 1)");

        plant.judge(isLegal, Check.OUT_OF_SERVICE, "took part in a commit");
    }

    @ParameterizedTest
    @CsvSource({"60500, true", "70000, false"})
    void aDeviceReturnsWhenItsTimeIsUp(int untilMs, boolean isLegal) {
        order(false, untilMs);

        plant.judge(isLegal, Check.OUT_OF_SERVICE, "no order asked for");
    }

    @ParameterizedTest
    @CsvSource({"returned, true", "dropped, false"})
    void aHoldThatOutlastsTheOrderIsToldOf(String kind, boolean isLegal) {
        plant.client(5_000, NORMAL, "hold a/damper ('v', 2) as client:ann");
        order(false, 60_000);
        plant.story.line(new RecordLine.Bag(
                Names.alarms("a"),
                List.of(Tuple.of(Value.of(DAMPER), Value.of("it is held"), Value.of(1), Value.of(kind)))));

        plant.judge(isLegal, Check.OUT_OF_SERVICE, "no alarm said so");
    }

    @ParameterizedTest
    @CsvSource({"40, true", "80, false"})
    void anInterlockTakesALeftOutDeviceAtItsWorst(int speed, boolean isLegal) {
        dies(60_000);
        plant.leavesOut(30_000, DAMPER, "silent", "put a/damper ('v', 0) if able; put a/fan ('v', " + speed + ")");

        plant.judge(isLegal, Check.INTERLOCKS, "only an absent device kept");
    }

    @ParameterizedTest
    @CsvSource({"true, 30000, false", "true, 61000, true", "false, 30000, false", "false, 61000, true"})
    void soItDoesADeviceThatIsOutOfServiceOrOwedACommand(boolean isOrdered, int atMs, boolean isLegal) {
        if (isOrdered) {
            order(false, 60_000);
        } else {
            dies(60_000);
            plant.leavesOut(20_000, DAMPER, "silent", BOTH);
        }
        plant.client(atMs, NORMAL, "put a/fan ('v', 80)");

        plant.judge(isLegal, Check.INTERLOCKS, "only an absent device kept");
    }

    @ParameterizedTest
    @CsvSource({
        "40000, true, true, ''",
        "40000, false, false, no alarm said so",
        "70000, false, true, ''",
        "70000, true, false, owed nothing"
    })
    void theAlarmIsOpenJustWhileACommandIsOwed(int atMs, boolean isOpen, boolean isLegal, String words) {
        dies(60_000);
        plant.carriesOut(60_500, plant.leavesOut(30_000, DAMPER, "silent", BOTH), RecordedOp.OWED, DAMPER);
        plant.story.line(new RecordLine.OpenAlarms(
                us(atMs), us(atMs + 1), "a", isOpen ? List.of("left-out a/damper") : List.of()));

        plant.judge(isLegal, Check.LEFT_OUT, words);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeftOutReleaseIsDelivered(boolean isDelivered) {
        plant.client(5_000, NORMAL, "hold a/damper ('v', 2) as client:ann");
        dies(60_000);
        Attempt release = plant.leavesOut(30_000, DAMPER, "silent", "release a/damper ('v') as client:ann if able");
        plant.client(60_100, SAFETY, "put a/damper ('v', 3)");
        if (isDelivered) {
            plant.carriesOut(60_500, release, RecordedOp.OWED, DAMPER);
        }

        plant.judge(isDelivered, Check.LEFT_OUT, "was lost");
    }

    @ParameterizedTest
    @CsvSource({"told, true, ''", "untold, false, not recorded", "delivered, false, undid a newer one"})
    void aSafetyPutEndsALeftOutHoldAndThatIsOnRecord(String fate, boolean isLegal, String words) {
        dies(60_000);
        Attempt hold = plant.leavesOut(30_000, DAMPER, "silent", "hold a/damper ('v', 2) as client:ann if able");
        plant.client(60_100, SAFETY, "put a/damper ('v', 3)");
        if (fate.equals("told")) {
            plant.aborts(60_200, null, new Attempt.Stage(hold.txn(), RecordedOp.OWED), "superseded", DAMPER);
        } else if (fate.equals("delivered")) {
            plant.carriesOut(60_500, hold, RecordedOp.OWED, DAMPER);
        }

        plant.judge(isLegal, Check.LEFT_OUT, words);
    }

    @ParameterizedTest
    @CsvSource({"SAFETY, true", "NORMAL, false"})
    void onlyASafetyCommandThatIsLeftOutSupersedesASafetyStage(Priority priority, boolean isLegal) {
        plant.client(5_000, SAFETY, "put a/valve ('v', 1); then; put a/damper ('v', 1)");
        plant.leavesOut(30_000, priority, DAMPER, "silent", "put a/damper ('v', 2) if able");
        plant.client(61_000, isLegal ? NORMAL : SAFETY, "put a/damper ('v', 3)");

        plant.judge(isLegal, Check.WHOLE_STAGES, "from below safety");
    }

    @ParameterizedTest
    @CsvSource({"true, if able, true", "false, if able, false", "true, '', false"})
    void timedHoldsMayStartWithoutADeviceThatWasLeftBehind(boolean wasAbsent, String ending, boolean isLegal) {
        if (wasAbsent) {
            shows("silent", 15_000);
        }
        Attempt origin = plant.client(
                9_000,
                NORMAL,
                "may end apart; put a/damper ('v', 1) " + ending
                        + "; then; hold a/fan ('v', 1) for 3s as client:ann; hold a/valve ('v', 1) for 3s as client:ann");
        RecordedOp put = origin.ops().get(0);
        plant.story
                .without(DAMPER, DeviceLine.Event.ACT)
                .line(DeviceLine.act(us(15_000), DAMPER, put.number(), requireNonNull(put.tuple()), put.id()));
        plant.carriesOut(10_050, origin, 1, "a/fan", "a/valve");

        plant.judge(isLegal, Check.HELD_TOGETHER, "ended a timed hold early");
    }

    /** It is back at 60 s. */
    private void dies(int shownUntilMs) {
        plant.story.fault(10_000, 60_000, "kill", FaultLine.Target.DEVICE, DAMPER);
        shows("silent", shownUntilMs);
    }

    /** Its time is up at 60 s. */
    private void order(boolean leaveOut, int shownUntilMs) {
        plant.story
                .line(new RecordLine.Order(us(10_000), us(10_000), false, DAMPER, us(50_000), leaveOut))
                .line(new RecordLine.Order(us(10_000), us(10_005), true, DAMPER, us(50_000), leaveOut));
        shows("out-of-service", shownUntilMs);
    }

    private void shows(String health, int untilMs) {
        plant.story
                .line(new RecordLine.Health(us(10_002), DAMPER, health, false))
                .line(new RecordLine.Health(us(untilMs), DAMPER, "ok", false));
    }
}
