package org.rouse.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.us;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordMerge;
import org.rouse.record.RecordedOp;
import org.rouse.tuples.Entry;
import org.rouse.verification.checks.Check;

/** Two commits whose parts on one device have the same number, under a lock that lasts from 1 s to 3 s. */
class SharedLocksTest {
    private final Story story = new Story("");
    private final Entry reading = story.ppm(500, 1200);

    @Test
    void theMergedRecordRepeatsASensorsLockForEachReader() {
        share(CO2, reading, true, 2_000).passes(Check.LOCKED_AT_DECISION).passes(Check.REPLICAS_AGREE);

        assertThat(RecordMerge.merge(List.of(story.lines())).devices())
                .filteredOn(line -> line.number() == 1)
                .map(line -> line.event() + " " + line.txn())
                .containsExactly("LOCK a.1.1", "LOCK a.1.2", "UNLOCK a.1.1", "UNLOCK a.1.2");
    }

    @Test
    void aReaderThatCommitsAfterTheLockHasEndedIsNotServed() {
        share(CO2, reading, true, 3_500).breaks(Check.LOCKED_AT_DECISION, "unlocked before the commit");
    }

    @Test
    void aNumberThatIsGivenOutTwiceAndNotAsSharedIsStillADisagreement() {
        share(CO2, reading, false, 2_000).breaks(Check.REPLICAS_AGREE, "different facts");
    }

    @Test
    void anActuatorsVoteServesOneCommit() {
        share(FAN, story.fresh(Story.tuple("speed", 1)), true, 2_000)
                .breaks(Check.LOCKED_AT_DECISION, "served two commits");
    }

    private Story share(String device, Entry read, boolean marked, double secondMs) {
        List<RecordedOp> ops = List.of(new RecordedOp(RecordedOp.Verb.RD, device, read.tuple(), read.id(), null, 1));
        return story.line(new RecordLine.Numbered("a.1.1", device, 1))
                .line(new RecordLine.Numbered("a.1.2", device, 1, marked))
                .line(DeviceLine.lock(us(1_000), device, 1))
                .line(DeviceLine.unlock(us(3_000), device, 1))
                .line(new Attempt("a.1.1", null, "k1", us(900), us(1_100), Outcome.COMMITTED, null, null, ops))
                .line(new Attempt("a.1.2", null, "k2", us(1_900), us(secondMs), Outcome.COMMITTED, null, null, ops));
    }
}
