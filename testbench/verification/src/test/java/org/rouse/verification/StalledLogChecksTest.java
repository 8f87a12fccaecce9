package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.TOKENS;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;
import static org.rouse.verification.checks.Check.FRESH_VOTES;
import static org.rouse.verification.checks.Check.NO_FALSE_MISS;
import static org.rouse.verification.checks.Check.NO_SILENT_MISS;

import org.junit.jupiter.api.Test;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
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
        report(stalledPurge(), 15_000, 14_500).breaks(FRESH_VOTES, "12000 ms");
        story.onRealProcesses().passes(FRESH_VOTES);
    }

    @Test
    void aRealStallMustBeReportedInFullAndExcusesOnlyItsOwnLength() {
        String txn = stalledPurge();
        story.onRealProcesses().breaks(FRESH_VOTES, "no stale vote was reported");
        report(txn, 15_000, 9_900).breaks(FRESH_VOTES, "had waited only");
        report(txn, 11_900, 11_000).breaks(FRESH_VOTES, "was reported as");
    }

    @Test
    void aSimulationGoesByTheTrueTimeOfTheProposalAndNotByTheReport() {
        String txn = stalledPurge();
        story.fault(5_500, 20_000, "slow-disk", FaultLine.Target.COORDINATOR, "coordinator-1");
        report(txn, 15_000, 14_500).passes(FRESH_VOTES);
        story.without(RecordLine.Proposed.class::isInstance).line(new RecordLine.Proposed(us(10_100), txn));
        story.breaks(FRESH_VOTES, "had waited only 9900 ms");
    }

    @Test
    void aSlowCommitNeedsNoReportToBeDatedByItsProposal() {
        story.line(new RecordLine.Proposed(us(5_500), stalledPurge()));
        story.txn(20_200).rule("settle").abort("missed");
        story.passes(NO_FALSE_MISS).passes(NO_SILENT_MISS);
    }

    @Test
    void aContradictionEndsAVoteThoughTheRoomFitsAgainByTheCommit() {
        String txn = stalledPurge();
        heldBack(17_000, 1800);
        story.onRealProcesses().breaks(FRESH_VOTES, "12000 ms before its commit, and no stale vote");
        report(txn, 11_000, 10_500).breaks(FRESH_VOTES, "was reported as");
    }

    @Test
    void aVoteIsNoYoungerThanItsDevicesLastFrameThoughNothingContradictsIt() {
        Entry high = story.ppm(5_000, 1500);
        String txn = story.txn(9_000)
                .rule("purge")
                .begun(5_100)
                .rd(CO2, high, "(\"ppm\", > 1000)")
                .commit()
                .id;
        story.line(new RecordLine.LastHeard(us(7_100), txn, CO2)).passes(FRESH_VOTES);
        story.without(RecordLine.LastHeard.class::isInstance).line(new RecordLine.LastHeard(us(6_900), txn, CO2));
        story.breaks(FRESH_VOTES, "had last been heard 2100 ms");
    }

    private String stalledPurge() {
        Entry high = story.ppm(5_000, 1500);
        story.line(new RecordLine.ShownSample(us(5_100), CO2, high.id()));
        story.line(DeviceLine.lock(us(5_200), CO2, 1));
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
        return story.without(line -> line instanceof RecordLine.StaleVote || line instanceof RecordLine.Proposed)
                .line(new RecordLine.Proposed(us(20_000 - waitedMs), txn))
                .line(new RecordLine.StaleVote(txn, us(ageMs), us(waitedMs)));
    }
}
