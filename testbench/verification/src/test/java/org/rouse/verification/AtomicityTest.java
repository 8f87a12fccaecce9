package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.SLOT;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.record.DeviceLine;
import org.rouse.record.DeviceLine.Event;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.RecordLine;
import org.rouse.tuples.Entry;
import org.rouse.verification.checks.Check;

class AtomicityTest {
    private final Story story = new Story(Story.PURGE);
    private final Entry high = story.ppm(1000, 1500);

    @Test
    void aPartThatIsNeverAppliedBreaksAllOrNothing() {
        story.purge(1100, high).commit();
        story.passes(Check.ALL_OR_NOTHING).without(FAN, Event.ACT).breaks(Check.ALL_OR_NOTHING, FAN);
    }

    @Test
    void aPartMayStayPendingOnADeviceThatNeverGetsItsPowerBack() {
        story.purge(1100, high).commit();
        story.without(FAN, Event.ACT).without(FAN, Event.UNLOCK).fault(1090, 1e9, "kill", Target.DEVICE, FAN);
        story.passes(Check.ALL_OR_NOTHING).passes(Check.LOCK_BOUND);
    }

    @Test
    void aSnapshotSettlesAWipedDevicesPartIfItHoldsTheCommand() {
        story.purge(1100, high).commit();
        story.without(FAN, Event.ACT).without(FAN, Event.UNLOCK).line(DeviceLine.wipe(us(1090), FAN));
        story.line(DeviceLine.restore(us(3000), FAN, 2, List.of(new Entry(7, tuple("speed", 80)))));
        story.line(DeviceLine.act(us(3000), FAN, 0, tuple("speed", 80), DeviceLine.NO_ID));
        story.passes(Check.ALL_OR_NOTHING).passes(Check.NOTHING_BEFORE_COMMIT).passes(Check.LOCKED_AT_DECISION);
        story.line(DeviceLine.act(us(3500), FAN, 1, tuple("position", 80), 7));
        story.breaks(Check.EXACTLY_ONCE, "its snapshot had settled");
    }

    @Test
    void aSnapshotWithoutTheCommittedCommandIsCaught() {
        story.purge(1100, high).commit();
        story.line(DeviceLine.wipe(us(2000), FAN)).line(DeviceLine.restore(us(3000), FAN, 2, List.of()));
        story.breaks(Check.FINAL_BAGS, "snapshot of a/lab/fan lacks");
    }

    @Test
    void aCommitThatLeavesOutALineOrChangesAValueIsNotWhole() {
        story.purge(1100, high).commit();
        story.passes(Check.WHOLE_TRANSACTION);
        story.txn(2000)
                .rule("purge")
                .rd(CO2, high, "(\"ppm\", > 1000)")
                .put(FAN, story.fresh(tuple("speed", 80)))
                .commit();
        story.breaks(Check.WHOLE_TRANSACTION, "has no op for `put a/lab/damper");
        story.request(2900, "k", "get a/door/slot (\"count\", ?n)\nput a/door/slot (\"count\", ?n + 1)");
        story.txn(3000)
                .key("k")
                .get(SLOT, new Entry(0, tuple("count", 0)))
                .put(SLOT, story.fresh(tuple("count", 2)))
                .commit();
        story.breaks(Check.WHOLE_TRANSACTION, "breaks `put a/door/slot");
    }

    @Test
    void actingTwiceBreaksExactlyOnce() {
        story.purge(1100, high).commit();
        story.passes(Check.EXACTLY_ONCE).line(DeviceLine.act(us(5000), FAN, 1, tuple("speed", 80), 1));
        story.breaks(Check.EXACTLY_ONCE, "did more");
    }

    @Test
    void aCommandThatALaterLineReplacesNeedNotAct() {
        Entry replaced = story.fresh(tuple("speed", 1));
        story.txn(1100)
                .put(FAN, replaced)
                .put(FAN, story.fresh(tuple("speed", 2)))
                .commit();
        story.passes(Check.EXACTLY_ONCE).without(line -> line instanceof DeviceLine act && act.id() == replaced.id());
        story.passes(Check.ALL_OR_NOTHING).without(FAN, Event.ACT).breaks(Check.ALL_OR_NOTHING, FAN);
    }

    @Test
    void chainedPartsMustActInCommitOrder() {
        story.txn(1100)
                .put(FAN, story.fresh(tuple("speed", 1)))
                .appliesAt(FAN, 1200)
                .commit();
        story.txn(1100)
                .put(FAN, story.fresh(tuple("speed", 2)))
                .appliesAt(FAN, 1200)
                .commit();
        story.passes(Check.COMMIT_ORDER).passes(Check.LOCKED_AT_DECISION);
        story.txn(1150).put(FAN, story.fresh(tuple("speed", 3))).commit();
        story.breaks(Check.COMMIT_ORDER, "older commit");
    }

    @Test
    void actingBeforeTheDecisionIsCaughtUnlessTheClocksCannotTell() {
        story.purge(1100, high).appliesAt(FAN, 1097).commit();
        story.breaks(Check.NOTHING_BEFORE_COMMIT, "3 ms before").line(new RecordLine.Clock(0, us(2)));
        story.passes(Check.NOTHING_BEFORE_COMMIT);
    }

    @Test
    void anActuatorThatMovesByItselfIsCaught() {
        story.purge(1100, high).commit();
        story.line(DeviceLine.act(us(2000), FAN, 0, tuple("speed", 80), DeviceLine.NO_ID))
                .passes(Check.NOTHING_BEFORE_COMMIT);
        story.line(DeviceLine.act(us(3000), FAN, 0, tuple("speed", 5), DeviceLine.NO_ID));
        story.breaks(Check.NOTHING_BEFORE_COMMIT, "no decision");
    }

    @Test
    void anAbortMayLockButMustChangeNothing() {
        story.purge(1100, high).abort("nok");
        story.passes(Check.NOTHING_AFTER_ABORT).line(DeviceLine.act(us(1200), FAN, 1, tuple("speed", 80), 1));
        story.breaks(Check.NOTHING_AFTER_ABORT, FAN);
    }

    @Test
    void everyDeviceMustHoldItsLockAtTheDecision() {
        story.purge(1100, high).appliesAt(CO2, 1090).commit();
        story.breaks(Check.LOCKED_AT_DECISION, "a/lab/co2 unlocked before");
        story.without(FAN, Event.LOCK).breaks(Check.LOCKED_AT_DECISION, "a/lab/fan had not locked");
    }

    @Test
    void aTransactionMayLetGoAndLockAgainUnderAnotherNumber() {
        Story.Txn txn = story.purge(1100, high).commit();
        story.line(new RecordLine.Numbered(txn.id, FAN, 99));
        story.line(DeviceLine.lock(us(1050), FAN, 99)).line(DeviceLine.unlock(us(1060), FAN, 99));
        story.passes(Check.LOCKED_AT_DECISION).passes(Check.ONE_RESULT).passes(Check.EXACTLY_ONCE);
    }
}
