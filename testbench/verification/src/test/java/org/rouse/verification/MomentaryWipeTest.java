package org.rouse.verification;

import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.FAR;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Entry;
import org.rouse.verification.checks.Check;

/** A device with a momentary point is wiped just after 1 s, and has its snapshot at 3 s. */
class MomentaryWipeTest {
    private static final Entry REST = new Entry(7, tuple("speed", 0));
    private static final String FIRST = Attempt.id("a", 1, 1);

    private final Story story = new Story(
            "",
            Map.of(
                    SiteFiles.DEVICES,
                    "device,gateway,wake_period_s,on_demand\n" + FAN + ",a/gw,10,yes\n",
                    SiteFiles.POINTS,
                    "device,point,role,type,initial,momentary\n" + FAN + ",speed,actuator,number,0,yes\n"));

    @Test
    void theRestingTupleCanBeReadUntilTheNextCommand() {
        story.txn(900).put(FAN, story.fresh(tuple("speed", 1))).commit();
        wipe();
        story.txn(4000).rd(FAN, REST, "(\"speed\", 0)").commit();
        story.txn(5000).put(FAN, story.fresh(tuple("speed", 2))).commit();
        story.passes(Check.VALID_AT_DECISION);

        story.txn(6000).rd(FAN, REST, "(\"speed\", 0)").commit();
        story.breaks(Check.VALID_AT_DECISION, FAN);
    }

    @Test
    void theStageAfterALostCommandFollowsTheAcknowledgement() {
        loseTheFirstStageAndRunTheNextAt(10_000);
        story.breaks(Check.THEN_ORDER, "before the earlier stages");
        acknowledge(9_900).passes(Check.THEN_ORDER);
    }

    @Test
    void aLaterAcknowledgementDoesNotExcuseAStageThatRanBeforeIt() {
        loseTheFirstStageAndRunTheNextAt(10_000);
        acknowledge(11_000).breaks(Check.THEN_ORDER, "before the earlier stages");
    }

    @Test
    void aStageMustNotWaitLongAfterTheAcknowledgement() {
        loseTheFirstStageAndRunTheNextAt(190_000);
        acknowledge(10_000).breaks(Check.THEN_ORDER, "waited long");
    }

    @Test
    void aPartThatActedAndIsDroppedAtItsDevicesNextJoinIsPendingUntilThen() {
        String txn = actAndJoinAgainAt(3_000);
        story.breaks(Check.SHOWN_IN_TIME, FAN);
        acknowledge(txn, 20_000).passes(Check.SHOWN_IN_TIME);
    }

    @Test
    void aPartThatActedAndIsDroppedAtItsDevicesNextJoinIsLateIfThatJoinIs() {
        acknowledge(actAndJoinAgainAt(9_000), 20_000).breaks(Check.SHOWN_IN_TIME, "8090 ms after " + FAN);
    }

    private String actAndJoinAgainAt(double ms) {
        Story.Txn txn = story.txn(900).put(FAN, story.fresh(tuple("speed", 1))).commit();
        story.line(new RecordLine.ShownApplied(us(100), "another", FAN))
                .line(DeviceLine.wipe(us(ms - 100), FAN))
                .line(DeviceLine.restore(us(ms), FAN, 2, List.of(REST)));
        return txn.id;
    }

    private void loseTheFirstStageAndRunTheNextAt(double ms) {
        List<RecordedOp> first = List.of(
                new RecordedOp(RecordedOp.Verb.PUT, FAN, tuple("speed", 1), 5, null, 1),
                new RecordedOp(RecordedOp.Verb.PUT, FAR, tuple("done", 1), 0, null, 0, null, 1));
        List<RecordedOp> next = List.of(new RecordedOp(RecordedOp.Verb.PUT, FAR, tuple("done", 1), 6, null, 0));
        story.line(new RecordLine.Numbered(FIRST, FAN, 1))
                .line(DeviceLine.lock(us(980), FAN, 1))
                .line(committed(FIRST, 1000, first, null))
                .line(committed(Attempt.id("b", 1, 1), ms, next, new Attempt.Stage(FIRST, 1)));
        wipe();
    }

    private static Attempt committed(String txn, double ms, List<RecordedOp> ops, Attempt.@Nullable Stage follows) {
        return new Attempt(txn, null, null, us(ms - 30), us(ms), Outcome.COMMITTED, null, null, ops, follows);
    }

    private void wipe() {
        story.line(DeviceLine.wipe(us(1001), FAN)).line(DeviceLine.restore(us(3000), FAN, 2, List.of(REST)));
    }

    private Story acknowledge(double ms) {
        return acknowledge(FIRST, ms);
    }

    private Story acknowledge(String txn, double ms) {
        return story.line(
                new RecordLine.Acknowledged(us(ms), "a", 1, "dropped", FAN, "its part of " + txn + " is lost", 1));
    }
}
