package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.MANUAL;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.mesh.Mesh;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.shard.cells.Cells;

/** An output that is owed left-out commands moves once, to its committed value. */
class CatchUpTest {
    private static final String FAN = "b1/fan";
    private static final String POINTS = IfAbleTest.POINTS + "b1/fan,heat,actuator,number,,0,\n";

    private final EditedCampus site = new EditedCampus(POINTS, "");

    @Test
    void aPutDoesNotStartAFanBeforeItsLeftOutHoldWhenTheGatewayReturns() {
        site.campus.fault(Target.GATEWAY, EditedCampus.CELL, Action.KILL, true);
        site.pass(30);
        commit(SAFETY, "hold b1/fan (\"speed\", 0) if able");
        CompletableFuture<ShardReply> start = site.send("start", "put b1/fan (\"speed\", 80)");
        site.pass(1);

        site.campus.fault(Target.GATEWAY, EditedCampus.CELL, Action.KILL, false);
        site.pass(30);

        assertThat(site.await(start).getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(site.moves(FAN)).doesNotContain(speed(80));
    }

    @Test
    void aReleaseWaitsForAnOlderPutThoughItsPartHoldsAnotherPoint() {
        site.commit("put b1/fan (\"heat\", 100); hold b1/fan (\"heat\", 20)");
        leave();
        site.commit("put b1/fan (\"heat\", 0) if able");
        site.commit("release b1/fan (\"heat\") if able; hold b1/fan (\"speed\", 50) if able");

        assertThat(movesOnItsReturn()).containsExactlyInAnyOrder(speed(50), "(\"heat\", 0)");
    }

    @Test
    void twoPartsThatEachMustGoFirstOnOnePointAreDeliveredOpByOp() {
        site.commit("hold b1/fan (\"heat\", 20) as client:a; hold b1/fan (\"speed\", 20) as client:a");
        leave();
        site.commit("put b1/fan (\"heat\", 5) if able; release b1/fan (\"speed\") as client:a if able");
        site.commit("put b1/fan (\"speed\", 6) if able; release b1/fan (\"heat\") as client:a if able");

        assertThat(movesOnItsReturn()).containsExactlyInAnyOrder(speed(6), "(\"heat\", 5)");
    }

    @Test
    void holdsOfOnePriorityAreReleasedFromTheBottom() {
        site.commit("hold b1/fan (\"speed\", 10) as client:a");
        site.commit("hold b1/fan (\"speed\", 20) as client:b");
        leave();
        site.commit("release b1/fan (\"speed\") as client:b if able");
        site.commit("release b1/fan (\"speed\") as client:a if able");

        assertThat(movesOnItsReturn()).containsExactly(speed(0));
    }

    @Test
    void aHoldThatResetsALeftOutSafetyPutIsTheOnlyMove() {
        site.commit("put b1/fan (\"speed\", 80)");
        leave();
        Decision stop = commit(SAFETY, "put b1/fan (\"speed\", 0) if able");
        site.commit("resets " + Protos.text(stop.getTxn()) + "\nhold b1/fan (\"speed\", 30) if able");

        assertThat(movesOnItsReturn()).containsExactly(speed(30));
        assertThat(site.holds()).hasSize(1);
    }

    @Test
    void aWipedDeviceGetsAllItsLeftOutHoldsInOneSnapshot() {
        commit(SAFETY, "hold b1/fan (\"speed\", 5)");
        leave();
        site.commit("hold b1/fan (\"speed\", 10) as client:a if able");
        site.commit("hold b1/fan (\"speed\", 80) as client:b if able");
        commit(SAFETY, "release b1/fan (\"speed\") if able");
        site.wipe(FAN);

        assertThat(movesOnItsReturn())
                .filteredOn(move -> move.contains("speed"))
                .containsExactly(speed(80));
        assertThat(site.holds()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "hold"})
    void aWipedDeviceIsNotStartedAgainstALeftOutStop(String verb) {
        site.commit("put b1/fan (\"speed\", 80)");
        leave();
        commit(SAFETY, verb + " b1/fan (\"speed\", 0) if able");
        site.wipe(FAN);

        assertThat(movesOnItsReturn()).doesNotContain(speed(80));
        assertThat(speedInItsSnapshot()).isEqualTo(speed(0));
    }

    @Test
    void aDeviceThatWasFaultyBeforeItsWipeCatchesUpAndJoins() {
        site.commit("put b1/fan (\"speed\", 80)");
        site.device(FAN, Action.FAULT, true);
        site.pass(5);
        site.commit("put b1/fan (\"speed\", 10) if able");
        site.device(FAN, Action.WIPE, true);
        site.device(FAN, Action.FAULT, false);
        site.device(FAN, Action.WIPE, false);
        site.pass(30);

        assertThat(site.moves(FAN)).filteredOn(move -> move.contains("speed")).containsExactly(speed(80), speed(10));
    }

    @Test
    void aCommandThatWouldMoveItElsewhereWaitsAndOneThatSetsTheCommittedValuePasses() {
        keepAHoldBack();

        assertThat(site.submit("b1", NORMAL, "put b1/fan (\"speed\", 30)")
                        .getDecision()
                        .getDetail())
                .contains("left out");
        commit(SAFETY, "hold b1/fan (\"speed\", 20)");

        assertThat(site.moves(FAN)).containsExactly(speed(20));
    }

    @Test
    void aHoldThatAnInterlockBlocksStaysOwedBeneathANewerOne() {
        keepAHoldBack();
        commit(MANUAL, "hold b1/fan (\"speed\", 20) as client:newer");

        site.commit("put b1/damper (\"open\", 100)");
        site.pass(60);
        assertThat(site.moves(FAN)).containsExactly(speed(20));
        assertThat(site.alarms("b1", "left-out")).hasSize(1);

        commit(MANUAL, "release b1/fan (\"speed\") as client:newer");
        site.pass(5);
        assertThat(site.moves(FAN)).endsWith(speed(80));
        assertThat(site.alarms("b1", "left-out")).isEmpty();
    }

    @Test
    void anInterlockOnOnePointDoesNotKeepThePartsOtherPointBack() {
        site.apply(POINTS, "never shut; b1/fan (\"speed\", > 50); b1/damper (\"open\", < 50); end\n", Map.of());
        leave();
        site.commit("put b1/fan (\"speed\", 80) if able; put b1/fan (\"heat\", 5) if able");

        assertThat(movesOnItsReturn()).containsExactly("(\"heat\", 5)");
    }

    @Test
    void aWipedDeviceJoinsIfAnInterlockNeedsAHoldThatASafetyPutHasEnded() {
        site.apply(POINTS, IfAbleTest.INTERLOCK, Map.of());
        site.commit("hold b1/fan (\"speed\", 80); then; put b1/damper (\"open\", 100)");
        leave();
        Decision stop = commit(SAFETY, "put b1/fan (\"speed\", 0) if able");
        site.commit("resets " + Protos.text(stop.getTxn()) + "\nput b1/fan (\"speed\", 10) if able");
        long joins = site.lines(DeviceLine.Event.RESTORE).count();
        site.wipe(FAN);

        movesOnItsReturn();

        assertThat(site.lines(DeviceLine.Event.RESTORE).count()).isEqualTo(joins + 1);
        assertThat(speedInItsSnapshot()).isEqualTo(speed(80));
    }

    @Test
    void aWelcomeThatWasLostDoesNotBringBackAHoldThatIsReleasedMeanwhile() {
        site.commit("hold b1/fan (\"speed\", 80)");
        loseItsWelcome();
        assertThat(site.submit("b1", NORMAL, "rd b1/fan (\"speed\", _) under holds")
                        .getDecision()
                        .getReason())
                .isEqualTo(Reason.UNREACHABLE);
        site.commit("release b1/fan (\"speed\") if able");

        assertThat(movesOnItsReturn()).doesNotContain(speed(80));
        assertThat(speedInItsSnapshot()).isEqualTo(speed(0));
        site.commit("put b1/fan (\"speed\", 5)");
    }

    @Test
    void aWelcomeThatWasLostDoesNotLengthenATimedHold() {
        site.commit("hold b1/fan (\"speed\", 80) for 100s");
        long heldUs =
                site.lines(DeviceLine.Event.HOLD).findFirst().orElseThrow().atUs();
        loseItsWelcome();
        site.pass(30);
        site.device(FAN, Action.JAM, false);
        site.pass(25);

        site.campus.fault(Target.GATEWAY, EditedCampus.CELL, Action.KILL, true);
        site.pass(120);

        assertThat(site.lines(DeviceLine.Event.LAPSE).findFirst().orElseThrow().atUs() - heldUs)
                .isBetween(100_000_000L, 102_000_000L);
    }

    /** The shard logs the fan's join, and the radio fails before the welcome arrives. */
    private void loseItsWelcome() {
        long joins = site.lines(DeviceLine.Event.RESTORE).count();
        site.campus.network().tap((from, to, mailbox, message) -> {
            if (mailbox.equals(Cells.GATEWAY_MAILBOX) && hasAWelcome(message)) {
                site.device(FAN, Action.JAM, true);
            }
            return List.of(0L);
        });
        site.device(FAN, Action.WIPE, true);
        site.device(FAN, Action.WIPE, false);
        site.pass(5);
        site.campus.network().tap((from, to, mailbox, message) -> List.of(0L));
        assertThat(site.lines(DeviceLine.Event.RESTORE).count()).isEqualTo(joins);
    }

    private static boolean hasAWelcome(byte[] message) {
        try {
            return ToGateway.parseFrom(Mesh.unstamped(message)).getBatch().getItemsList().stream()
                    .anyMatch(ShardItem::hasWelcome);
        } catch (InvalidProtocolBufferException malformed) {
            throw new AssertionError(malformed);
        }
    }

    /** A snapshot has the base value first, and then the holds, oldest first. */
    private String speedInItsSnapshot() {
        return site.lines(DeviceLine.Event.RESTORE)
                .filter(line -> line.device().equals(FAN))
                .flatMap(line -> line.held().stream().map(entry -> entry.tuple().toString()))
                .filter(tuple -> tuple.contains("speed"))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    private void keepAHoldBack() {
        site.apply(POINTS, "never shut; b1/fan (\"speed\", > 50); b1/damper (\"open\", < 50); end\n", Map.of());
        leave();
        commit(MANUAL, "hold b1/fan (\"speed\", 80) as client:older if able");
        assertThat(movesOnItsReturn()).isEmpty();
    }

    private void leave() {
        site.device(FAN, Action.JAM, true);
        assertThat(site.submit("b1", NORMAL, "rd b1/fan (\"speed\", _) under holds")
                        .getDecision()
                        .getReason())
                .isEqualTo(Reason.UNREACHABLE);
    }

    private List<String> movesOnItsReturn() {
        int before = site.moves(FAN).size();
        site.device(FAN, Action.JAM, false);
        site.pass(60);
        return site.moves(FAN).stream().skip(before).toList();
    }

    private Decision commit(Urgency urgency, String lines) {
        Decision decision = site.submit("b1", urgency, lines).getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        return decision;
    }

    private static String speed(int percent) {
        return "(\"speed\", " + percent + ")";
    }
}
