package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.RUN;
import static org.rouse.proxy.WiredRig.SPEED;
import static org.rouse.proxy.WiredRig.hold;
import static org.rouse.proxy.WiredRig.put;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Vote;
import org.rouse.proxy.Equipment.Signal;
import org.rouse.tuples.Value;

/** A fan is written again after a restart that it shows, after local control, and at an operator's word. */
class TakingBackTest {
    private final WiredRig rig = new WiredRig();

    @ParameterizedTest
    @CsvSource({"UPTIME, false, false", "UPTIME, true, true", "RESTARTS, true, false", "RESTARTS, false, true"})
    void aDriveThatShowsItsRestartIsWrittenAgainInOrderWithNoOverride(
            Signal signal, boolean isScattered, boolean gatewayRestartsToo) {
        rig.isScattered = isScattered;
        runWith(signal, Value.of(500));
        rig.answers = false;
        restartTheDrive();
        rig.pass(10_000);
        rig.answers = true;
        if (gatewayRestartsToo) {
            rig.restart();
        }
        rig.pass(3_000);

        assertThat(rig.writes).containsExactly("speed 80", "run 1");
        assertThat(rig.said).noneMatch(item -> item.getSample().getKind() == Sample.Kind.OVERRIDDEN);
    }

    @Test
    void anUptimeThatBeganLowIsStillSeenToFallByARestartedGateway() {
        runWith(Signal.UPTIME, Value.of(1));
        rig.probe = Value.of(500);
        rig.pass(2_000);
        restartTheDrive();
        rig.restart();
        rig.pass(3_000);

        assertThat(rig.registers).containsExactly(1, 80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDriveThatRestartsAtASecondWriteAndIsBackAtOnceGetsBoth(boolean isScattered) {
        rig.isScattered = isScattered;
        rig.fit(Signal.RESTARTS, Value.of(500));
        rig.deafAt = SPEED;
        long part = rig.prepare(put(RUN, 1), put(SPEED, 50));
        rig.commit(part);
        rig.pass(500);
        restartTheDrive();
        rig.deafAt = -1;
        rig.pass(3_000);

        assertThat(rig.registers).containsExactly(1, 50);
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void aStopAtThePanelIsNotUndoneByALaterRestart() {
        runWith(Signal.UPTIME, Value.of(500));
        rig.registers[RUN] = 0;
        rig.pass(2_000);
        restartTheDrive();
        rig.pass(10_000);

        assertThat(rig.writes).isEmpty();
        assertThat(rig.member.getOverridden()).isTrue();
    }

    @Test
    void aStopDuringSilenceIsNotWrittenOverByAnOpenPartIfTheDriveShowsNoRestart() {
        runWith(Signal.UPTIME, Value.of(500));
        long part = rig.prepare(put(SPEED, 50));
        rig.answers = false;
        rig.commit(part);
        rig.pass(4_000);
        rig.registers[SPEED] = 0;
        rig.answers = true;
        rig.pass(5_000);

        assertThat(rig.writes).isEmpty();
        assertThat(rig.isApplied(part)).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOCAL", "REMOTE"})
    void underLocalControlNothingIsVotedForOrWrittenAndAfterItAllIs(Signal signal) {
        runWith(signal, Value.of(signal == Signal.REMOTE));
        rig.perform(hold(SPEED, 20, 5_000));
        rig.writes.clear();
        rig.probe = Value.of(signal == Signal.LOCAL);

        assertThat(rig.vote(rig.prepare(put(SPEED, 10)))).isEqualTo(Vote.Answer.REFUSED);
        rig.pass(10_000);
        rig.registers[RUN] = 0;
        rig.pass(2_000);
        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.writes).isEmpty();

        rig.probe = Value.of(signal == Signal.REMOTE);
        rig.restart();
        rig.pass(3_000);
        assertThat(rig.writes).containsExactly("speed 80", "run 1");
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @Test
    void anOverriddenDriveTellsWhatItShowsAndIsWrittenOnceItIsHandedBack() {
        runWith(Signal.NONE, Value.of(0));
        rig.registers[SPEED] = 33;
        rig.pass(2_000);
        assertThat(rig.member.getOutputs(SPEED).getSeen()).isEqualTo(Protos.data(Value.of(33)));

        rig.handBack();
        rig.pass(1_000);

        assertThat(rig.writes).containsExactly("speed 80");
        assertThat(rig.member.getOverridden()).isFalse();
        assertThat(rig.member.getOutputs(SPEED).getSeen()).isEqualTo(Protos.data(Value.of(80)));
    }

    @Test
    void aHandBackIsSpentOnceAndLetsAPendingPartThrough() {
        runWith(Signal.NONE, Value.of(0));
        long part = rig.prepare(put(SPEED, 50));
        rig.registers[RUN] = 0;
        rig.commit(part);
        rig.pass(2_000);
        rig.handBack();
        rig.pass(1_000);
        rig.registers[RUN] = 0;
        rig.pass(5_000);

        assertThat(rig.writes).containsExactly("run 1", "speed 50");
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void aHandBackAsTheDriveFallsSilentUndoesNoLaterStop() {
        runWith(Signal.NONE, Value.of(0));
        rig.registers[SPEED] = 33;
        rig.pass(2_000);
        rig.answers = false;
        rig.handBack();
        rig.pass(60_000);
        rig.registers[RUN] = 0;
        rig.answers = true;
        rig.pass(5_000);

        assertThat(rig.writes).isEmpty();
    }

    @Test
    void aHandBackOfASilentDriveIsNotKeptForItsReturn() {
        runWith(Signal.NONE, Value.of(0));
        rig.registers[RUN] = 0;
        rig.pass(2_000);
        rig.answers = false;
        rig.pass(5_000);
        rig.handBack();
        rig.answers = true;
        rig.pass(5_000);

        assertThat(rig.writes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartedGatewayJudgesByWhatTheUptimeHasShownSinceItRanOver(boolean driveRestarts) {
        runWith(Signal.UPTIME, Value.of(driveRestarts ? 65_500 : 40_000));
        for (int seconds : List.of(65_530, 3, 3_600)) {
            rig.probe = Value.of(seconds);
            rig.pass(2_000);
        }
        stopWhileTheGatewayIsDown(driveRestarts ? 2 : 3_700);

        assertThat(rig.registers[SPEED]).isEqualTo(driveRestarts ? 80 : 0);
    }

    @Test
    void anUptimeThatRunsOverWhileTheGatewayIsDownIsNoRestart() {
        runWith(Signal.UPTIME, Value.of(65_000));
        rig.kill();
        rig.pass(600_000);
        stopWhileTheGatewayIsDown(65_600 - 65_536);

        assertThat(rig.writes).as("the writes to a stopped fan").isEmpty();
    }

    /** unread-wrap-restarts-a-stopped-fan */
    @Test
    void anUptimeInHalfSecondsThatRunsOverWhileTheGatewayIsDownIsNoRestart() {
        runWith(Signal.UPTIME, Value.of(65_000));
        rig.kill();
        rig.pass(300_000);
        stopWhileTheGatewayIsDown(65_600 - 65_536);

        assertThat(rig.writes).as("the writes to a stopped fan").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000_000L, 3_600_000_000L})
    void anUptimeThatRunsOverInASilenceIsNoRestartThoughTheDateIsStepped(long stepUs) {
        runWith(Signal.UPTIME, Value.of(65_000));
        rig.answers = false;
        rig.pass(600_000);
        rig.dateAheadUs = stepUs;
        rig.registers[SPEED] = 0;
        rig.probe = Value.of(64);
        rig.answers = true;
        rig.pass(5_000);

        assertThat(rig.writes).isEmpty();
    }

    @Test
    void anUptimeThatAnEarlierReleaseSavedWithNoDateGetsOneAtItsNextReading() {
        runWith(Signal.UPTIME, Value.of(65_000));
        rig.outputs = rig.outputs.toBuilder()
                .putSignals(
                        "probe",
                        rig.outputs.getSignalsOrThrow("probe").toBuilder()
                                .clearReadWallUs()
                                .build())
                .build();
        rig.restart();
        rig.pass(2_000);
        rig.kill();
        rig.pass(600_000);
        stopWhileTheGatewayIsDown(64);

        assertThat(rig.writes).isEmpty();
    }

    /** panel-change-after-a-restart-is-overwritten */
    @Test
    void aSpeedThatIsSetAtThePanelAfterARestartThatIsStillUnreadIsLeftAlone() {
        runWith(Signal.RESTARTS, Value.of(500));
        rig.kill();
        restartTheDrive();
        rig.registers[SPEED] = 20;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.registers[SPEED])
                .as("the speed that was set at the panel")
                .isEqualTo(20);
        assertThat(rig.writes).isEmpty();
        assertThat(rig.member.getOverridden()).isTrue();
    }

    static IntStream moments() {
        return IntStream.range(0, 30).map(step -> 4 * step);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void soItIsThoughTheGatewayDiesAgainWhileItReadsTheDrive(int afterMs) {
        rig.isScattered = true;
        runWith(Signal.RESTARTS, Value.of(500));
        rig.kill();
        restartTheDrive();
        rig.registers[SPEED] = 20;
        rig.restart();
        rig.pass(afterMs);
        rig.restart();
        rig.pass(5_000);
        assertThat(rig.writes).isEmpty();

        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.registers).containsExactly(1, 80);
    }

    @ParameterizedTest
    @CsvSource({"20, 80", "80, 80", "0, 0", "30, 30"})
    void afterARestartOnlyTheDeclaredValueIsWrittenOver(int found, int speed) {
        rig.recovery = new Equipment.Recovery(false, Value.of(20));
        runWith(Signal.RESTARTS, Value.of(500));
        rig.probe = Value.of(501);
        rig.registers[SPEED] = found;
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(speed);
        assertThat(rig.member.getOverridden()).isEqualTo(speed != 80);
    }

    @Test
    void aDriveThatRestartsAtAnUndeclaredSpeedTakesASafetyStop() {
        runWith(Signal.RESTARTS, Value.of(500));
        rig.probe = Value.of(501);
        rig.registers[SPEED] = 20;
        rig.pass(5_000);
        long stop = rig.prepareForSafety(put(SPEED, 0));
        rig.commit(stop);
        rig.pass(2_000);

        assertThat(rig.writes).containsExactly("speed 0");
        assertThat(rig.isApplied(stop)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        // The count, its steps a second, the seconds unread, whether the gateway is down, the step of its date, and the
        // next count.
        "65000, 1, 600, false, 0, 64, false",
        "65000, 1, 60, false, 0, 2, true",
        "40000, 1, 3600, false, -86400, 2, true",
        "500, 1, 3600, true, 0, 2, true",
        "40000, 1, 10, true, 0, 2, false",
        "65000, 1, 600, true, -599, 64, false",
        "20000, 100, 500, false, 0, 5464, false",
        "20000, 100, 500, true, 0, 5464, false",
        "20000, 100, 500, true, -3600, 5464, false",
        "20000, 100, 20, true, 0, 100, true"
    })
    void aFallIsARestartOnlyIfTheUptimeCannotHaveRunOver(
            int count, int perSecond, int unreadS, boolean isDown, long dateStepS, int next, boolean isARestart) {
        runWith(Signal.UPTIME, Value.of(count));
        for (int second = 1; second <= 10; second++) {
            rig.probe = Value.of(count + second * perSecond);
            rig.pass(1_000);
        }
        rig.answers = false;
        if (isDown) {
            rig.kill();
        }
        rig.pass(unreadS * 1_000L);
        rig.dateAheadUs = dateStepS * 1_000_000;
        rig.registers[SPEED] = 0;
        rig.probe = Value.of(next);
        rig.answers = true;
        if (isDown) {
            rig.restart();
        }
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(isARestart ? 80 : 0);
        assertThat(rig.member.getOverridden()).isEqualTo(!isARestart);
    }

    private void stopWhileTheGatewayIsDown(int uptimeThen) {
        rig.registers[SPEED] = 0;
        rig.probe = Value.of(uptimeThen);
        rig.restart();
        rig.pass(5_000);
    }

    private void runWith(Signal signal, Value reading) {
        rig.fit(signal, reading);
        rig.perform(put(SPEED, 80), put(RUN, 1));
        rig.writes.clear();
    }

    private void restartTheDrive() {
        rig.registers[RUN] = 0;
        rig.registers[SPEED] = 0;
        rig.probe = Value.of(rig.signal == Signal.UPTIME ? 2 : 501);
    }
}
