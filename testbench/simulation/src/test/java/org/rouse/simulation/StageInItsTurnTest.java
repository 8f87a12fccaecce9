package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.MANUAL;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Fault.Action;
import org.rouse.tuples.Value;

/** A waiting stage is judged by what holds when it runs. */
class StageInItsTurnTest {
    private static final String PROOF = "; then when rd b1/airflow ('v', > 5) within 5m; ";
    private static final String OPEN = "put b1/damper ('v', 100)";

    private static final String POINTS = """
            b1/fan,v,actuator,number,,0,
            b1/damper,v,actuator,number,,0,
            b1/valve,v,actuator,number,,0,
            b1/airflow,v,sensor,number,,0,
            b1/duct,v,sensor,number,,0,
            """;

    private final EditedCampus site = new EditedCampus(POINTS, "");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            put b1/fan ('v', 80)  | true
            put b1/fan ('v', 80)  | false
            hold b1/fan ('v', 80) | true
            """)
    void anEqualCommandFreesNoStageThatAHoldStops(String start, boolean isHeldFirst) {
        commit(NORMAL, "put b1/valve ('v', 1)" + PROOF + start + "; " + OPEN);
        commit(isHeldFirst ? SAFETY : NORMAL, isHeldFirst ? "hold b1/fan ('v', 0)" : start);
        commit(isHeldFirst ? NORMAL : SAFETY, isHeldFirst ? start : "hold b1/fan ('v', 0)");
        flow();
        assertThat(site.moves("b1/damper")).isEmpty();

        commit(SAFETY, "release b1/fan ('v')");
        site.pass(30);

        assertThat(site.moves("b1/damper")).containsExactly("(\"v\", 100)");
        assertThat(site.moves("b1/fan")).endsWith("(\"v\", 80)");
    }

    @Test
    void aShorterHoldOfTheSameValueCountersAWaitingOne() {
        commit(NORMAL, "put b1/valve ('v', 1)" + PROOF + "hold b1/fan ('v', 80); " + OPEN);
        commit(NORMAL, "hold b1/fan ('v', 80) for 1s");
        flow();

        assertThat(site.moves("b1/damper")).isEmpty();
    }

    @Test
    void aStagedSafetyPutEndsAWaitingHoldBehindAnOlderSafetyStage() {
        commit(SAFETY, "put b1/notes (1); then when rd b1/duct ('v', > 5) within 5m; release b1/damper ('v')");
        commit(NORMAL, "put b1/fan ('v', 80)" + PROOF + "else; hold b1/damper ('v', 100)");
        commit(SAFETY, "put b1/valve ('v', 1); then; put b1/damper ('v', 20)");
        site.pass(310);

        assertThat(site.moves("b1/damper")).containsExactly("(\"v\", 20)");
        assertThat(site.alarms("b1", "hold-ended")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            put b1/fan ('v', 80)          | SAFETY | hold b1/fan ('v', 0)                            | false
            put b1/fan ('v', 80)          | MANUAL | hold b1/fan ('v', 0) for 2s                     | false
            put b1/fan ('v', 80)          | MANUAL | put b1/valve ('v', 1); then; hold b1/fan ('v', 0) | false
            hold b1/fan ('v', 80)         | SAFETY | put b1/valve ('v', 1); then; put b1/fan ('v', 0) | false
            hold b1/fan ('v', 80) for 20s | NORMAL | put b1/fan ('v', 10)                            | false
            hold b1/fan ('v', 80) for 20m | NORMAL | put b1/fan ('v', 10)                            | true
            hold b1/fan ('v', 80)         | NORMAL | put b1/fan ('v', 10)                            | true
            put b1/fan ('v', 80)          | MANUAL | hold b1/fan ('v', 80)                           | true
            """)
    void aProofIsOvertakenWhenItsFanGetsAnotherValue(String start, Urgency urgency, String other, boolean opens) {
        commit(NORMAL, start + PROOF + OPEN);
        commit(urgency, other);
        assertThat(site.alarms("b1", "unproven")).hasSize(opens ? 0 : 1);

        flow();

        assertThat(site.moves("b1/damper")).hasSize(opens ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            hold b1/fan ('v', 80) for 4s                              | false
            hold b1/fan ('v', 80) for 100s                            | false
            put b1/valve ('v', 1); then; hold b1/fan ('v', 80) for 4s | false
            hold b1/fan ('v', 80) for 200s                            | true
            put b1/fan ('v', 80); hold b1/fan ('v', 80) for 4s        | true
            hold b1/fan ('v', 100) for 4s; then; hold b1/fan ('v', 80) | true
            """)
    void aProofEndsWithTheTimedHoldAboveIt(String start, boolean opens) {
        commit(NORMAL, start + PROOF + OPEN);
        site.pass(105);
        assertThat(site.alarms("b1", "unproven")).hasSize(opens ? 0 : 1);

        flow();

        assertThat(site.moves("b1/damper")).hasSize(opens ? 1 : 0);
    }

    @Test
    void aProofEndsWithABriefHoldThatAWipeCutsShort() {
        commit(NORMAL, "hold b1/fan ('v', 80) for 50s" + PROOF + OPEN);
        site.wipe("b1/fan");
        site.pass(5);
        flow();

        assertThat(site.moves("b1/damper")).isEmpty();
    }

    @Test
    void aLeftOutHoldOvertakesAProof() {
        commit(NORMAL, "put b1/fan ('v', 80)" + PROOF + OPEN);
        site.device("b1/fan", Action.FAULT, true);
        site.pass(2);
        commit(SAFETY, "hold b1/fan ('v', 0) if able");

        assertThat(site.alarms("b1", "unproven")).hasSize(1);
    }

    @Test
    void theReleaseOfAHoldThatKeptTheFanRunningOvertakesAProof() {
        commit(MANUAL, "hold b1/fan ('v', 80)");
        commit(NORMAL, "put b1/fan ('v', 10) under holds; hold b1/fan ('v', 30) under holds" + PROOF + OPEN);
        commit(MANUAL, "release b1/fan ('v')");

        assertThat(site.alarms("b1", "unproven")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLaterStageGoesWithoutItsFanOnlyWhileTheOrderStands(boolean stands) {
        leaveOut("b1/fan", 3600);
        commit(NORMAL, "put b1/valve ('v', 1)" + PROOF + "put b1/fan ('v', 80); " + OPEN);
        site.apply(POINTS, "bag b1/spare\n", Map.of());
        if (!stands) {
            leaveOut("b1/fan", 0);
            site.device("b1/fan", Action.KILL, true);
        }
        flow();

        assertThat(site.moves("b1/damper")).hasSize(stands ? 1 : 0);
    }

    @Test
    void aPartThatAnOrderHasPassedIsWaitedForAgainAfterIt() {
        site.commitBehindTheBackOf(
                "b1/fan",
                Action.KILL,
                "b1/valve",
                "k",
                ("put b1/fan ('v', 80); put b1/valve ('v', 1)" + PROOF + OPEN).replace('\'', '"'));
        leaveOut("b1/fan", 3600);
        leaveOut("b1/fan", 0);
        flow();

        assertThat(site.moves("b1/damper")).isEmpty();
    }

    @Test
    void aProofPassesAfterItsSensorHasBeenLeftOut() {
        commit(NORMAL, "put b1/notes (1)" + PROOF + "else; put b1/valve ('v', 1)");
        leaveOut("b1/airflow", 3600);
        leaveOut("b1/airflow", 0);
        flow();
        site.pass(300);

        assertThat(site.moves("b1/valve")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 130})
    void aStageGoesOnAsSoonAsItsDevicesFaultEnds(int faultS) {
        commit(NORMAL, "put b1/valve ('v', 1)" + PROOF + "put b1/notes (1); then; " + OPEN);
        site.device("b1/damper", Action.FAULT, true);
        flow();
        site.pass(faultS);
        site.device("b1/damper", Action.FAULT, false);
        site.pass(3);

        assertThat(site.moves("b1/damper")).hasSize(1);
    }

    private void commit(Urgency urgency, String lines) {
        Decision decision = site.submit("b1", urgency, lines.replace('\'', '"')).getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        site.pass(2);
    }

    private void flow() {
        site.sample("b1/airflow", "v", Value.of(9));
        site.pass(30);
    }

    private void leaveOut(String device, long seconds) {
        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setService(ServiceOrder.newBuilder()
                                .setDevice(device)
                                .setForMs(seconds * 1000)
                                .setLeaveOut(seconds > 0)
                                .setBy("ann")
                                .setWhy("new belt")));
        site.pass(2);
    }
}
