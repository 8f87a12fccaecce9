package org.rouse.verification;

import static org.rouse.verification.Story.DAMPER;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.READER;
import static org.rouse.verification.Story.tuple;

import org.junit.jupiter.api.Test;
import org.rouse.record.RecordLine;
import org.rouse.tuples.Entry;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a switch whose start at 1 s and stop at 2 s have a rule each. */
class EventOrderChecksTest {
    private final Story story = new Story("""
            rule start; when; get a/door/reader ("badge", 1); do; put a/lab/fan ("speed", 1); end
            rule stop; when; get a/door/reader ("badge", 0); do; put a/lab/fan ("speed", 0); end
            rule shut; when; get a/door/reader ("badge", 0); do; put a/lab/damper ("position", 0); end
            """);
    private final Entry start = story.publish(1_000, READER, tuple("badge", 1));
    private final Entry stop = story.publish(2_000, READER, tuple("badge", 0));

    @Test
    void aStartIsSupersededOnlyByACommandToItsOwnOutput() {
        story.txn(3_000)
                .rule("shut")
                .get(READER, stop)
                .put(DAMPER, story.fresh(tuple("position", 0)))
                .commit();
        story.txn(4_001).rule("start").abort("superseded");
        story.breaks(Check.ONE_RESULT, "without a reason");
        fires(4_000, "stop", stop);
        story.passes(Check.ONE_RESULT);
    }

    @Test
    void aStartThatWasServedIsNoCauseToSupersedeTheNext() {
        fires(3_000, "start", start);
        story.txn(4_001).rule("start").abort("superseded");
        story.breaks(Check.ONE_RESULT, "without a reason");
    }

    @Test
    void anOlderStartDoesNotSupersedeTheStop() {
        fires(3_000, "start", start);
        story.txn(3_001).rule("stop").abort("superseded");
        story.breaks(Check.ONE_RESULT, "without a reason");
    }

    @Test
    void aStopSupersedesNoStartThatWasServedBeforeIt() {
        fires(3_000, "start", start);
        fires(4_000, "stop", stop);
        story.txn(4_001).rule("start").abort("superseded");
        story.breaks(Check.ONE_RESULT, "without a reason");
    }

    @Test
    void aRuleThatAnEditAddedIsJudgedByItsOwnText() {
        String added = "rule %s; when; get a/door/reader (\"badge\", 1); do; put %s; end\n";
        story.line(new RecordLine.AddedRules(added.formatted("too", "a/lab/fan (\"speed\", 2)")
                + added.formatted("apart", "a/lab/damper (\"position\", 2)")));
        fires(3_000, "stop", stop);
        story.txn(3_001).rule("too").abort("superseded");
        story.passes(Check.ONE_RESULT);
        story.txn(3_002).rule("apart").abort("superseded");
        story.breaks(Check.ONE_RESULT, "without a reason");
    }

    private void fires(double ms, String rule, Entry event) {
        story.txn(ms)
                .rule(rule)
                .get(READER, event)
                .put(FAN, story.fresh(tuple("speed", rule.equals("start") ? 1 : 0)))
                .commit();
    }
}
