package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.RUN;
import static org.rouse.proxy.WiredRig.SPEED;
import static org.rouse.proxy.WiredRig.hold;
import static org.rouse.proxy.WiredRig.put;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.tuples.DeviceTupleIds;

/** A fan that runs at 80 is stopped at its panel, and nothing starts it again. */
class OverrideTest {
    private final WiredRig rig = new WiredRig();

    OverrideTest() {
        rig.perform(put(SPEED, 80));
        rig.snapshot[SPEED] = 80;
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 18_950})
    void theEndOfAHoldWaitsUntilTheOverrideIsOver(int stoppedAfterMs) {
        rig.perform(hold(SPEED, 20, 20_000));
        rig.pass(stoppedAfterMs);
        stopAtThePanel();
        rig.pass(30_000);
        assertStopped();

        rig.registers[SPEED] = 20;
        rig.pass(2_000);
        assertThat(rig.writes).containsExactly("speed 80");
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldThatARestartEndsIsNotWrittenOverWhatChangedMeanwhile(boolean locked) {
        rig.perform(hold(SPEED, 20, 20_000));
        if (locked) {
            rig.prepare(put(RUN, 1));
        }
        stopAtThePanel();
        rig.restart();
        rig.pass(30_000);

        assertStopped();
    }

    @ParameterizedTest
    @CsvSource({"FEEDBACK, 1", "FEEDBACK, 2", "DIRECT, 1", "DIRECT, 2"})
    void aStopWhileTheGatewayIsDownAfterAnAcceptedWriteIsNotUndone(Equipment.Reading reading, int restarts) {
        long start = killBeforeTheReadBack(reading);
        for (int count = 0; count < restarts; count++) {
            rig.restart();
            rig.pass(1_000);
        }
        rig.pass(30_000);

        assertStopped();
        assertThat(rig.isApplied(start)).isFalse();
        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.isApplied(start)).isTrue();
    }

    @Test
    void aStopIsNotUndoneByANewClusterAndAGatewayWithoutFiles() {
        stopAtThePanel();
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.member.clearOutputs().clearOutputsIn().setIncarnation(5);
        rig.restartWithBlankFlash();
        rig.pass(30_000);

        assertStopped();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aFanThatIsFoundRunningWithNoRecordTakesASafetyStopAndNothingElse(boolean restarts, boolean isHold) {
        joinWithNoRecordAt(33);
        if (restarts) {
            rig.restart();
            rig.pass(3_000);
        }
        assertThat(rig.vote(rig.prepare(put(SPEED, 0)))).isEqualTo(Vote.Answer.REFUSED);
        assertThat(rig.vote(rig.prepareForSafety(put(SPEED, 90)))).isEqualTo(Vote.Answer.REFUSED);

        long stop = rig.prepareForSafety(isHold ? hold(SPEED, 0, 0) : put(SPEED, 0));
        assertThat(rig.vote(stop)).isEqualTo(Vote.Answer.OK);
        rig.commit(stop);
        rig.pass(3_000);

        assertThat(rig.writes).containsExactly("speed 0");
        assertThat(rig.isApplied(stop)).isTrue();
    }

    @Test
    void aFanWithNoRecordThatSomebodyIsSeenToChangeIsTheirs() {
        joinWithNoRecordAt(33);
        rig.registers[SPEED] = 44;
        rig.pass(2_000);

        assertThat(rig.vote(rig.prepareForSafety(put(SPEED, 0)))).isEqualTo(Vote.Answer.REFUSED);
    }

    @Test
    void aFanThatIsFoundStoppedWithNoRecordTakesASafetyHoldAtZero() {
        joinWithNoRecordAt(0);

        assertThat(rig.vote(rig.prepareForSafety(hold(SPEED, 0, 0))))
                .as("the vote on a safety hold")
                .isEqualTo(Vote.Answer.OK);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theEndOfASafetyHoldStartsNoFanThatWasFoundStopped(boolean afterAnUnsavedStart, boolean restarts) {
        if (afterAnUnsavedStart) {
            stopAfterAnUnsavedStart();
        } else {
            joinWithNoRecordAt(0);
            rig.registers[RUN] = 0;
        }
        long stop = performForSafety(hold(SPEED, 0, 8_000));
        assertThat(rig.isApplied(stop)).isTrue();
        rig.writes.remove("speed 0");
        if (restarts) {
            rig.restart();
        }
        rig.pass(20_000);
        assertStopped();
        assertThat(rig.isApplied(performForSafety(hold(SPEED, 0, 5_000)))).isTrue();
        rig.writes.remove("speed 0");
        rig.pass(10_000);
        assertStopped();

        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.registers[SPEED]).isEqualTo(80);
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSafetyStopDropsAStartThatIsInDoubt(boolean restartsAgain) {
        long start = stopAfterAnUnsavedStart();
        if (restartsAgain) {
            rig.restart();
            rig.pass(3_000);
        }
        assertThat(rig.isApplied(start)).isFalse();

        assertThat(rig.isApplied(performForSafety(put(SPEED, 0)))).isTrue();
        assertThat(rig.acknowledgement(start).getBegan().getDropped()).isTrue();
        assertThat(rig.writes).doesNotContain("speed 80");
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @Test
    void aHandBackMakesAStartThatIsInDoubt() {
        long start = stopAfterAnUnsavedStart();
        rig.handBack();
        rig.pass(2_000);

        assertThat(rig.writes).containsExactly("speed 80");
        assertThat(rig.isApplied(start)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStartThatIsKnownNotToHaveArrivedIsMadeAfterARestart(boolean wasRefused) {
        rig.perform(put(SPEED, 0));
        long start = rig.prepare(put(SPEED, 80));
        rig.refusesWrites = true;
        rig.answers = wasRefused;
        rig.commit(start);
        rig.pass(3_000);
        rig.kill();
        rig.pass(60_000);
        rig.restart();
        rig.refusesWrites = false;
        rig.answers = true;
        rig.pass(3_000);

        assertThat(rig.registers[SPEED]).isEqualTo(80);
        assertThat(rig.isApplied(start)).isTrue();
    }

    private long stopAfterAnUnsavedStart() {
        rig.perform(put(SPEED, 0));
        rig.afterWrite = rig::kill;
        long start = rig.perform(put(SPEED, 80));
        rig.afterWrite = () -> {};
        stopAtThePanel();
        rig.pass(25_000);
        rig.restart();
        rig.pass(5_000);
        return start;
    }

    private long performForSafety(DeviceOp op) {
        long part = rig.prepareForSafety(op);
        assertThat(rig.vote(part)).isEqualTo(Vote.Answer.OK);
        rig.commit(part);
        rig.pass(2_000);
        return part;
    }

    private void joinWithNoRecordAt(int speed) {
        rig.registers[RUN] = 1;
        rig.registers[SPEED] = speed;
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.member.clearOutputs().clearOutputsIn().setIncarnation(5);
        rig.writes.clear();
        rig.restartWithBlankFlash();
        rig.pass(5_000);
    }

    @Test
    void feedbackThatIsStillOnItsWayAfterARestartIsNoOverride() {
        long start = killBeforeTheReadBack(Equipment.Reading.FEEDBACK);
        rig.restart();
        rig.pass(5_000);
        assertThat(rig.member.getOverridden()).isFalse();

        rig.registers[SPEED] = 60;
        rig.pass(1_000);
        assertThat(rig.isApplied(start)).isTrue();
        assertThat(rig.writes).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 3000", "0, 8000", "80, 1500", "80, 8000", "20, 8000"})
    void aHoldThatEndsAfterARestartWithItsFeedbackUnseenIsEndedUnlessTheFanWasStopped(int shows, int lastsMs) {
        rig.readings[SPEED] = Equipment.Reading.FEEDBACK;
        rig.restart();
        rig.pass(1_000);
        rig.afterWrite = () -> rig.registers[SPEED] = 80;
        long part = rig.start(true, hold(SPEED, 20, lastsMs));
        rig.pass(1_000);
        rig.member.putBriefHoldsLeftMs(DeviceTupleIds.put(part, 0), lastsMs - 1_000);
        rig.registers[SPEED] = shows;
        rig.writes.clear();
        rig.restart();
        rig.pass(30_000);

        assertThat(rig.writes).isEqualTo(shows == 0 ? List.of() : List.of("speed 80"));
        assertThat(rig.member.getOverridden()).isEqualTo(shows == 0);
    }

    /** unsaved-write-restarts-a-stopped-fan */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 25000", "true, 0"})
    void aStopIsNotUndoneByAGatewayWhoseDiskLacksTheAcceptedWrite(boolean losesItsFiles, int outageMs) {
        assertStoppedAfterAnOutage(losesItsFiles, outageMs);
    }

    private void assertStoppedAfterAnOutage(boolean losesItsFiles, int lastsMs) {
        rig.perform(put(SPEED, 0));
        rig.afterWrite = rig::kill;
        rig.perform(put(SPEED, 80));
        assertThat(rig.registers[SPEED]).isEqualTo(80);
        rig.afterWrite = () -> {};
        stopAtThePanel();
        rig.pass(lastsMs);
        if (losesItsFiles) {
            rig.outputs = WrittenOutputs.getDefaultInstance();
            rig.restartWithBlankFlash();
        } else {
            rig.restart();
        }
        rig.pass(30_000);

        assertStopped();
    }

    @Test
    void nothingElseIsWrittenWhileTheDriveShowsAnotherValueThanItTook() {
        rig.perform(put(RUN, 1));
        rig.perform(hold(RUN, 0, 12_000));
        rig.ceiling = 60;
        rig.perform(put(SPEED, 90));
        rig.pass(30_000);
        assertThat(rig.member.getOverridden()).isTrue();
        assertThat(rig.registers[RUN]).isZero();

        rig.registers[SPEED] = 90;
        rig.pass(3_000);
        assertThat(rig.registers[RUN]).isOne();
    }

    @Test
    void aLaterLineWaitsForAWriteThatTheDriveDidNotKeep() {
        rig.ceiling = 60;
        rig.perform(put(SPEED, 90), put(RUN, 1));
        rig.pass(30_000);

        assertThat(rig.registers[RUN]).isZero();
    }

    @Test
    void aCommitThatComesLateStaysPendingUntilTheRegisterShowsItsValue() {
        long part = rig.prepare(put(SPEED, 50));
        stopAtThePanel();
        rig.pass(1_000);
        rig.commit(part);
        rig.pass(1_000);
        rig.restart();
        rig.pass(5_000);
        assertStopped();
        assertThat(rig.isApplied(part)).isFalse();

        rig.registers[SPEED] = 50;
        rig.pass(2_000);
        assertThat(rig.isApplied(part)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway restart", "silence", "drive restart"})
    void aWriteThatHasLongBeenRefusedIsNotMadeOverALaterStop(String trouble) {
        rig.refusesWrites = true;
        long part = rig.perform(put(SPEED, 50));
        if (trouble.equals("gateway restart")) {
            rig.restart();
        } else {
            rig.answers = false;
            rig.pass(5_000);
            rig.registers[SPEED] = trouble.equals("silence") ? 80 : 10;
            rig.answers = true;
        }
        rig.pass(5_000);
        stopAtThePanel();
        rig.pass(2_000);
        rig.refusesWrites = false;
        rig.pass(5_000);

        assertStopped();
        assertThat(rig.isApplied(part)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 80})
    void aWriteThatLostItsAnswerAndWaitsForALeaseIsNotMadeOverALaterStop(int speedBefore) {
        rig.perform(put(SPEED, speedBefore));
        long part = rig.prepare(put(SPEED, 50));
        rig.afterWrite = () -> rig.answers = false;
        rig.grantsLeases = false;
        rig.commit(part);
        rig.pass(15_000);
        rig.afterWrite = () -> {};
        rig.answers = true;
        rig.pass(5_000);
        assertThat(rig.registers[SPEED]).isEqualTo(50);
        assertThat(rig.member.getOverridden()).isFalse();

        stopAtThePanel();
        rig.pass(2_000);
        rig.grantsLeases = true;
        rig.pass(15_000);
        assertStopped();
    }

    @Test
    void theRefusedEndOfAHoldIsNotWrittenOverAStopThatCameWhileTheGatewayWasDown() {
        rig.perform(hold(SPEED, 20, 5_000));
        rig.refusesWrites = true;
        rig.pass(8_000);
        stopAtThePanel();
        rig.refusesWrites = false;
        rig.restart();
        rig.pass(5_000);

        assertStopped();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierLineForThePointIsNoOverrideWhileTheLaterIsRefused(boolean restarts) {
        rig.afterWrite = () -> rig.refusesWrites = true;
        long part = rig.perform(put(SPEED, 30), put(SPEED, 50));
        assertThat(rig.registers[SPEED]).isEqualTo(30);
        if (restarts) {
            rig.restart();
        }
        rig.pass(5_000);
        rig.afterWrite = () -> {};
        rig.refusesWrites = false;
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(50);
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void anEditOfARangeKeepsWhatIsKnownOfTheRegister() {
        stopAtThePanel();
        rig.max = 70;
        rig.restartWithBlankFlash();
        rig.pass(5_000);

        assertStopped();
    }

    @Test
    void anEditOfItsOwnMappingTakesTheShardsWordForIt() {
        stopAtThePanel();
        rig.pass(2_000);
        rig.places[SPEED]++;
        rig.restartWithBlankFlash();
        rig.pass(5_000);

        assertStopped();
    }

    @Test
    void anEditedPointStaysOverriddenWhenAnotherIsGivenBack() {
        rig.registers[RUN] = 1;
        stopAtThePanel();
        rig.pass(2_000);
        rig.places[SPEED]++;
        rig.restartWithBlankFlash();
        rig.pass(5_000);
        rig.registers[RUN] = 0;
        rig.pass(5_000);

        assertStopped();
    }

    @Test
    void anEditedPointStaysOverriddenThoughOnlyItsGatewayKnewOfIt() {
        stopAtThePanel();
        rig.pass(2_000);
        rig.member.setOverridden(false);
        rig.places[SPEED]++;
        rig.restartWithBlankFlash();
        rig.pass(5_000);

        assertStopped();
    }

    @Test
    void aRestartedGatewayKnowsFromItsOwnFileWhatNoLogHas() {
        stopAtThePanel();
        rig.member.clearOutputs();
        rig.restart();
        rig.pass(5_000);

        assertStopped();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayThatWasDownAndHasLostItsFilesLeavesItToo(boolean keepsItsFlash) {
        stopAtThePanel();
        rig.outputs = WrittenOutputs.getDefaultInstance();
        if (keepsItsFlash) {
            rig.restart();
        } else {
            rig.restartWithBlankFlash();
        }
        rig.pass(5_000);

        assertStopped();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayWithoutItsFilesMakesACommitThatWasNeverWrittenUnlessTheFanWasStopped(boolean stopped) {
        long part = rig.prepare(put(SPEED, 50));
        rig.refusesWrites = true;
        rig.commit(part);
        rig.pass(1_000);
        rig.snapshot[SPEED] = 50;
        rig.registers[SPEED] = stopped ? 0 : 80;
        rig.refusesWrites = false;
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.restartWithBlankFlash();
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(stopped ? 0 : 50);
        assertThat(rig.member.getOverridden()).isEqualTo(stopped);
    }

    @Test
    void aWriteThatTheShardNeverHeardOfIsNoOverride() {
        rig.registers[SPEED] = 50;
        rig.snapshot[SPEED] = 50;
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.restartWithBlankFlash();
        rig.pass(5_000);

        assertThat(rig.member.getOverridden()).isFalse();
        assertThat(rig.isApplied(rig.perform(put(SPEED, 60)))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatALogOnAnOldDiskHasLostIsNoOverride(boolean stopped) {
        List<KnownOutput> old = List.copyOf(rig.member.getOutputsList());
        rig.perform(put(SPEED, 50));
        rig.member.clearOutputs().addAllOutputs(old).setIncarnation(5);
        rig.registers[SPEED] = stopped ? 0 : 50;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(stopped ? 0 : 80);
        assertThat(rig.member.getOverridden()).isEqualTo(stopped);
    }

    @Test
    void aStopAtThePanelOutlastsANewEpoch() {
        stopAtThePanel();
        rig.member.setIncarnation(5);
        rig.restart();
        rig.pass(5_000);

        assertStopped();
    }

    @ParameterizedTest
    @ValueSource(ints = {22, 27, 32, 37, 42, 5_000})
    void aGatewayWithoutItsFilesTakesItsShardsWordForIt(int restartsAgainAfterMs) {
        stopAtThePanel();
        rig.pass(2_000);
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.restartWithBlankFlash();
        rig.pass(restartsAgainAfterMs);
        rig.restart();
        rig.pass(5_000);

        assertStopped();
    }

    @Test
    void aGatewayWithoutItsFilesKeepsAnOverrideThoughItsShardKnowsOfNoOutputs() {
        stopAtThePanel();
        rig.pass(2_000);
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.member.clearOutputs();
        rig.restartWithBlankFlash();
        rig.pass(5_000);

        assertStopped();
    }

    @Test
    void aValueThatTheDriveCapsIsNoOtherWritersSoItsHoldStillEnds() {
        rig.ceiling = 90;
        rig.perform(hold(SPEED, 100, 20_000));
        rig.pass(30_000);

        assertThat(rig.registers[SPEED]).isEqualTo(80);
    }

    @ParameterizedTest
    @CsvSource({"80, nothing", "0, nothing", "80, restart", "0, restart", "80, hold", "0, hold"})
    void aStopDuringTheSilenceAfterAnAcceptedWriteIsNotUndone(int speedBefore, String more) {
        rig.perform(put(SPEED, speedBefore));
        rig.afterWrite = () -> rig.answers = false;
        long part = more.equals("hold")
                ? rig.start(true, put(SPEED, 40), hold(SPEED, 60, 8_000))
                : rig.perform(put(SPEED, 60));
        rig.pass(5_000);
        rig.afterWrite = () -> {};
        stopAtThePanel();
        if (more.equals("restart")) {
            rig.restart();
        }
        rig.pass(5_000);
        rig.answers = true;
        rig.pass(20_000);
        assertStopped();
        assertThat(rig.isApplied(part)).isFalse();

        rig.handBack();
        rig.pass(2_000);
        assertThat(rig.writes).containsExactly(more.equals("hold") ? "speed 40" : "speed 60");
    }

    @Test
    void aStopDuringTheSilenceAfterAVoteIsNotUndoneByItsCommit() {
        long part = rig.prepare(put(SPEED, 60));
        rig.answers = false;
        rig.commit(part);
        rig.pass(5_000);
        stopAtThePanel();
        rig.answers = true;
        rig.pass(10_000);

        assertStopped();
    }

    private void stopAtThePanel() {
        rig.registers[SPEED] = 0;
        rig.writes.clear();
    }

    private void assertStopped() {
        assertThat(rig.writes).as("the writes to a stopped fan").isEmpty();
        assertThat(rig.member.getOverridden()).isTrue();
    }

    /** The stopped fan accepts 60, and still shows 0. */
    private long killBeforeTheReadBack(Equipment.Reading reading) {
        rig.readings[SPEED] = reading;
        rig.restart();
        rig.pass(1_000);
        rig.perform(put(SPEED, 0));
        rig.afterWrite = () -> rig.registers[SPEED] = 0;
        long start = rig.perform(put(SPEED, 60));
        rig.kill();
        rig.afterWrite = () -> {};
        rig.writes.clear();
        return start;
    }
}
