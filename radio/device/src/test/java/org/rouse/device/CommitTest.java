package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.COUNT;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.NOTE;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.countUp;
import static org.rouse.device.Rig.highPpm;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;
import static org.rouse.device.Rig.release;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.device.memory.RamBudget;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Drops;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Vote;

class CommitTest {

    private final Rig rig = Rig.joined();

    @Test
    void anActuatorMovesOnlyAfterCommitAndOnceHoweverOftenItIsTold() {
        assertThat(rig.ask(prepare(1, 1, put(DAMPER, 100)))).isEqualTo(Answer.OK);
        assertThat(rig.board.moves).isEmpty();
        rig.tell(commit(1));
        rig.tell(commit(1));
        assertThat(rig.board.log.lines).containsExactly("lock 1", "act 1 100", "unlock 1");
        assertThat(rig.board.moves).containsExactly(Value.of(100));
        assertThat(rig.heard).filteredOn(item -> Rig.acknowledges(item, 1)).hasSize(2);
        assertThat(rig.board.writeSizes).hasSize(2).allMatch(bytes -> bytes <= 32);
        assertThat(rig.board.listening).isFalse();
    }

    @Test
    void aRecordingOfALostClusterMovesNoDeviceThatHasJoinedTheNextAndRestarted() {
        List<Frame> recording = List.of(rig.seal(prepare(500, 500, put(DAMPER, 100))), rig.seal(commit(500)));
        Rig anew = new Rig();
        anew.epoch = rig.epoch + 1;
        anew.join(1, Rig.FIRST_TUPLES);
        anew.board.cutPower();
        anew.board.runMs(100);

        recording.forEach(anew::deliver);
        assertThat(anew.board.moves).doesNotContain(Value.of(100));

        anew.tell(prepare(1, 1, put(DAMPER, 50)));
        anew.tell(commit(1));
        assertThat(anew.board.moves).contains(Value.of(50));
    }

    @Test
    void aReleaseChangesNothingAndIsNotAcknowledged() {
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        rig.tell(release(1));
        rig.board.runMs(5000);
        assertThat(rig.frames).isEqualTo(1);
        assertThat(rig.bag()).containsExactly("position=20", "count=0");
    }

    @Test
    void aPrepareThatItsReleaseOvertookTakesNoLockEvenAfterAPowerCut() {
        rig.tell(release(1));
        rig.board.cutPower();
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        assertThat(rig.board.log.lines).isEmpty();
    }

    @Test
    void aLateOpenAfterCloseLeavesItClosedAlsoAfterAPowerCut() {
        List<Frame> open = List.of(rig.seal(prepare(1, 1, put(DAMPER, 100))), rig.seal(commit(1)));
        open.forEach(rig::deliver);
        rig.tell(prepare(2, 2, put(DAMPER, 0)));
        rig.tell(commit(2));
        open.forEach(rig::deliver);
        rig.board.cutPower();
        open.forEach(rig::deliver);
        assertThat(rig.board.moves).containsExactly(Value.of(100), Value.of(0));
        assertThat(rig.board.log.starting("lock")).containsExactly("lock 1", "lock 2");
    }

    @Test
    void aFloorDropsTheLocksBelowIt() {
        rig.tell(prepare(1, 1, countUp(0)));
        assertThat(rig.ask(prepare(5, 5, countUp(0)))).isEqualTo(Answer.OK);
        assertThat(rig.board.log.lines).containsExactly("lock 1", "unlock 1", "lock 5");
    }

    @Test
    void aCommitOfAPartThatWasNeverLockedIsACountedDrop() {
        rig.tell(commit(3));
        assertThat(rig.heard).isEmpty();
        assertThat(rig.board.firmware().drops().count(Drops.Cause.MALFORMED)).isEqualTo(1);
    }

    @Test
    void partsThatCannotBeDoneAreRefusedWithoutALock() {
        for (Op op : List.of(
                put(DAMPER, 101),
                put(DAMPER, -1),
                put(PPM, 5),
                put(NOTE, 5),
                put(9, 1),
                new Op.Get(DAMPER, Value.of(20)),
                new Op.GetEvent(COUNT, 1))) {
            assertThat(rig.ask(prepare(1, 1, op))).as("%s", op).isEqualTo(Answer.REFUSED);
        }
        assertThat(rig.ask(prepare(1, 1, countUp(4)))).isEqualTo(Answer.NOK);
        assertThat(rig.ask(prepare(1, 1, highPpm()))).isEqualTo(Answer.NOK);
        assertThat(rig.board.writeSizes).isEmpty();
    }

    @Test
    void aFrameOfChainedPartsCostsOneWriteAndOneAnswer() {
        rig.tell(LongStream.range(0, 12)
                .mapToObj(n -> prepare(n + 1, 1, countUp(n)))
                .toArray(Downlink[]::new));
        assertThat(rig.all(Vote.class)).hasSize(12).allMatch(vote -> vote.answer() == Answer.OK);
        rig.tell(LongStream.rangeClosed(1, 12).mapToObj(Rig::commit).toArray(Downlink[]::new));
        assertThat(rig.frames).isEqualTo(2);
        assertThat(rig.board.writeSizes).hasSize(2);
        assertThat(rig.bag()).contains("count=12");
    }

    @Test
    void aChainedPartGetsRetryUntilTheOneBeforeItHasCome() {
        assertThat(rig.ask(prepare(2, 1, countUp(1)))).isEqualTo(Answer.RETRY);
        assertThat(rig.ask(prepare(1, 1, countUp(0)))).isEqualTo(Answer.OK);
        assertThat(rig.ask(prepare(3, 1, countUp(0)))).isEqualTo(Answer.RETRY);
        assertThat(rig.ask(prepare(2, 1, countUp(1)))).isEqualTo(Answer.OK);
    }

    @Test
    void aCommitWaitsForALowerWriterAndAsksForItsOutcomeAtOnce() {
        rig.tell(prepare(1, 1, put(DAMPER, 100)), prepare(2, 1, put(DAMPER, 0)));
        rig.forgetHistory();
        rig.tell(commit(2));
        assertThat(rig.board.moves).isEmpty();
        assertThat(rig.all(Vote.class)).extracting(Vote::number).containsExactly(1L);
        rig.tell(commit(1));
        assertThat(rig.board.log.starting("act")).containsExactly("act 1 100", "act 2 0");
    }

    @Test
    void aSixtyFifthLockGetsRetry() {
        for (int n = 0; n < 64; n++) {
            assertThat(rig.ask(prepare(n + 1, 1, countUp(n)))).isEqualTo(Answer.OK);
        }
        assertThat(rig.ask(prepare(65, 1, countUp(64)))).isEqualTo(Answer.RETRY);
    }

    @Test
    void aDeviceWithNoRoomForAnotherFinishedNumberSaysRetryUntilTheFloorRises() {
        for (int number = 2; number < 2 + RamBudget.NUMBERS; number++) {
            rig.tell(release(number));
        }
        assertThat(rig.ask(prepare(500, 1, put(DAMPER, 1)))).isEqualTo(Answer.RETRY);
        assertThat(rig.ask(prepare(500, 100, put(DAMPER, 1)))).isEqualTo(Answer.OK);
    }

    @Test
    void aSlotTakesSixtyFourTuplesWhicheverOrderThePartsComeIn() {
        for (int number = 1; number < 63; number++) {
            rig.tell(prepare(number, number, put(COUNT, number)), commit(number));
        }
        assertThat(rig.ask(prepare(64, 63, put(COUNT, 1)))).isEqualTo(Answer.OK);
        assertThat(rig.ask(prepare(63, 63, put(COUNT, 1)))).isEqualTo(Answer.RETRY);
        rig.tell(release(63), commit(64));
        assertThat(rig.ask(prepare(65, 65, put(COUNT, 1)))).isEqualTo(Answer.REFUSED);
    }

    @Test
    void aPartLargerThanAFrameIsGatheredInAnyOrder() {
        String note = "n".repeat(400);
        List<Downlink> pieces = new ArrayList<>(Fragments.split(prepare(1, 1, new Op.Put(NOTE, Value.of(note)))));
        Collections.reverse(pieces);
        pieces.forEach(rig::tell);
        rig.tell(commit(1));
        assertThat(rig.bag()).contains("note=" + Value.of(note));
    }
}
