package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.TOKENS;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;
import static org.rouse.verification.checks.Check.FRESH_VOTES;
import static org.rouse.verification.checks.Check.NO_FALSE_MISS;
import static org.rouse.verification.checks.Check.NO_SILENT_MISS;

import org.junit.jupiter.api.Test;
import org.rouse.record.RecordLine;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Legal and illegal records of a purge that is proposed at 5.5 s and commits at 20 s, while the air clears, worsens and clears. */
class StalledLogChecksTest {
    private static final String RULES = """
            rule purge; when; rd a/lab/co2 ("ppm", > 1000); get a/tokens ("token"); do; put a/tokens ("purging"); end
            rule settle; when; rd a/lab/co2 ("ppm", < 800); get a/tokens ("purging"); do; put a/tokens ("token"); end
            """;

    private final Story story = new Story(RULES);

    @Test
    void aTokenIsGoneFromTheProposalOnAndWhatItsCommitPutIsOwedAnAttempt() {
        report(stalledPurge(), 15_000, 14_500).breaks(NO_SILENT_MISS, "the match of settle at 8000 ms");
        story.txn(20_200).rule("settle").abort("missed");
        story.passes(NO_SILENT_MISS).passes(NO_FALSE_MISS);
        story.txn(20_300).rule("purge").abort("missed");
        story.txn(20_400).rule("purge").abort("missed");
        story.breaks(NO_FALSE_MISS, "purge is recorded as missed");
    }

    @Test
    void aMatchThatEndedBeforeTheProposalIsStillOwedAnAttempt() {
        String txn = stalledPurge();
        story.breaks(NO_SILENT_MISS, "the match of purge at 11000 ms");
        report(txn, 15_000, 3_000).breaks(NO_SILENT_MISS, "the match of purge at 11000 ms");
    }

    @Test
    void onlyARealLogMayStallWithNoFaultOnRecord() {
        report(stalledPurge(), 15_000, 14_500).breaks(FRESH_VOTES, "6000 ms");
        story.onRealProcesses().passes(FRESH_VOTES);
    }

    @Test
    void aRealStallMustBeReportedInFullAndExcusesOnlyItsOwnLength() {
        String txn = stalledPurge();
        story.onRealProcesses().breaks(FRESH_VOTES, "no stale vote was reported");
        report(txn, 15_000, 3_900).breaks(FRESH_VOTES, "had waited only");
        report(txn, 5_900, 5_000).breaks(FRESH_VOTES, "was reported as");
    }

    private String stalledPurge() {
        Entry high = story.ppm(5_000, 1500);
        story.line(new RecordLine.ShownSample(us(5_100), CO2, high.id()));
        heldBack(8_000, 600);
        heldBack(11_000, 2000);
        heldBack(14_000, 900);
        return story.txn(20_000)
                .rule("purge")
                .begun(5_100)
                .rd(CO2, high, "(\"ppm\", > 1000)")
                .get(TOKENS, story.fresh(Tuple.of(Value.of("token"))))
                .put(TOKENS, story.fresh(Tuple.of(Value.of("purging"))))
                .commit()
                .id;
    }

    private void heldBack(double ms, long ppm) {
        Tuple reading = tuple("ppm", ppm);
        Entry entry = story.letOut(20_010, CO2, story.sample(ms, CO2, reading), reading);
        story.line(new RecordLine.ShownSample(us(20_100), CO2, entry.id()));
    }

    private Story report(String txn, double ageMs, double waitedMs) {
        return story.without(RecordLine.StaleVote.class::isInstance)
                .line(new RecordLine.StaleVote(txn, us(ageMs), us(waitedMs)));
    }
}
