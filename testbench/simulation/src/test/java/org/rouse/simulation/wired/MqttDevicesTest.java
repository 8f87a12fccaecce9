package org.rouse.simulation.wired;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.equipment.SimulatedValve;
import org.rouse.simulation.equipment.SimulatedValve.Habits;
import org.rouse.simulation.equipment.SimulatedValve.Style;

/** What the manual promises of devices over MQTT, on one valve with a whole campus behind it. It reports every 10 s. */
class MqttDevicesTest {
    private static final String PUT = "put b/valve-0 (\"position\", 60)";
    private static final String READ = "rd b/valve-0 (\"temperature\", 20)";
    private static final String DAMPER = "; put b/damper (\"position\", 60)";

    @Test
    void aLostCommandStaysPendingAndIsRepeatedUntilTheValveReportsIt() {
        Ward ward = new Ward(Style.LORAWAN);
        ward.valve.loseCommands(1);
        assertThat(ward.commit(PUT).getOps(0).getNoVote()).isTrue();
        ward.pass(40);
        assertThat(ward.lastPart()).isEqualTo(PartState.State.OVERDUE);
        assertThat(ward.alarms()).containsExactly("overdue");

        ward.valve.loseCommands(0);
        ward.pass(40);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
        assertThat(ward.valve.position()).isEqualTo(60);
    }

    @Test
    void anOptimisticZigbee2mqttIsSentNothingUntilThatIsTurnedOff() {
        Ward ward = new Ward(Style.ZIGBEE_AS_SHIPPED);
        assertThat(ward.submit(PUT, Urgency.NORMAL).getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(ward.valve.commands).isEmpty();
        assertThat(ward.alarms()).contains("fault");

        ward.valve.configure(false);
        ward.pass(15);
        ward.commit(PUT);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
    }

    @Test
    void aReportFromBeforeTheCommandDoesNotConfirmItAndRepeatsDoNotPileUpAtTheBridge() {
        Ward ward = new Ward(Style.ZIGBEE);
        ward.valve.moveTo(60);
        ward.valve.die(true);
        ward.commit(PUT);
        ward.pass(60);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.OVERDUE);
        assertThat(ward.valve.commands).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"ZIGBEE", "LORAWAN"})
    void aDeadValveAbortsWhateverItsBridgeRepeatsAndItsBrokerRetains(Style style) {
        Ward ward = new Ward(style);
        ward.valve.die(true);
        ward.pass(31);
        ward.valve.resend(3);
        assertThat(ward.submit(READ, Urgency.NORMAL).getReason()).isEqualTo(Reason.UNREACHABLE);

        ward.strikeGateway(Action.KILL, 1);
        ward.pass(10);
        ward.valve.resend(3);

        assertThat(ward.submit("without votes; " + PUT + DAMPER, Urgency.NORMAL).getReason())
                .isEqualTo(Reason.UNREACHABLE);
        assertThat(ward.valve.commands).isEmpty();
    }

    @Test
    void aReportThatWaitedForAPausedGatewayIsAsOldAsThePause() {
        Ward ward = new Ward(Style.LORAWAN);
        ward.room.clock.after(15_000_000, () -> ward.valve.die(true));
        ward.strikeGateway(Action.PAUSE, 60);
        ward.pass(8);

        assertThat(ward.submit(READ, Urgency.NORMAL).getReason()).isEqualTo(Reason.UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                PUT + DAMPER + "|NORMAL|without votes",
                "put b/damper (\"position\", 1); then; " + PUT + "|NORMAL|without votes",
                "without votes; " + PUT + "|SAFETY|priority safety",
                "rd b/valve-0 (\"position\", _)" + DAMPER + "|SAFETY|priority safety",
                "hold b/valve-0 (\"position\", 5) for 10s|MANUAL|no timed hold",
                "put b/valve-0 (\"position\", 101)|NORMAL|outside the range",
                "without votes; " + PUT + "; put b/damper (\"position\", 101)|NORMAL|outside the range"
            })
    void aClientIsToldWhatAValveMayNotDoAndNothingIsSent(String lines, Urgency urgency, String why) {
        Ward ward = new Ward(Style.ZIGBEE);

        assertThat(ward.submit(lines, urgency).getDetail()).contains(why);
        assertThat(ward.valve.commands).isEmpty();
    }

    @Test
    void aValveSharesATransactionThatSaysSoAndItsSensorNeedsNoSuchWords() {
        Ward ward = new Ward(Style.ZIGBEE);

        assertThat(ward.commit("without votes\n" + PUT + DAMPER).getOpsList())
                .filteredOn(Op::getNoVote)
                .map(Op::getBag)
                .containsExactly("b/valve-0");
        assertThat(ward.submit(READ + DAMPER, Urgency.SAFETY).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aValveThatIsTurnedByHandIsLeftAloneUntilItIsHandedBack() {
        Ward ward = new Ward(Style.ZIGBEE);
        ward.commit(PUT);
        ward.valve.moveTo(5);
        ward.pass(30);
        assertThat(ward.alarms()).contains("override");
        assertThat(ward.valve.position()).isEqualTo(5);

        ward.ask(ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice("b/valve-0")));
        ward.pass(5);

        assertThat(ward.valve.position()).isEqualTo(60);
    }

    @Test
    void aValveThatJoinsAgainClosedShowsAnOverride() {
        Ward ward = new Ward(Style.LORAWAN);
        ward.commit(PUT);
        ward.valve.joinAgainAt(0);
        ward.pass(15);

        assertThat(ward.alarms()).contains("override");
        assertThat(ward.submit("rd b/valve-0 (\"position\", 60)", Urgency.NORMAL)
                        .getOutcome())
                .isEqualTo(Outcome.ABORTED);
    }

    @Test
    void aValveThatJoinsAgainAtItsPendingCommandConfirmsIt() {
        Ward ward = new Ward(Style.LORAWAN);
        ward.valve.loseCommands(1);
        ward.commit(PUT);
        ward.valve.joinAgainAt(60);
        ward.pass(15);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
    }

    /** zigbee-same-command-blocks-a-valve */
    @Test
    void aCommandThatMovesNothingIsConfirmedByAsking() {
        Ward ward = new Ward(Style.ZIGBEE);
        ward.commit(PUT);
        ward.commit(PUT);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
        assertThat(ward.valve.commands).hasSize(2);
    }

    /** mqtt-command-to-nobody-is-not-repeated. A tap on the broker keeps it from saying so, and Zigbee2MQTT announces its return. */
    @ParameterizedTest
    @CsvSource({"LORAWAN, false", "ZIGBEE, false", "ZIGBEE, true"})
    void aCommandThatReachedNoBridgeIsRepeatedBeforeTheNextReport(Style style, boolean isTapped) {
        Ward ward = new Ward(new Habits(style, true, false, 3_600_000_000L, 100_000));
        if (isTapped) {
            ward.room.site.broker().tap();
        }
        ward.valve.moveTo(1);
        ward.pass(5);
        ward.valve.cutLine(true);
        ward.commit(PUT);
        ward.pass(8);
        ward.valve.cutLine(false);
        ward.pass(6);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
        assertThat(ward.valve.commands).hasSize(1);
    }

    /** mqtt-put-is-never-applied, as in seed 97100193 of release 0.4.1. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8, 14})
    void repeatsDoNotPileUpBeforeTheNextCommandsOfASleepingValve(int travelS) {
        Ward ward = new Ward(new Habits(Style.LORAWAN, false, true, 10_000_000, travelS * 1_000_000L));
        for (int turn = 0; turn < 12; turn++) {
            ward.commit("put b/valve-0 (\"position\", " + (turn % 2 == 0 ? 75 : 25) + ")");
            for (int waitedS = 0; waitedS < 90 && ward.lastPart() != PartState.State.APPLIED; waitedS++) {
                ward.pass(1);
            }

            assertThat(ward.lastPart()).as("command " + turn).isEqualTo(PartState.State.APPLIED);
        }
    }

    /** mqtt-backlog-passes-for-fresh */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCountedReportThatABridgeDeliversLateIsNotFresh(boolean hasATime) {
        Ward ward = new Ward(Style.LORAWAN);
        ward.valve.die(true);
        String time = hasATime ? "\"time\":\"" + Instant.ofEpochMilli(ward.room.clock.wallUs() / 1_000) + "\"," : "";
        ward.pass(60);
        ward.valve.publishVerbatim("{" + time + "\"fCnt\":4,\"object\":{\"position\":0,\"temperature\":20}}");
        ward.pass(2);

        assertThat(ward.submit(READ, Urgency.NORMAL).getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(ward.alarms()).contains(hasATime ? "silent" : "fault");
    }

    @Test
    void aReportThatWasHeldUpConfirmsNoLaterCommand() {
        Ward ward = new Ward(Style.LORAWAN);
        ward.room.site.broker().tap();
        ward.valve.cutLine(true);
        ward.valve.moveTo(60);
        ward.valve.die(true);
        ward.pass(5);
        ward.commit(PUT);
        ward.valve.cutLine(false);
        ward.pass(2);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.PENDING);
    }

    @Test
    @KnownBug(name = "mqtt-proof-is-not-marked-no-vote", failsWith = "the marks on the proof")
    void aProofOverMqttIsMarkedAsNoVote() {
        Ward ward = new Ward(Style.LORAWAN);
        Decision decision = ward.commit("put b/damper (\"position\", 1); then when " + READ + " within 30s" + DAMPER);

        assertThat(decision.getOpsList())
                .filteredOn(op -> op.getBag().equals("b/valve-0"))
                .isNotEmpty()
                .as("the marks on the proof")
                .allMatch(op -> op.getNoVote());
    }

    private static final class Ward {
        final ValveRoom room;
        final SimulatedValve valve;
        private String lastKey = "";

        Ward(Style style) {
            this(new Habits(style, true, false, 10_000_000, 100_000));
        }

        Ward(Habits habits) {
            room = new ValveRoom(1, List.of(habits));
            valve = requireNonNull(room.valves.get("b/valve-0"));
            pass(30);
        }

        void pass(int seconds) {
            room.clock.advance(seconds * 1_000_000L);
        }

        void strikeGateway(Action action, int seconds) {
            room.site.campus().fault(Target.GATEWAY, PlantRoom.GATEWAY, action, true);
            pass(seconds);
            room.site.campus().fault(Target.GATEWAY, PlantRoom.GATEWAY, action, false);
        }

        Decision submit(String lines, Urgency urgency) {
            Decision decision =
                    room.site.await(room.submit(lines, urgency)).getAnswer().getDecision();
            lastKey = decision.getKey();
            pass(1);
            return decision;
        }

        Decision commit(String lines) {
            Decision decision = submit(lines, Urgency.NORMAL);
            assertThat(decision.getOutcome()).as(decision.getDetail()).isEqualTo(Outcome.COMMITTED);
            return decision;
        }

        PartState.State lastPart() {
            return ask(ShardRequest.newBuilder().setLookUp(lastKey))
                    .getAnswer()
                    .getParts(0)
                    .getState();
        }

        List<String> alarms() {
            return ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                    .map(Alarm::getKind)
                    .toList();
        }

        ShardReply ask(ShardRequest.Builder request) {
            return room.site.await(room.ask(request));
        }
    }
}
