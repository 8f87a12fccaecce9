package org.rouse.verification;

import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.FAR;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.ClientAnswer;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.verification.checks.Check;

class ResultsTest {
    private final Story story = new Story("").request(1000, "k", "put b/notes (\"note\", 1)");

    @Test
    void everyRequestIsAnsweredUnlessItsShardIsGone() {
        story.breaks(Check.ONE_RESULT, "never answered");
        story.line(new ClientAnswer("k", us(1000), us(205_000), Outcome.UNANSWERED, null, null));
        story.breaks(Check.ONE_RESULT, "no outcome");
        story.fault(0, 1e9, "kill", Target.COORDINATOR, "coordinator-1");
        story.fault(0, 1e9, "kill", Target.COORDINATOR, "coordinator-2").passes(Check.ONE_RESULT);
    }

    @Test
    void aKeyCommitsOnceAndKeepsItsAnswer() {
        String txn = commit(1050);
        told(1060, Outcome.COMMITTED, txn).passes(Check.ONE_RESULT);
        told(1070, Outcome.COMMITTED, commit(1065));
        story.breaks(Check.ONE_RESULT, "two results").breaks(Check.ONE_RESULT, "two answers");
    }

    @Test
    void aClientIsNeverToldOfAFailureByGuess() {
        told(1020, Outcome.REFUSED, null).passes(Check.ONE_RESULT);
        String txn = commit(1050);
        story.breaks(Check.ONE_RESULT, "yet its key committed");
        told(1060, Outcome.ABORTED, txn).breaks(Check.ONE_RESULT, "other than the decision");
    }

    @Test
    void aCommitIsToldOnlyAfterItIsRecorded() {
        told(1040, Outcome.COMMITTED, commit(1050)).breaks(Check.ONE_RESULT, "before it was decided");
        told(1060, Outcome.COMMITTED, "b.9.9").breaks(Check.ONE_RESULT, "no replica recorded");
    }

    @Test
    void anAttemptThatLockedADeviceEndsWithAReason() {
        story.txn(1000).put(FAN, story.fresh(tuple("speed", 1))).abort("tired");
        story.breaks(Check.ONE_RESULT, "without a reason").without(line -> line instanceof Attempt);
        story.breaks(Check.ONE_RESULT, "never had a result").without(line -> line instanceof RecordLine.Numbered);
        story.breaks(Check.ONE_RESULT, "no log gave out");
    }

    @Test
    void replicasMustApplyTheSameDecision() {
        Story.Txn txn = story.txn(1000).commit();
        txn.commit();
        story.passes(Check.REPLICAS_AGREE);
        txn.abort("failover");
        story.breaks(Check.REPLICAS_AGREE, "different facts");
    }

    @Test
    void aWipedLockIsNoOlderThanTheTransactionsBeforeItsOwn() {
        Story story = new Story("");
        story.txn(200_000).commit();
        story.line(new RecordLine.Numbered("a.1.9999", FAN, 1)).line(DeviceLine.lock(Story.us(1000), FAN, 1));
        story.breaks(Check.ONE_RESULT, "never had a result");
        story.line(DeviceLine.wipe(Story.us(2000), FAN)).passes(Check.ONE_RESULT);
        story.without(line -> line instanceof Attempt).txn(3000).commit();
        story.breaks(Check.ONE_RESULT, "never had a result");
    }

    @Test
    void soIsOneThatWasSharedAfterAPowerCut() {
        Story story = new Story("");
        story.txn(200_000).commit();
        story.line(new RecordLine.Numbered("a.1.9999", FAN, 1)).line(DeviceLine.lock(Story.us(1000), FAN, 1));
        story.line(DeviceLine.off(Story.us(2000), FAN)).passes(Check.ONE_RESULT);
        story.without(line -> line instanceof Attempt).txn(3000).commit();
        story.breaks(Check.ONE_RESULT, "never had a result");
    }

    private String commit(double ms) {
        return story.txnOf("b", ms)
                .key("k")
                .put(FAR, story.fresh(tuple("note", 1)))
                .commit()
                .id;
    }

    private Story told(double ms, Outcome outcome, @Nullable String txn) {
        return story.line(new ClientAnswer("k", us(1000), us(ms), outcome, null, txn));
    }
}
