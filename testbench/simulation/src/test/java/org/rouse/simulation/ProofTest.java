package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.tuples.Value;

/** A stage that waits for a sensor, and its way out. */
class ProofTest {
    private static final String POINTS = """
            b1/fan,speed,actuator,number,,0,
            b1/damper,open,actuator,number,,0,
            b1/vent,open,actuator,number,,0,
            b1/lamp,on,actuator,number,,0,
            b1/airflow,flow,sensor,number,,0,
            b2/valve,open,actuator,number,,0,
            """;
    private static final String PURGE = """
            put b1/fan ("speed", 80)
            then when rd b1/airflow ("flow", > 5) within 30s
            put b1/damper ("open", 100)
            put b1/vent ("open", 100)
            put b1/notes ("purging")
            else
            put b1/lamp ("on", 1)
            put b1/notes ("failed")
            """;
    private static final String AND_STOP = "then; put b1/fan (\"speed\", 30)";

    private EditedCampus site = new EditedCampus(POINTS, "");

    @Test
    void theStageRunsWhenItsProofComesAndNobodyIsLockedUntilThen() {
        begin(PURGE + AND_STOP);
        long locks = site.lines(DeviceLine.Event.LOCK).count();
        site.pass(20);
        assertThat(site.lines(DeviceLine.Event.LOCK)).hasSize((int) locks);
        assertThat(site.lines(DeviceLine.Event.UNLOCK)).hasSize((int) locks);
        assertThat(site.alarms("b1", "waiting")).isEmpty();
        assertThat(site.parts("k")).contains("b1/airflow PENDING", "b1/damper PENDING");
        assertThat(why()).contains("more for b1/airflow to show (\"flow\", > 5)");

        flow(9);
        site.pass(60);

        assertProven();
        assertThat(site.moves("b1/fan")).containsExactly("(\"speed\", 80)");
        assertThat(site.parts("k"))
                .containsExactly(
                        "b1/fan APPLIED",
                        "b1/airflow APPLIED",
                        "b1/damper APPLIED",
                        "b1/vent APPLIED",
                        "b1/notes APPLIED",
                        "b1/lamp SKIPPED");
        assertThat(why()).contains("Its proof came.");
    }

    @Test
    void theWayOutRunsWhenTheTimeIsUpAndALateProofChangesNothing() {
        begin(PURGE + AND_STOP);
        site.pass(27);
        assertThat(site.moves("b1/lamp")).isEmpty();
        site.pass(5);
        assertFailed("it did not show (\"flow\", > 5) within 30s");

        flow(9);
        site.pass(60);

        assertFailed("it did not show");
        assertThat(site.moves("b1/fan")).containsExactly("(\"speed\", 80)", "(\"speed\", 30)");
        assertThat(site.parts("k")).contains("b1/airflow UNPROVEN", "b1/damper SKIPPED", "b1/lamp APPLIED");
        assertThat(why()).contains("failed, so the lines after that were given up for its else");
    }

    @ParameterizedTest
    @CsvSource({"SAFETY, false", "SAFETY, true", "NORMAL, false", "NORMAL, true"})
    void aProofDoesNotWaitAmongTheReportsOfAnOverloadedLeader(Urgency urgency, boolean comesFirst) {
        site.campus.withholdReports(true);
        if (comesFirst) {
            flow(9);
            site.pass(2);
        }
        begin(urgency, PURGE.replace("30s", "10s"));
        flow(9);
        site.pass(30);

        assertProven();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "FAULT", "OVERRIDE"})
    void theLastReadingOfAFailedSensorProvesNothing(Action fault) {
        flow(9);
        site.device("b1/airflow", fault, true);
        site.pass(2);
        begin(PURGE);
        site.pass(45);

        assertFailed("30s");
    }

    @Test
    void aDeadDeviceOfTheStageLeadsToTheWayOutAndNeverToHalfOfTheStage() {
        begin(PURGE);
        site.device("b1/vent", Action.KILL, true);
        flow(9);
        site.pass(40);
        site.device("b1/vent", Action.KILL, false);
        site.pass(60);

        assertFailed("the stage could not commit");
    }

    @Test
    void theWayOutDoesNotWaitForAStageAboveThatIsNeverApplied() {
        flow(9);
        site.commitBehindTheBackOf("b1/fan", Action.KILL, "b1/vent", "k", PURGE);
        site.pass(40);

        assertFailed("the lines above the proof");
        assertThat(site.parts("k")).contains("b1/fan OVERDUE");
    }

    @Test
    void aStageAboveThatIsStillOwedIsGivenUpWithTheRest() {
        site.commitBehindTheBackOf("b1/fan", Action.KILL, "b1/vent", "k", "put b1/notes (0); then; " + PURGE);
        site.pass(60);
        site.device("b1/fan", Action.KILL, false);
        site.pass(60);

        assertThat(site.tuples("b1/notes")).containsExactly("(0)", "(\"failed\")");
        assertThat(site.tuples("b1/fan")).containsExactly("(\"speed\", 0)");
        assertThat(site.parts("k")).contains("b1/fan SUPERSEDED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put b1/damper (\"open\", 0)",
                "put b1/fan (\"speed\", 10)",
                "put b1/lamp (\"on\", 1); then; put b1/vent (\"open\", 0)"
            })
    void anotherCommandToOneOfItsOutputsEndsTheWaitAtOnce(String lines) {
        begin(PURGE);
        site.commit(lines);
        assertFailed("was given another command");

        flow(9);
        site.pass(60);

        assertFailed("was given another command");
        assertThat(site.alarms("b1", "dropped")).isEmpty();
    }

    @Test
    void aCommandFromAnotherBuildingEndsTheWaitBeforeItsCommitIsHeardOf() {
        begin(PURGE);
        site.device("b2/valve", Action.JAM, true);
        var stop = site.send("b2", "stop", NORMAL, "put b2/valve (\"open\", 1); put b1/fan (\"speed\", 0)");
        site.passMs(400);
        site.campus.network().meddle((from, mailbox) -> List.of(mailbox.equals("shard/b1") ? 3_000_000L : 0L));
        site.device("b2/valve", Action.JAM, false);
        assertThat(site.await(stop).getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        flow(9);
        site.pass(40);

        assertFailed("was given another command");
    }

    @Test
    void theSameValueAndABaseValueBeneathItsHoldLeaveTheWaitAlone() {
        begin(PURGE.replace("put b1/damper", "hold b1/damper"));
        site.commit("put b1/fan (\"speed\", 80)");
        site.commit("put b1/damper (\"open\", 0)");
        flow(9);

        assertProven();
    }

    @Test
    void aSafetyPutEndsTheWaitAndItsLatchOutlastsTheWayOut() {
        begin(PURGE.replace("put b1/damper", "hold b1/damper") + "then; hold b1/fan (\"speed\", 30)");
        site.submit("b1", SAFETY, "put b1/fan (\"speed\", 0)");
        flow(9);
        site.pass(60);

        assertFailed("b1/fan was given another command");
        assertThat(site.moves("b1/fan")).containsExactly("(\"speed\", 80)", "(\"speed\", 0)");
    }

    @Test
    void aLesserPutCannotEndASafetyWaitAndItsWayOutLatches() {
        begin(SAFETY, PURGE);
        assertThat(outcome("put b1/damper (\"open\", 5)")).isEqualTo(Outcome.ABORTED);
        assertThat(site.alarms("b1", "unproven")).isEmpty();
        site.pass(30);

        assertFailed("it did not show");
        assertThat(outcome("put b1/lamp (\"on\", 0)")).isEqualTo(Outcome.ABORTED);
        assertThat(outcome("put b1/damper (\"open\", 5)")).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aTransactionDoesNotStartIfItCouldNotBackOut() {
        site.commit("hold b1/lamp (\"on\", 0)");

        assertThat(outcome(PURGE)).isEqualTo(Outcome.ABORTED);
        assertThat(site.moves("b1/fan")).isEmpty();
    }

    @Test
    void aWayOutWaitsForANewHoldLikeAnyStage() {
        begin(PURGE);
        site.commit("hold b1/lamp (\"on\", 0)");
        site.pass(50);
        assertThat(site.tuples("b1/notes")).isEmpty();
        assertThat(site.alarms("b1", "waiting")).isNotEmpty();

        flow(9);
        site.commit("release b1/lamp (\"on\")");
        site.pass(30);

        assertFailed("it did not show");
    }

    @Test
    void anInterlockJudgesTheStageAndTheWayOutApart() {
        site = new EditedCampus(POINTS, "never shut-in\nb1/damper (\"open\", > 50)\nb1/fan (\"speed\", < 50)\nend");
        assertThat(outcome(PURGE + "put b1/fan (\"speed\", 30); put b1/damper (\"open\", 60)"))
                .isEqualTo(Outcome.ABORTED);

        begin(PURGE + "put b1/fan (\"speed\", 30)");

        assertThat(outcome("put b1/fan (\"speed\", 30)")).isEqualTo(Outcome.COMMITTED);
        assertFailed("another command");
    }

    @Test
    void aWayOutThatANewerCommandHasCounteredWaitsForAPerson() {
        begin(PURGE + "put b1/fan (\"speed\", 30)");
        site.commit("put b1/fan (\"speed\", 0)");
        site.pass(20);

        assertThat(site.alarms("b1", "dropped")).hasSize(1);
        assertThat(site.moves("b1/fan")).endsWith("(\"speed\", 0)");
        assertThat(site.moves("b1/lamp")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"9, 0, 'b1/notes APPLIED', 1", "9, 20, 'b1/lamp SKIPPED', 0"})
    void eachProofHasItsOwnTimeAndOneWayOutServesAll(int first, int second, String part, int failures) {
        begin("""
                put b1/fan ("speed", 80)
                then when rd b1/airflow ("flow", > 5) within 30s
                put b1/damper ("open", 100)
                then when rd b1/airflow ("flow", > 15) within 30s
                else
                put b1/lamp ("on", 1)
                put b1/notes ("failed")
                """);
        site.pass(20);
        flow(first);
        site.pass(15);
        assertThat(site.moves("b1/damper")).hasSize(1);
        flow(second);
        site.pass(30);

        assertThat(site.parts("k")).contains(part, "b1/damper APPLIED");
        assertThat(site.alarms("b1", "unproven")).hasSize(failures);
        assertThat(site.moves("b1/lamp")).hasSize(failures);
    }

    @Test
    void timedHoldsAfterAProofCountFromIt() {
        begin("may end apart\n"
                + PURGE.replace("put b1/damper", "hold b1/damper")
                        .replace("put b1/vent", "hold b1/vent")
                        .replace("100)", "100) for 10s"));
        site.pass(20);
        flow(9);

        assertThat(site.holds()).hasSize(2);
        assertThat(site.alarms("b1", "dropped")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theWaitOutlastsItsLeaderAndNewNamesForAllItsDevices(boolean proves) {
        begin(PURGE.replace("30s", "90s"));
        String leader = requireNonNull(site.campus.leaderOf("b1"));
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, true);
        site.pass(5);
        site.campus.fault(Target.COORDINATOR, leader, Action.KILL, false);
        site.pass(10);
        site.apply(
                POINTS.replace("airflow", "switch").replace("damper", "flap").replace("lamp", "light"),
                "",
                Map.of("b1/switch", "b1/airflow", "b1/flap", "b1/damper", "b1/light", "b1/lamp"));
        site.pass(10);
        flow(proves ? 9 : 1);
        site.pass(65);

        if (proves) {
            assertProven();
        } else {
            assertFailed("it did not show");
        }
    }

    @Test
    void aLeftOutFanKeepsItsPlaceInTheOutcomeAndTheWayOutReplacesItsCommand() {
        site.device("b1/fan", Action.FAULT, true);
        site.pass(2);
        begin(PURGE.replace("80)", "80) if able") + AND_STOP + " if able");
        assertThat(site.lookUp("k").getDecision().getOps(0).getBag()).isEqualTo("b1/fan");
        site.pass(40);
        site.device("b1/fan", Action.FAULT, false);
        site.pass(20);

        assertFailed("it did not show");
        assertThat(site.moves("b1/fan")).containsExactly("(\"speed\", 30)");
    }

    @Test
    void aSensorThatLeavesTheSiteProvesNothing() {
        begin(PURGE);
        site.apply(POINTS.replace("b1/airflow,flow,sensor,number,,0,\n", ""), "", Map.of());
        site.pass(40);

        assertFailed("it did not show");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreBringsTheWaitBackAndOneCourseRuns(boolean proves, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit(
                "put b1/fan (\"speed\", 80); then when rd b1/co2 (\"ppm\", < 300) within 5m; put b1/lamp (\"on\", 1);"
                        + " put b1/notes (\"proven\"); else; put b1/door (\"mode\", 2); put b1/notes (\"failed\")");
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.resume();
        assertThat(shop.tuples("b1/notes")).isEmpty();

        shop.sample("b1/co2", "ppm", proves ? 200 : 500);
        shop.pass(300);

        assertThat(shop.tuples("b1/notes")).containsExactly(proves ? "(\"proven\")" : "(\"failed\")");
        assertThat(shop.moves()).contains(proves ? "b1/lamp 1" : "b1/door 2");
        assertThat(shop.moves()).doesNotContain(proves ? "b1/door 2" : "b1/lamp 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b1/airflow ("flow", > 5) | b1/damper ("open", 100) | only a device's sensor can prove
            b1/airflow ("flow", > 5) | b1/notes ("open", 100)  | only a device's sensor can prove
            b1/airflow ("flow", > 5) | b1/airflow ("flow")     | only a device's sensor can prove
            b1/lamp ("on", 1)        | b2/valve ("open", 1)    | b2/valve is in another building than b1
            """)
    void aClientIsToldOfAProofThatCannotWork(String text, String replacement, String why) {
        Decision refusal =
                site.submit("b1", NORMAL, PURGE.replace(text, replacement)).getDecision();

        assertThat(refusal.getOutcome()).isEqualTo(Outcome.REFUSED);
        assertThat(refusal.getDetail()).contains(why);
    }

    private void begin(String lines) {
        begin(NORMAL, lines);
    }

    private void begin(Urgency urgency, String lines) {
        Decision decision =
                site.await(site.send("b1", "k", urgency, lines)).getAnswer().getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        site.pass(2);
    }

    private Outcome outcome(String lines) {
        return site.submit("b1", NORMAL, lines).getDecision().getOutcome();
    }

    private void flow(int value) {
        site.sample("b1/airflow", "flow", Value.of(value));
    }

    private String why() {
        String txn = Protos.text(site.lookUp("k").getDecision().getTxn());
        return String.join(
                " ",
                site.ask("b1", ShardRequest.newBuilder().setExplain(txn))
                        .getExplanation()
                        .getFactsList());
    }

    private void assertProven() {
        assertThat(site.tuples("b1/notes")).containsExactly("(\"purging\")");
        assertThat(site.moves("b1/damper")).containsOnlyOnce("(\"open\", 100)").endsWith("(\"open\", 100)");
        assertThat(site.moves("b1/lamp")).isEmpty();
        assertThat(site.alarms("b1", "unproven")).isEmpty();
    }

    private void assertFailed(String why) {
        assertThat(site.tuples("b1/notes")).containsExactly("(\"failed\")");
        assertThat(List.of(site.moves("b1/damper"), site.moves("b1/vent")))
                .allSatisfy(moves -> assertThat(moves).doesNotContain("(\"open\", 100)"));
        assertThat(site.moves("b1/lamp")).endsWith("(\"on\", 1)");
        assertThat(site.alarms("b1", "unproven"))
                .singleElement()
                .extracting(Alarm::getText)
                .asString()
                .contains(why);
    }
}
