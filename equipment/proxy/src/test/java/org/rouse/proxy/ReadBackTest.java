package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.RUN;
import static org.rouse.proxy.WiredRig.SPEED;
import static org.rouse.proxy.WiredRig.put;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.proxy.Equipment.Reading;
import org.rouse.tuples.DeviceTupleIds;

/** Registers that do not read back just what they were written. */
class ReadBackTest {
    private final WiredRig rig = new WiredRig();

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "restart", "lost files"})
    void aValueThatTheDriveRoundsIsAppliedAndStaysSo(String trouble) {
        rig.ceiling = 80;
        rig.snapshot[SPEED] = 81;
        assertThat(rig.isApplied(rig.perform(put(SPEED, 81)))).isTrue();

        if (trouble.equals("restart")) {
            rig.member.clearOutputs();
            rig.restart();
        } else if (trouble.equals("lost files")) {
            rig.outputs = WrittenOutputs.getDefaultInstance();
            rig.restartWithBlankFlash();
        }
        rig.pass(5_000);

        assertThat(rig.member.getOverridden()).isFalse();
        assertThat(rig.writes).containsExactly("speed 81");
    }

    @Test
    void aPartThatTheDriveDidNotKeepIsNotAcknowledgedByAGatewayThatHasLostItsFiles() {
        rig.ceiling = 60;
        long part = rig.perform(put(SPEED, 90));
        rig.pass(3_000);
        rig.snapshot[SPEED] = 90;
        rig.snapshotTuples[SPEED] = DeviceTupleIds.put(part, 0);
        rig.outputs = WrittenOutputs.getDefaultInstance();
        rig.restartWithBlankFlash();
        rig.pass(2_000);
        rig.commit(part);
        rig.pass(2_000);

        assertThat(rig.isApplied(part)).isFalse();
    }

    @Test
    void aVoteSaysHowLongItWaitedForTheRequestBeforeIts() {
        rig.answers = false;
        rig.pass(100);
        rig.answers = true;
        rig.prepare(put(SPEED, 1));
        rig.pass(1_500);

        assertThat(rig.said.stream()
                        .filter(GatewayItem::hasVote)
                        .findFirst()
                        .orElseThrow()
                        .getVote()
                        .getWaitedMs())
                .isBetween(500, 1_000);
    }

    @Test
    void aLaterChangeAsSmallAsARoundingIsAnOverride() {
        rig.perform(put(SPEED, 81));
        rig.registers[SPEED] = 80;
        rig.pass(2_000);

        assertThat(rig.member.getOverridden()).isTrue();
    }

    @Test
    void aWriteOnlyRegisterThatClearsItselfIsWrittenOnceForEachCommand() {
        read(RUN, Reading.NONE);
        rig.afterWrite = () -> rig.registers[RUN] = 0;
        rig.perform(put(RUN, 1));
        long again = rig.perform(put(RUN, 1));
        assertThat(rig.isApplied(again)).isTrue();
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.writes).containsExactly("run 1", "run 1");
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @Test
    void equipmentThatIsAllWriteOnlyStillHasToAnswerBeforeItVotes() {
        rig.readings[SPEED] = Reading.NONE;
        read(RUN, Reading.NONE);
        assertThat(rig.vote(rig.prepare(put(SPEED, 1)))).isEqualTo(Vote.Answer.OK);

        rig.answers = false;
        long part = rig.prepare(put(RUN, 1));
        rig.pass(5_000);
        assertThat(rig.said).noneMatch(item -> item.getVote().getNumber() == part);
    }

    @Test
    void feedbackThatRampsOnceALaterLineHasStartedTheFanIsWaitedFor() {
        read(SPEED, Reading.FEEDBACK);
        rig.afterWrite = () -> rig.registers[SPEED] = 0;
        long part = rig.perform(put(SPEED, 80), put(RUN, 1));
        for (int speed : new int[] {20, 40, 60, 79}) {
            rig.registers[SPEED] = speed;
            rig.pass(1_500);
        }
        assertThat(rig.isApplied(part)).isFalse();
        rig.registers[SPEED] = 80;
        rig.pass(500);

        assertThat(rig.writes).containsExactly("speed 80", "run 1");
        assertThat(rig.isApplied(part)).isTrue();
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @Test
    void feedbackThatNeverFollowsLeavesThePartPendingUnderAnOverride() {
        read(SPEED, Reading.FEEDBACK);
        rig.afterWrite = () -> rig.registers[SPEED] = 0;
        long part = rig.perform(put(SPEED, 80));
        rig.pass(12_000);

        assertThat(rig.isApplied(part)).isFalse();
        assertThat(rig.member.getOverridden()).isTrue();
    }

    @Test
    void aChangeAtFeedbackAfterAHandBackThatWaitsForTheDiskIsANewOverride() {
        read(SPEED, Reading.FEEDBACK);
        rig.registers[SPEED] = 30;
        rig.pass(2_000);
        rig.diskHangs = true;
        rig.handBack();
        rig.pass(2_000);
        rig.registers[SPEED] = 70;
        rig.pass(2_000);
        rig.diskHangs = false;
        rig.pass(3_000);

        assertThat(rig.writes).isEmpty();
        assertThat(rig.member.getOverridden()).isTrue();
    }

    @Test
    void theWritesOfASafetyPartAreUrgent() {
        rig.urgencies.clear();
        rig.perform(put(SPEED, 80));
        Commit.Builder stop = Commit.newBuilder().setNumber(rig.prepare(put(SPEED, 0)));
        stop.getEffortBuilder().setUrgency(Effort.Lane.SAFETY);
        rig.commit(stop);
        rig.pass(1_000);

        assertThat(rig.urgencies).containsExactly(Port.Urgency.TRANSACTION, Port.Urgency.SAFETY);
    }

    private void read(int point, Reading reading) {
        rig.readings[point] = reading;
        rig.places[point] += 2;
        rig.restartWithBlankFlash();
        rig.pass(2_000);
        rig.writes.clear();
    }
}
