package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.FAR;
import static org.rouse.verification.Story.READER;
import static org.rouse.verification.Story.SLOT;
import static org.rouse.verification.Story.TOKENS;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.RecordLine;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

class IsolationCheckTest {
    private static final String ANY_NOTE = "(\"note\", _)";

    private final Story story = new Story("");
    private final Entry token = new Entry(-1, Tuple.of(Value.of("token")));
    private final Entry note = story.fresh(tuple("note", 1));

    @Test
    void twoCommitsCannotTakeOneTuple() {
        story.txn(100).get(TOKENS, token).commit();
        story.passes(Check.NO_TUPLE_TAKEN_TWICE)
                .txnOf("b", 200)
                .get(TOKENS, token)
                .commit();
        story.breaks(Check.NO_TUPLE_TAKEN_TWICE, "a/tokens#-1").breaks(Check.SERIAL_ORDER, "2 commits");
    }

    @Test
    void equalTuplesAreSeparateButCannotBeInvented() {
        Entry twin = story.fresh(token.tuple());
        story.txn(100).put(TOKENS, twin).commit();
        story.txn(200).get(TOKENS, token).get(TOKENS, twin).commit();
        story.passes(Check.NO_TUPLE_TAKEN_TWICE).passes(Check.VALID_AT_DECISION);
        story.txn(300).get(TOKENS, story.fresh(token.tuple())).commit();
        story.breaks(Check.VALID_AT_DECISION, "nothing that committed put");
    }

    @Test
    void oneEventCannotBecomeTwoTuples() {
        Entry badge = story.publish(100, READER, tuple("badge", 7));
        story.line(DeviceLine.publish(us(900), READER, 1, badge.tuple(), -50));
        story.breaks(Check.NO_TUPLE_TAKEN_TWICE, "one event became two");
    }

    @Test
    void aReadOfATupleThatHasGoneIsInvalid() {
        story.txn(100).rd(TOKENS, token, "(_)").commit();
        story.txn(100).get(TOKENS, token).commit();
        story.passes(Check.VALID_AT_DECISION).txn(100).rd(TOKENS, token, "(_)").commit();
        story.breaks(Check.VALID_AT_DECISION, "had left");
    }

    @Test
    void aReadOfAReplacedCommandIsInvalid() {
        Entry slow = story.fresh(tuple("speed", 1));
        story.txn(100).put(FAN, slow).commit();
        story.txn(200)
                .rd(FAN, slow, "(\"speed\", _)")
                .put(FAN, story.fresh(tuple("speed", 2)))
                .commit();
        story.passes(Check.VALID_AT_DECISION)
                .txn(300)
                .rd(FAN, slow, "(\"speed\", _)")
                .commit();
        story.breaks(Check.VALID_AT_DECISION, "had left");
    }

    @Test
    void twoCommitsThatEachNeedTheOthersTupleAbsentCannotBothCommit() {
        story.txn(100).none(FAR, ANY_NOTE).put(FAR, note).commit();
        story.passes(Check.VALID_AT_DECISION);
        story.txn(100)
                .none(FAR, ANY_NOTE)
                .put(FAR, story.fresh(tuple("note", 2)))
                .commit();
        story.breaks(Check.VALID_AT_DECISION, "held (\"note\", 1)");
    }

    @Test
    void aNoneSeesWhatEarlierLinesOfItsOwnDid() {
        story.txn(100).put(FAR, note).commit();
        story.txn(200).get(FAR, note).none(FAR, ANY_NOTE).commit();
        story.passes(Check.VALID_AT_DECISION);
        story.txn(300).put(FAR, story.fresh(note.tuple())).none(FAR, ANY_NOTE).commit();
        story.breaks(Check.VALID_AT_DECISION, "when none");
    }

    @Test
    void commitsOfTwoShardsMayLookReversedWithinTheClocksUncertainty() {
        story.txnOf("b", 100).get(FAR, note).commit();
        story.txn(101).put(FAR, note).commit();
        story.txn(500).none(FAR, ANY_NOTE).commit();
        story.breaks(Check.VALID_AT_DECISION, "not yet").line(new RecordLine.Clock(0, us(1)));
        story.passes(Check.VALID_AT_DECISION).passes(Check.SERIAL_ORDER);
    }

    @Test
    void writeSkewHasNoSerialOrderEvenWhenTheClocksCannotTell() {
        story.txn(50).put(FAR, note).commit();
        story.txn(100).rd(FAR, note, ANY_NOTE).get(TOKENS, token).commit();
        story.txnOf("b", 100).rd(TOKENS, token, "(_)").get(FAR, note).commit();
        story.passes(Check.VALID_AT_DECISION).breaks(Check.SERIAL_ORDER, "2 commits");
    }

    @Test
    void aSerialOrderMustAgreeWithRealTime() {
        story.txn(100).get(TOKENS, token).commit();
        story.txnOf("b", 200).begun(90).rd(TOKENS, token, "(_)").commit();
        story.passes(Check.SERIAL_ORDER)
                .txnOf("b", 300)
                .rd(TOKENS, token, "(_)")
                .commit();
        story.breaks(Check.SERIAL_ORDER, "must come before");
    }

    @Test
    void readingsThatStillFitMayBePublishedDuringALock() {
        Entry high = story.ppm(100, 1500);
        story.ppm(190, 1600);
        story.txn(200).rd(CO2, high, "(\"ppm\", > 1000)").commit();
        story.passes(Check.VALID_AT_DECISION).ppm(290, 900);
        story.txn(300).rd(CO2, high, "(\"ppm\", > 1000)").commit();
        story.breaks(Check.VALID_AT_DECISION, "did not show");
    }

    @Test
    void aHeldSampleMayContradictAVoteForTwoSecondsAndForLongerOnlyByAReportedWaitForAFaultyLog() {
        Entry high = story.ppm(100, 1500);
        story.sample(1000, CO2, tuple("ppm", 500));
        story.txn(3000).rd(CO2, high, "(\"ppm\", > 1000)").commit();
        story.passes(Check.FRESH_VOTES).passes(Check.VALID_AT_DECISION);
        String late = story.txn(3001).rd(CO2, high, "(\"ppm\", > 1000)").commit().id;
        story.breaks(Check.FRESH_VOTES, "2001 ms").fault(0, 10, "pause", Target.GATEWAY, "a/gw");
        story.fault(4000, 5000, "pause", Target.COORDINATOR, "coordinator-1").breaks(Check.FRESH_VOTES, "2001 ms");
        story.fault(2990, 3000, "pause", Target.COORDINATOR, "coordinator-2")
                .breaks(Check.FRESH_VOTES, "no stale vote was reported");
        story.line(new RecordLine.StaleVote(late, 2_100_000, 0)).breaks(Check.FRESH_VOTES, "had waited only");
        story.without(RecordLine.StaleVote.class::isInstance)
                .line(new RecordLine.Proposed(us(2991), late))
                .line(new RecordLine.StaleVote(late, 1_500_000, 10_000))
                .breaks(Check.FRESH_VOTES, "was reported as");
        story.without(RecordLine.StaleVote.class::isInstance)
                .line(new RecordLine.StaleVote(late, 2_100_000, 10_000))
                .passes(Check.FRESH_VOTES);
    }

    @Test
    void anExpiredEventCannotBeTaken() {
        Entry badge = story.publish(100, READER, tuple("badge", 7));
        story.line(DeviceLine.expire(us(60_100), READER, badge.tuple(), badge.id()));
        story.txn(70_000).get(READER, badge).commit();
        story.breaks(Check.VALID_AT_DECISION, "expired").breaks(Check.NO_TUPLE_TAKEN_TWICE, "twice");
    }

    @Test
    void aNoneOnEventsHoldsOnlyOnceTheyAreTaken() {
        Entry badge = story.publish(100, READER, tuple("badge", 7));
        story.txn(300).get(READER, badge).appliesAt(READER, 900).commit();
        story.txn(400).none(READER, "(\"badge\", _)").commit();
        story.passes(Check.VALID_AT_DECISION)
                .txn(200)
                .none(READER, "(\"badge\", _)")
                .commit();
        story.breaks(Check.VALID_AT_DECISION, "showed (\"badge\", 7)");
    }

    @Test
    void aNoneHoldsFromTheEndOfAnEventsLifeThoughALockKeepsItLonger() {
        Entry badge = story.publish(100, READER, tuple("badge", 7));
        story.line(DeviceLine.expire(us(65_000), READER, badge.tuple(), badge.id()));
        story.txn(60_200).none(READER, "(\"badge\", _)").commit();
        story.passes(Check.VALID_AT_DECISION);
        story.txn(60_000).none(READER, "(\"badge\", _)").commit();
        story.breaks(Check.VALID_AT_DECISION, "showed (\"badge\", 7)");
    }

    @Test
    void aJoinAfterAMismatchDropsTheEventsBeforeItAndNoneAfter() {
        story.publish(100, READER, tuple("badge", 7));
        story.line(DeviceLine.restore(us(201), READER, 1, List.of()));
        story.txn(400).none(READER, "(\"badge\", _)").commit();
        story.breaks(Check.VALID_AT_DECISION, "showed (\"badge\", 7)").fault(50, 60, "mismatch", Target.DEVICE, READER);
        story.passes(Check.VALID_AT_DECISION).publish(200, READER, tuple("badge", 8));
        story.breaks(Check.VALID_AT_DECISION, "showed (\"badge\", 8)");
    }

    @Test
    void finalBagsMustHoldWhatCommitsAndTheRoomLeft() {
        story.txn(100).put(FAR, note).get(SLOT, new Entry(0, tuple("count", 0))).commit();
        story.publish(200, READER, tuple("badge", 7));
        story.line(new RecordLine.Bag(TOKENS, List.of(token.tuple())));
        story.breaks(Check.FINAL_BAGS, "no line for b/notes");
        story.line(new RecordLine.Bag(FAR, List.of(note.tuple()))).passes(Check.FINAL_BAGS);
        story.line(new RecordLine.Bag(SLOT, List.of(tuple("count", 0)))).line(new RecordLine.Bag(READER, List.of()));
        story.breaks(Check.FINAL_BAGS, "slot should not hold").breaks(Check.FINAL_BAGS, "reader lacks");
    }

    @Test
    void aStoreBagMayMissOnlyCommitsFromWhileTheRunWasClosing() {
        story.line(new RecordLine.Bag(TOKENS, List.of(token.tuple()))).line(new RecordLine.Bag(FAR, List.of()));
        story.line(new RecordLine.Bag(SLOT, List.of(tuple("count", 0))));
        story.txn(205_010).put(FAR, note).commit();
        story.passes(Check.FINAL_BAGS)
                .txn(100)
                .put(FAR, story.fresh(tuple("note", 2)))
                .commit();
        story.breaks(Check.FINAL_BAGS, "lacks (\"note\", 2)");
    }

    @Test
    void aDeadbandHidesASampleNearTheOneBeforeItEvenIfThatWasHeldBack() {
        Story banded = new Story("", Map.of(SiteFiles.POINTS, """
                device,point,role,type,initial,deadband
                a/lab/co2,ppm,sensor,number,600,50
                a/lab/fan,speed,actuator,number,,
                a/lab/damper,position,actuator,number,,
                a/door/reader,badge,event,number,,
                a/door/slot,count,slot,number,0,
                """));
        int first = banded.sample(100, CO2, tuple("ppm", 300));
        int second = banded.sample(110, CO2, tuple("ppm", 800));
        banded.sample(120, CO2, tuple("ppm", 790));
        banded.letOut(300, CO2, first, tuple("ppm", 300));
        Entry shown = banded.letOut(300, CO2, second, tuple("ppm", 800));
        banded.txn(5000).rd(CO2, shown, "(\"ppm\", 800)").commit();
        banded.passes(Check.FRESH_VOTES).sample(1000, CO2, tuple("ppm", 700));
        banded.breaks(Check.FRESH_VOTES, "4000 ms");
    }
}
