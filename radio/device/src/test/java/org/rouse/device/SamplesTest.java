package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.highPpm;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;
import static org.rouse.device.Rig.release;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.rouse.device.memory.Backlog;
import org.rouse.device.memory.RamBudget;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Sample;
import org.rouse.wire.Uplink.Vote;

class SamplesTest {

    private final Rig rig = Rig.joined();

    @Test
    void aSampleThatStillFitsIsPublishedUnderTheLock() {
        rig.sense(PPM, 1200);
        rig.tell(prepare(1, 1, highPpm()));
        rig.sense(PPM, 1300);
        assertThat(rig.bag()).contains("ppm=1300");
        assertThat(rig.all(Vote.class)).extracting(Vote::answer).containsOnly(Answer.OK);
    }

    @Test
    void aFarSensorSleepsUntilAnAnswerCanComeButNotAfterARepeat() {
        rig.tell(new Downlink.Briefing(
                ME,
                0,
                new Brief(3, false, false, false, 1, 1, 3, 0, 5, 10, 30, 14, 4, 60, 200, 200, 10, 1_500, false)));
        rig.board.sample(PPM, Value.of(600));
        rig.board.runMs(8);
        assertThat(rig.frames).isOne();
        assertThat(rig.board.listening).isFalse();
        rig.board.runMs(6);
        while (rig.frames < 3) {
            assertThat(rig.board.listening).isTrue();
            rig.board.runMs(1);
        }
    }

    @Test
    void aSampleThatBreaksALockIsHeldReportedAndWithdrawsTheVote() {
        rig.sense(PPM, 1200);
        rig.logAll();
        rig.tell(prepare(1, 1, highPpm()));
        rig.forgetHistory();
        rig.sense(PPM, 500);
        assertThat(rig.heard)
                .containsExactly(
                        new Sample(3, Sample.Kind.READING, PPM, Value.of(500), false, 0),
                        new Vote(1, Answer.WITHDRAWN, 0, 2),
                        new Uplink.Over(0),
                        new Uplink.Manner(false, true));
        rig.sense(PPM, 1400);
        assertThat(rig.ask(prepare(2, 1, highPpm()))).isEqualTo(Answer.RETRY);
        rig.board.cutPower();
        rig.board.runMs(20);
        assertThat(rig.ask(prepare(1, 1, highPpm()))).isEqualTo(Answer.WITHDRAWN);
        assertThat(rig.bag()).contains("ppm=1200");
        rig.tell(release(1));
        assertThat(rig.board.log.lines).containsExactly("unlock 1", "publish 500", "publish 1400", "publish 1400");
    }

    @Test
    void anEventThatBreaksANoneIsHeldAndWithdrawsTheVote() {
        assertThat(rig.ask(prepare(1, 1, new Op.None(BADGE, Condition.equalTo(Value.of(9))))))
                .isEqualTo(Answer.OK);
        rig.sense(BADGE, 8);
        assertThat(rig.last(Vote.class).answer()).isEqualTo(Answer.OK);
        rig.sense(BADGE, 9);
        assertThat(rig.last(Vote.class).answer()).isEqualTo(Answer.WITHDRAWN);
        assertThat(rig.bag()).contains("badge=8").doesNotContain("badge=9");
    }

    @Test
    void aFaultAfterOkWithdrawsForGoodButACommitIsStillApplied() {
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        setFit(false);
        assertThat(rig.last(Sample.class).kind()).isEqualTo(Sample.Kind.UNFIT);
        assertThat(rig.ask(prepare(2, 1, put(DAMPER, 5)))).isEqualTo(Answer.REFUSED);
        setFit(true);
        assertThat(rig.last(Sample.class).kind()).isEqualTo(Sample.Kind.FIT);
        assertThat(rig.ask(prepare(1, 1, put(DAMPER, 100)))).isEqualTo(Answer.WITHDRAWN);
        rig.tell(commit(1));
        assertThat(rig.board.moves).containsExactly(Value.of(100));
    }

    @Test
    void aHigherAskGivesAVoteWithTheNewestSample() {
        rig.sense(PPM, 1200);
        rig.tell(prepare(1, 1, highPpm()));
        rig.sense(PPM, 1300);
        rig.tell(new Downlink.Prepare(ME, 1, 1, 1, List.of(highPpm()), Hints.PLAIN));
        assertThat(rig.last(Vote.class)).isEqualTo(new Vote(1, Answer.OK, 1, 3));
    }

    @Test
    void aPinnedReadingHoldsBackOneThatFitsAndIsWithdrawnOnlyByOneThatDoesNot() {
        rig.sense(PPM, 1200);
        rig.logAll();
        rig.ask(prepare(1, 1, new Op.Rd(PPM, ((Op.Rd) highPpm()).condition(), true)));
        rig.sense(PPM, 1300);
        assertThat(rig.last(Sample.class).value()).isEqualTo(Value.of(1300));
        assertThat(rig.last(Vote.class).answer()).isEqualTo(Answer.OK);
        assertThat(rig.bag()).contains("ppm=1200");

        rig.sense(PPM, 700);
        assertThat(rig.last(Vote.class).answer()).isEqualTo(Answer.WITHDRAWN);
        rig.tell(release(1));
        assertThat(rig.bag()).contains("ppm=700");
    }

    @Test
    void aHigherAskDoesNotUndoAWithdrawal() {
        rig.sense(PPM, 1200);
        rig.tell(prepare(1, 1, highPpm()));
        rig.sense(PPM, 500);
        assertThat(rig.ask(new Downlink.Prepare(ME, 1, 1, 1, List.of(highPpm()), Hints.PLAIN)))
                .isEqualTo(Answer.WITHDRAWN);
    }

    @Test
    void anEventHasOneTakerAtATimeAndIsGoneOnceTaken() {
        rig.sense(BADGE, 8);
        Op take = new Op.GetEvent(BADGE, 2);
        assertThat(rig.ask(prepare(2, 1, take))).isEqualTo(Answer.OK);
        assertThat(rig.ask(prepare(1, 1, take))).isEqualTo(Answer.RETRY);
        rig.tell(commit(2));
        assertThat(rig.ask(prepare(3, 1, take))).isEqualTo(Answer.NOK);
    }

    @Test
    void anEventExpiresOnTimeUnlessItIsLocked() {
        rig.sense(BADGE, 8);
        rig.sense(BADGE, 9);
        rig.tell(prepare(1, 1, new Op.GetEvent(BADGE, 2)));
        rig.board.runMs(59_900);
        assertThat(rig.board.log.starting("expire")).isEmpty();
        rig.board.runMs(200);
        assertThat(rig.board.log.starting("expire")).containsExactly("expire 9");
        rig.tell(release(1));
        assertThat(rig.board.log.starting("expire")).containsExactly("expire 9", "expire 8");
    }

    @Test
    void anEventThatALockHasKeptPastItsTimeTakesNoOtherLock() {
        rig.sense(BADGE, 8);
        rig.tell(prepare(1, 1, new Op.RdEvent(BADGE, 2)));
        rig.board.runMs(60_100);

        rig.tell(prepare(2, 2, new Op.GetEvent(BADGE, 2)));

        assertThat(rig.board.log.starting("lock")).containsExactly("lock 1");
        assertThat(rig.board.log.starting("expire")).containsExactly("expire 8");
    }

    @Test
    void aSixtyFifthEventIsReportedAsAnOverflow() {
        for (int badge = 0; badge < 65; badge++) {
            rig.sense(BADGE, badge);
            rig.logAll();
        }
        assertThat(rig.last(Sample.class))
                .extracting(Sample::kind, Sample::point)
                .containsExactly(Sample.Kind.OVERFLOW, BADGE);
        assertThat(rig.bag()).contains("badge=63").doesNotContain("badge=64");
    }

    @Test
    void theNewsOfAnEventThatFoundTheBacklogFullOutlivesAPowerCut() {
        for (int ppm = 1; ppm < 300; ppm++) {
            rig.sense(PPM, 1000 + 100 * (ppm % 2));
        }
        rig.sense(BADGE, 1_000_000);
        rig.board.runMs(1_000);
        rig.board.cutPower();
        for (int round = 0; round < 20; round++) {
            rig.board.runMs(20);
            rig.logAll();
        }
        assertThat(rig.all(Sample.class)).extracting(Sample::kind).contains(Sample.Kind.OVERFLOW);
    }

    @Test
    void unloggedSamplesOutliveAPowerCutAndSayHowFarApartTheyWere() {
        rig.sense(BADGE, 8);
        rig.board.runMs(680);
        rig.sense(BADGE, 9);
        rig.forgetHistory();
        rig.board.cutPower();
        rig.board.runMs(20);
        assertThat(rig.all(Sample.class)).extracting(Sample::number).containsExactly(2L, 3L, 4L);
        assertThat(rig.heard).contains(new Sample(3, Sample.Kind.READING, BADGE, Value.of(9), true, 700));
        assertThat(rig.last(Sample.class).kind()).isEqualTo(Sample.Kind.BOOT);
    }

    @Test
    void aReportIsRepeatedUntilItIsLogged() {
        rig.sense(PPM, 600);
        rig.board.runMs(Brief.NONE.receiptMs());
        assertThat(rig.frames).isEqualTo(2);
        rig.logAll();
        rig.board.runMs(60_000);
        assertThat(rig.frames).isEqualTo(2);
    }

    @Test
    void aFullBacklogKeepsTheNewestReadingAndStillWithdraws() {
        rig.sense(PPM, 1200);
        rig.tell(prepare(1, 1, highPpm()));
        for (int ppm = 1201; ppm < 1500; ppm++) {
            rig.sense(PPM, ppm);
        }
        rig.sense(PPM, 400);
        assertThat(rig.last(Vote.class).answer()).isEqualTo(Answer.WITHDRAWN);
        rig.tell(release(1));
        assertThat(rig.ask(prepare(2, 2, highPpm()))).isEqualTo(Answer.RETRY);
        for (int round = 0; round < 20; round++) {
            rig.logAll();
        }
        assertThat(rig.last(Sample.class).value()).isEqualTo(Value.of(400));
        assertThat(rig.last(Sample.class).number())
                .as("of 301")
                .isLessThan(RamBudget.BACKLOG_BYTES / Backlog.bytesFor(Value.of(1201)) + 4);
        assertThat(rig.bag()).contains("ppm=400");
    }

    @Test
    void aSensorThatIsLockedForLongReportsEveryReadingAndPublishesNoneUntilItIsReleased() {
        rig.sense(PPM, 1200);
        rig.tell(prepare(1, 1, highPpm()));
        for (int ppm = 1; ppm <= 200; ppm++) {
            rig.sense(PPM, ppm);
            rig.board.runMs(5_000);
            assertThat(rig.last(Sample.class).value()).isEqualTo(Value.of(ppm));
            rig.logAll();
        }
        assertThat(rig.bag()).contains("ppm=1200");
        rig.tell(release(1));

        assertThat(rig.bag()).contains("ppm=200");
    }

    @Test
    void readingsThatFindNoRoomLeaveAGapWithAnOverflowAtEachEnd() {
        for (int ppm = 1; ppm <= 400; ppm++) {
            rig.sense(PPM, ppm);
        }
        for (int round = 0; round < 40; round++) {
            rig.logAll();
        }

        assertThat(rig.all(Sample.class).stream()
                        .collect(Collectors.toMap(Sample::number, Sample::kind, (first, again) -> first, TreeMap::new))
                        .values())
                .endsWith(Sample.Kind.READING, Sample.Kind.OVERFLOW, Sample.Kind.OVERFLOW, Sample.Kind.READING);
    }

    @Test
    void aWakeCallOnlyPutsOffAReport() {
        rig.sense(PPM, 600);
        rig.board.runMs(20);
        rig.board.call();
        int before = rig.frames;

        rig.board.runMs(60_000);

        assertThat(rig.frames).isGreaterThan(before);
    }

    private void setFit(boolean fit) {
        rig.board.fitness = fit ? BoardCondition.OK : BoardCondition.FAULT;
        rig.board.firmware().fitnessChanged();
        rig.board.runMs(20);
    }
}
