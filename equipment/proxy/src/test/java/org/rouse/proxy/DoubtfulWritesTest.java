package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.RUN;
import static org.rouse.proxy.WiredRig.SPEED;
import static org.rouse.proxy.WiredRig.hold;
import static org.rouse.proxy.WiredRig.put;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.tuples.DeviceTupleIds;

/** A gateway dies at a write that leaves no trace. Nothing is done twice, and what is left undone shows as an override. */
class DoubtfulWritesTest {
    private final WiredRig rig = new WiredRig();

    static IntStream moments() {
        return IntStream.range(0, 40).map(step -> 3 * step);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aStartIsMadeOnceOrShowsAsAnOverrideThoughAPersonStopsTheFan(int afterMs) {
        long start = rig.prepare(put(SPEED, 80));
        rig.commit(start);
        rig.pass(afterMs);
        rig.kill();
        rig.registers[SPEED] = 0;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.writes).hasSizeLessThan(2);
        assertThat(rig.member.getOverridden()).isEqualTo(rig.registers[SPEED] == 0);
        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.registers[SPEED]).isEqualTo(80);
        assertThat(rig.member.getFloor()).isGreaterThan(start);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void withNobodyAtThePanelTheLinesKeepTheirOrderAndNoneIsLeftUnsaid(int afterMs) {
        long part = rig.prepare(put(SPEED, 80), put(RUN, 1));
        rig.commit(part);
        rig.pass(afterMs);
        rig.restart();
        rig.pass(5_000);
        assertThat(rig.member.getOverridden()).isEqualTo(rig.registers[RUN] == 0);

        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.writes).containsExactly("speed 80", "run 1");
        assertThat(rig.member.getFloor()).isGreaterThan(part);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aWriteOnlyPointIsWrittenOnceOrShowsAsAnOverride(int afterMs) {
        makeWriteOnly();
        long part = rig.prepare(put(SPEED, 1));
        rig.commit(part);
        rig.pass(afterMs);
        for (int restarts = 0; restarts < 2; restarts++) {
            rig.restart();
            rig.pass(5_000);
        }

        assertThat(rig.writes).hasSizeLessThan(2);
        assertThat(rig.member.getOverridden()).isEqualTo(rig.member.getFloor() <= part);
        assertThat(rig.member.getOverridden() || !rig.writes.isEmpty()).isTrue();
        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.member.getFloor()).isGreaterThan(part);
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @Test
    void aSafetyStopEndsTheDoubtOfAWriteOnlyPointWithNoRepeat() {
        makeWriteOnly();
        dieAtTheWriteOf(() -> rig.perform(put(SPEED, 1)));
        rig.restart();
        rig.pass(3_000);
        rig.commit(rig.prepareForSafety(put(SPEED, 0)));
        rig.pass(3_000);

        assertThat(rig.writes).containsExactly("speed 0");
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPointThatSaysWriteIsWrittenAgain(boolean isWriteOnly) {
        rig.readings[SPEED] = isWriteOnly ? Equipment.Reading.NONE : Equipment.Reading.DIRECT;
        rig.declare(new Equipment.Recovery(true, null));
        dieAtTheWriteOf(() -> rig.perform(put(SPEED, 80)));
        rig.pass(60_000);
        rig.restart();
        rig.pass(3_000);

        assertThat(rig.writes).containsExactly("speed 80");
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @Test
    void theEndOfAHoldThatStartedTheFanIsNotMadeAgain() {
        holdARunningFanAtZero();
        rig.syncUs = 50_000;
        dieAtTheWriteOf(() -> rig.pass(10_000));
        rig.restart();

        assertLeftStopped();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReleaseWhoseStartIsInDoubtStaysPendingUntilAHandBackOrAStop(boolean isStopped) {
        rig.perform(put(SPEED, 80));
        DeviceOp held = hold(SPEED, 0, 0);
        rig.perform(held);
        long release =
                rig.prepare(held.toBuilder().setVerb(Verb.RELEASE).clearValue().build());
        dieAtTheWriteOf(() -> {
            rig.commit(release);
            rig.pass(1_000);
        });
        rig.restart();
        assertLeftStopped();
        assertThat(rig.isApplied(release)).isFalse();

        if (isStopped) {
            rig.commit(rig.prepareForSafety(put(SPEED, 0)));
        } else {
            rig.handBack();
        }
        rig.pass(2_000);
        assertThat(rig.acknowledgement(release).getBegan().getDropped()).isEqualTo(isStopped);
    }

    @Test
    void aSpeedThatIsSetWhileAStopOfAnUnknownRegisterWaitsForItsLeaseIsLeftAlone() {
        rig.grantsLeases = false;
        rig.places[SPEED]++;
        rig.restartWithBlankFlash();
        rig.pass(3_000);
        rig.registers[SPEED] = 50;
        rig.pass(3_000);
        rig.grantsLeases = true;
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(50);
    }

    @Test
    void aStartInDoubtIsNotAppliedByALaterPartOfTheSameValue() {
        long first = rig.prepare(put(SPEED, 80));
        long second = rig.prepare(put(SPEED, 80));
        dieAtTheWriteOf(() -> {
            rig.commit(first);
            rig.commit(second);
            rig.pass(1_000);
        });
        rig.restart();

        assertLeftStopped();
        assertThat(rig.said).noneMatch(GatewayItem::hasApplied);
    }

    @Test
    void aHoldInDoubtThatRunsOutAfterASecondRestartIsDropped() {
        long part = rig.prepare(hold(SPEED, 80, 4_000));
        dieAtTheWriteOf(() -> {
            rig.commit(part);
            rig.pass(1_000);
        });
        for (int restarts = 0; restarts < 2; restarts++) {
            rig.restart();
            rig.pass(2_000);
        }
        rig.pass(10_000);

        assertThat(rig.acknowledgement(part).getBegan().getDropped()).isTrue();
    }

    @Test
    void aFanInDoubtThatIsSetAtItsPanelWhileTheGatewayIsDownAgainIsThatPersons() {
        dieAtTheWriteOf(() -> rig.perform(put(SPEED, 80)));
        rig.restart();
        rig.pass(2_000);
        rig.registers[SPEED] = 33;
        rig.restart();
        rig.pass(2_000);

        assertThat(rig.vote(rig.prepareForSafety(put(SPEED, 0)))).isEqualTo(Vote.Answer.REFUSED);
    }

    @Test
    void theInitialValueOfAWriteOnlyPointIsNotRepeated() {
        rig.readings[SPEED] = Equipment.Reading.NONE;
        rig.places[SPEED]++;
        rig.snapshot[SPEED] = 25;
        dieAtTheWriteOf(() -> {
            rig.restartWithBlankFlash();
            rig.pass(2_000);
        });
        rig.restart();

        assertLeftStopped();
    }

    @Test
    void norIsOneThatOnlyTheShardHeardOfBecauseTheDiskHung() {
        holdARunningFanAtZero();
        rig.diskHangs = true;
        rig.pass(10_000);
        assertThat(rig.registers[SPEED]).isEqualTo(80);
        rig.kill();
        stopAtThePanel();
        rig.diskHangs = false;
        rig.restart();

        assertLeftStopped();
    }

    @Test
    void aHoldThatEndsWhileTheGatewayIsDownStartsTheFan() {
        holdARunningFanAtZero();
        rig.kill();
        rig.pass(60_000);
        rig.restart();
        rig.pass(3_000);

        assertThat(rig.registers[SPEED]).isEqualTo(80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theGatewayThatTakesOverDoesNotRepeatTheStart(boolean hasHadItBefore) {
        WrittenOutputs earlier = rig.outputs;
        dieAtTheWriteOf(() -> rig.perform(put(SPEED, 80)));
        rig.snapshot[SPEED] = 80;
        rig.member.setMoved(true);
        rig.outputs = hasHadItBefore ? earlier : WrittenOutputs.getDefaultInstance();
        rig.restartWithBlankFlash();

        assertLeftStopped();
    }

    @Test
    void norDoesOneWithoutFilesRepeatTheFirstCommandThatAPointEverHad() {
        dieAtTheWriteOf(() -> rig.perform(put(SPEED, 80)));
        rig.snapshot[SPEED] = 80;
        rig.snapshotTuples[SPEED] = DeviceTupleIds.put(1, 0);
        rig.member.removeOutputs(SPEED);
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.restartWithBlankFlash();

        assertLeftStopped();
    }

    @Test
    void aSmallChangeThatMovedNothingIsUnshownAgainAndAfterARestart() {
        rig.perform(put(SPEED, 60));
        rig.ceiling = 60;
        for (int count = 0; count < 2; count++) {
            rig.perform(put(SPEED, 61));
            rig.pass(3_000);
            assertThat(rig.said)
                    .anyMatch(item ->
                            item.getBegan().getUnshown() && item.getBegan().getDropped());
            rig.restart();
            rig.pass(1_000);
        }

        assertThat(rig.acknowledgement(rig.perform(put(SPEED, 20))).hasBegan()).isFalse();
    }

    @Test
    void aRefusedWriteIsStillAFaultAfterARestart() {
        rig.refusesWrites = true;
        rig.perform(put(SPEED, 80));
        rig.pass(200);
        rig.restart();
        rig.pass(3_000);

        assertThat(rig.said.stream()
                        .filter(item -> item.hasSample() && item.getSample().getKind() != Sample.Kind.BOOT)
                        .map(item -> item.getSample().getKind()))
                .containsOnly(Sample.Kind.UNFIT);
    }

    private void makeWriteOnly() {
        rig.readings[SPEED] = Equipment.Reading.NONE;
        rig.restart();
        rig.pass(1_000);
    }

    private void holdARunningFanAtZero() {
        rig.perform(put(SPEED, 80));
        rig.perform(hold(SPEED, 0, 5_000));
    }

    private void dieAtTheWriteOf(Runnable cause) {
        rig.afterWrite = rig::kill;
        cause.run();
        rig.afterWrite = () -> {};
        assertThat(rig.registers[SPEED]).isPositive();
        stopAtThePanel();
    }

    private void stopAtThePanel() {
        rig.registers[SPEED] = 0;
        rig.writes.clear();
    }

    private void assertLeftStopped() {
        rig.pass(30_000);
        assertThat(rig.writes).isEmpty();
        assertThat(rig.member.getOverridden()).isTrue();
    }
}
