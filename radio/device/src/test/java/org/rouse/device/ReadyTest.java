package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.countUp;
import static org.rouse.device.Rig.highPpm;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;
import static org.rouse.device.Rig.release;

import java.math.BigDecimal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Vote;

/** A device that takes a wake call for its prepare. Part 1 shows it what to expect, so it is ready under number 2. */
class ReadyTest {
    private final Rig rig = Rig.joined();

    @BeforeEach
    void sense() {
        rig.sense(PPM, 1200);
        rig.logAll();
        rig.tell(Rig.brief(true, true));
    }

    @Test
    void anActuatorLocksForAnyValueInItsRangeAndActsOnTheOneInTheCommitOnceEvenAcrossAPowerCut() {
        callAfter(put(DAMPER, 20));
        assertThat(rig.last(Vote.class).cover())
                .isEqualTo(new Cover.Range(DAMPER, BigDecimal.ZERO, BigDecimal.valueOf(100)));
        assertThat(rig.board.log.lines).containsExactly("ready 2");

        rig.board.cutPower();
        rig.board.runMs(100);
        rig.tell(commitOf(70));
        rig.tell(commitOf(70));
        rig.board.cutPower();

        assertThat(rig.board.log.starting("act")).containsExactly("act 2 70");
        assertThat(rig.bag()).contains("position=70");
    }

    @Test
    void aCommitReplacesTheValueOfAPreparedCommandIfItIsInRange() {
        callAfter(put(DAMPER, 20));
        rig.tell(prepare(2, 2, put(DAMPER, 30)));
        rig.tell(commitOf(101));
        rig.tell(commitOf(70));
        rig.board.cutPower();

        assertThat(rig.board.log.starting("act")).containsExactly("act 2 70");
        assertThat(rig.bag()).contains("position=70");
    }

    @Test
    void aCommitWithNoValueOrOneOutOfRangeMovesNothing() {
        callAfter(put(DAMPER, 20));
        rig.tell(commit(2));
        rig.tell(commitOf(101));

        assertThat(rig.board.log.lines).containsExactly("ready 2");
    }

    @Test
    void aPrepareThatIsCoveredKeepsTheLockThoughTheDeviceWouldRefuseItNow() {
        callAfter(put(DAMPER, 20));
        breakDown();
        assertThat(rig.ask(prepare(2, 2, put(DAMPER, 70)))).isEqualTo(Answer.WITHDRAWN);
        rig.tell(commit(2));

        assertThat(rig.bag()).contains("position=70");
    }

    @Test
    void aPrepareThatIsNotCoveredIsJudgedAfresh() {
        callAfter(put(DAMPER, 20));

        assertThat(rig.ask(prepare(2, 2, put(DAMPER, 101)))).isEqualTo(Answer.REFUSED);
        assertThat(rig.board.log.lines).containsExactly("ready 2", "unlock 2");
    }

    @Test
    void aSensorLocksItsReadingAndTakesItsWordBackWhenThatChanges() {
        callAfter(highPpm());
        assertThat(rig.last(Vote.class).cover()).isEqualTo(new Cover.Reading(PPM, Value.of(1200)));
        assertThat(rig.last(Vote.class).ask()).isNotZero();

        rig.sense(PPM, 700);
        assertThat(rig.last(Vote.class).ask()).isZero();
        assertThat(rig.bag()).contains("ppm=1200");
        rig.tell(release(2));
        assertThat(rig.bag()).contains("ppm=700");
    }

    @Test
    void aSampleThatBreaksAReadyLockButNotThePartThatFollowsLeavesThePartOkAlsoAfterAPowerCut() {
        callAfter(highPpm());
        rig.sense(PPM, 1300);

        assertThat(rig.ask(prepare(2, 2, highPpm()))).isEqualTo(Answer.OK);
        assertThat(rig.last(Vote.class).sample())
                .isEqualTo(rig.last(Uplink.Sample.class).number());
        assertThat(rig.board.log.starting("unlock")).isEmpty();
        assertThat(rig.bag()).contains("ppm=1300");
        rig.board.cutPower();
        rig.board.runMs(100);
        assertThat(rig.ask(prepare(2, 2, highPpm()))).isEqualTo(Answer.OK);
    }

    @Test
    void aPartThatPinsTakesTheReadingThatItsVoteNamesAndNotTheOneOfTheReadyLock() {
        callAfter(highPpm());
        rig.sense(PPM, 1300);

        assertThat(rig.ask(prepare(2, 2, new Op.Rd(PPM, ((Op.Rd) highPpm()).condition(), true))))
                .isEqualTo(Answer.OK);
        assertThat(rig.last(Vote.class).sample())
                .isEqualTo(rig.last(Uplink.Sample.class).number());
        rig.sense(PPM, 1400);
        assertThat(rig.bag()).contains("ppm=1300");
    }

    @Test
    void aSampleThatBreaksThePartTooLeavesItWithdrawn() {
        callAfter(highPpm());
        rig.sense(PPM, 700);

        assertThat(rig.ask(prepare(2, 2, highPpm()))).isEqualTo(Answer.WITHDRAWN);
        assertThat(rig.bag()).contains("ppm=1200");
    }

    @Test
    void aFaultyDeviceDoesNotAnswer() {
        rig.tell(prepare(1, 1, put(DAMPER, 20)), release(1));
        breakDown();
        rig.logAll();
        callLater();

        assertThat(rig.all(Vote.class)).isEmpty();
    }

    @Test
    void aDeviceWhoseLastPartWasUnusualDoesNotAnswer() {
        callAfter(countUp(0));

        assertThat(rig.frames).isZero();
    }

    @Test
    void aLockedDeviceTakesNoSecondLock() {
        rig.tell(prepare(1, 1, put(DAMPER, 20)), release(1));
        rig.sense(BADGE, 7);
        callLater();

        assertThat(rig.board.log.lines).isEmpty();
    }

    @Test
    void aCallOnTheHeelsOfAnOutcomeIsNotAnswered() {
        rig.tell(prepare(1, 1, put(DAMPER, 20)));
        rig.board.firmware().received(rig.seal(release(1)));
        rig.board.runMs(10);
        rig.forgetHistory();
        rig.board.call();
        rig.board.runMs(20);

        assertThat(rig.frames).isZero();
    }

    private void breakDown() {
        rig.board.fitness = BoardCondition.FAULT;
        rig.board.firmware().fitnessChanged();
        rig.board.runMs(20);
    }

    private void callAfter(Op... ops) {
        rig.tell(prepare(1, 1, ops), release(1));
        callLater();
    }

    private void callLater() {
        rig.board.runMs(3_000);
        rig.forgetHistory();
        rig.board.call();
        rig.board.runMs(20);
    }

    private static Downlink commitOf(long position) {
        return new Downlink.Commit(ME, 2, Downlink.Ack.NOW, Value.of(position));
    }
}
