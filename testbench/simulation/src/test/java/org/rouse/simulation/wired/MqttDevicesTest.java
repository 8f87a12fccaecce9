package org.rouse.simulation.wired;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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
import org.rouse.simulation.equipment.SimulatedValve.Echo;
import org.rouse.simulation.equipment.SimulatedValve.Habits;
import org.rouse.simulation.equipment.SimulatedValve.Style;

/** What the manual promises of devices over MQTT, on one valve with a whole campus behind it. It reports every 10 s. */
class MqttDevicesTest {
    private static final String PUT = "put b/valve-0 (\"position\", 60)";
    private static final String READ = "rd b/valve-0 (\"temperature\", 20)";
    private static final String DAMPER = "; put b/damper (\"position\", 60)";

    @Test
    void aLostCommandStaysPendingThroughItsEchoAndIsRepeatedUntilTheValveReportsIt() {
        Ward ward = new Ward(Style.LORAWAN, Echo.BARE);
        ward.valve.loseCommands(1);
        assertThat(ward.commit(PUT).getOps(0).getNoVote()).isTrue();
        ward.pass(40);
        assertThat(ward.lastPart()).isEqualTo(PartState.State.OVERDUE);
        assertThat(ward.alarms()).containsExactly("overdue");

        ward.valve.loseCommands(0);
        ward.pass(20);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
        assertThat(ward.valve.position()).isEqualTo(60);
    }

    @Test
    void anEchoThatTheBridgeKeepsInItsLaterReportsNeverCounts() {
        Ward ward = new Ward(Style.LORAWAN, Echo.KEPT);
        ward.valve.loseCommands(1);
        ward.commit(PUT);
        ward.pass(60);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.OVERDUE);
    }

    @Test
    void anOptimisticZigbee2mqttIsSentNothingUntilThatIsTurnedOff() {
        Ward ward = new Ward(Style.ZIGBEE, Echo.NONE);
        ward.valve.announce(true);
        ward.pass(10);
        assertThat(ward.submit(PUT, Urgency.NORMAL).getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(ward.valve.commands).isEmpty();
        assertThat(ward.alarms()).contains("fault");

        ward.valve.announce(false);
        ward.pass(5);
        ward.commit(PUT);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
    }

    @Test
    void aReportFromBeforeTheCommandDoesNotConfirmItAndRepeatsDoNotPileUpAtTheBridge() {
        Ward ward = new Ward(Style.ZIGBEE, Echo.NONE);
        ward.valve.die(true);
        ward.commit("put b/valve-0 (\"position\", 0)");
        ward.pass(60);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.OVERDUE);
        assertThat(ward.valve.commands).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void aDeadValveAbortsWhateverItsBridgeRepeatsAndItsBrokerRetains(Style style) {
        Ward ward = new Ward(style, Echo.NONE);
        ward.valve.die(true);
        ward.pass(31);
        ward.valve.restartBridge();
        assertThat(ward.submit(READ, Urgency.NORMAL).getReason()).isEqualTo(Reason.UNREACHABLE);

        ward.strikeGateway(Action.KILL, 1);
        ward.pass(10);
        ward.valve.restartBridge();

        assertThat(ward.submit("without votes; " + PUT + DAMPER, Urgency.NORMAL).getReason())
                .isEqualTo(Reason.UNREACHABLE);
        assertThat(ward.valve.commands).isEmpty();
    }

    @Test
    void aReportThatWaitedForAPausedGatewayIsAsOldAsThePause() {
        Ward ward = new Ward(Style.LORAWAN, Echo.NONE);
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
        Ward ward = new Ward(Style.ZIGBEE, Echo.NONE);

        assertThat(ward.submit(lines, urgency).getDetail()).contains(why);
        assertThat(ward.valve.commands).isEmpty();
    }

    @Test
    void aValveSharesATransactionThatSaysSoAndItsSensorNeedsNoSuchWords() {
        Ward ward = new Ward(Style.ZIGBEE, Echo.NONE);

        assertThat(ward.commit("without votes\n" + PUT + DAMPER).getOpsList())
                .filteredOn(Op::getNoVote)
                .map(Op::getBag)
                .containsExactly("b/valve-0");
        assertThat(ward.submit(READ + DAMPER, Urgency.SAFETY).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aValveThatIsTurnedByHandIsLeftAloneUntilItIsHandedBack() {
        Ward ward = new Ward(Style.ZIGBEE, Echo.NONE);
        ward.commit(PUT);
        ward.valve.moveTo(5);
        ward.pass(30);
        assertThat(ward.alarms()).contains("override");
        assertThat(ward.valve.position()).isEqualTo(5);

        ward.ask(ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice("b/valve-0")));
        ward.pass(5);

        assertThat(ward.valve.position()).isEqualTo(60);
    }

    @ParameterizedTest
    @EnumSource
    void aValveThatJoinsAgainClosedShowsAnOverride(Echo echo) {
        Ward ward = new Ward(Style.LORAWAN, echo);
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
        Ward ward = new Ward(Style.LORAWAN, Echo.NONE);
        ward.valve.loseCommands(1);
        ward.commit(PUT);
        ward.valve.joinAgainAt(60);
        ward.pass(15);

        assertThat(ward.lastPart()).isEqualTo(PartState.State.APPLIED);
    }

    @Test
    void aChangeThatFirstCameUnderARepeatedStampIsAnOverrideOnceAReportHasItToo() {
        Ward ward = new Ward(Style.LORAWAN, Echo.NONE);
        ward.commit(PUT);
        ward.valve.die(true);
        for (String message : List.of("100,60", "100,5", "101,5")) {
            ward.valve.publishVerbatim(
                    "{\"fCnt\":" + message.replace(",", ",\"object\":{\"temperature\":20,\"position\":") + "}}");
            ward.pass(2);
        }

        assertThat(ward.alarms()).contains("override");
    }

    @Test
    @KnownBug(name = "mqtt-echo-passes-for-a-report", failsWith = "a command that was only echoed")
    void anEchoWithTheStampOfAReportThatWasMissedConfirmsNothing() {
        Ward ward = new Ward(Style.LORAWAN, Echo.NONE);
        ward.valve.die(true);
        ward.commit(PUT);
        ward.valve.publishVerbatim("{\"fCnt\":4,\"object\":{\"position\":60}}");
        ward.pass(2);

        assertThat(ward.lastPart()).as("a command that was only echoed").isEqualTo(PartState.State.PENDING);
    }

    @Test
    @KnownBug(name = "mqtt-backlog-passes-for-fresh", failsWith = "a read of a valve that died a minute ago")
    void aCountedReportThatABridgeDeliversLateIsNotFresh() {
        Ward ward = new Ward(Style.LORAWAN, Echo.NONE);
        ward.valve.die(true);
        ward.pass(60);
        ward.valve.publishVerbatim("{\"fCnt\":4,\"object\":{\"position\":0,\"temperature\":20}}");
        ward.pass(2);

        assertThat(ward.submit(READ, Urgency.NORMAL).getOutcome())
                .as("a read of a valve that died a minute ago")
                .isEqualTo(Outcome.ABORTED);
    }

    private static final class Ward {
        final ValveRoom room;
        final SimulatedValve valve;
        private String lastKey = "";

        Ward(Style style, Echo echo) {
            room = new ValveRoom(1, List.of(new Habits(style, echo, true, false, 10_000_000, 100_000)));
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
