package org.rouse.verification;

import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;
import static org.rouse.verification.WardRecord.ONE;

import org.junit.jupiter.api.Test;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

/** Legal and illegal records in which one summary hides two matches. */
class SummaryChecksTest {
    private static final String WHEN = "when; rd a/one (\"v\", > 0)";

    @Test
    void theMatchesInASummaryMayShareOneRecordThatNamesItsSensor() {
        summarised(WHEN, 1)
                .breaks(Check.NO_SILENT_MISS, "no attempt")
                .mayHaveMissed(30.1, ONE)
                .isLegal();
        summarised(WHEN, 1).missed(30.1).breaks(Check.NO_SILENT_MISS, "no attempt");
    }

    @Test
    void aSummaryExcusesNoLaterMatchAndNoMatchesWhoseReadingsWereAllLogged() {
        summarised(WHEN, 1)
                .mayHaveMissed(30.1, ONE)
                .shows(40, ONE, 1)
                .shows(45, ONE, 0)
                .breaks(Check.NO_SILENT_MISS, "no attempt");
        flickering(WHEN)
                .mayHaveMissed(30.1, ONE)
                .breaks(Check.NO_SILENT_MISS, "no attempt")
                .breaks(Check.HONEST_DOUBT, "nothing kept it");
    }

    @Test
    void aSummaryNeedsTrueExtremesAnAlarmAndNoSafetyRule() {
        summarised(WHEN, 1)
                .breaks(Check.TRUE_SUMMARIES, "no alarm")
                .alarm("skipped")
                .story
                .passes(Check.TRUE_SUMMARIES);
        summarised(WHEN, 0).alarm("skipped").breaks(Check.TRUE_SUMMARIES, "wrong extremes");
        summarised("priority safety; " + WHEN, 1).alarm("skipped").breaks(Check.TRUE_SUMMARIES, "feed a safety rule");
    }

    private static WardRecord summarised(String head, long greatest) {
        WardRecord ward = flickering(head);
        ward.story.line(new RecordLine.Skipped(
                ONE, DeviceTupleIds.sampled(1, 14), 3, Tuple.of(Value.of(0), Value.of(greatest))));
        return ward;
    }

    private static WardRecord flickering(String head) {
        WardRecord ward = new WardRecord(head);
        for (int number = 11; number <= 14; number++) {
            double atMs = 5_000.0 * (number - 9);
            Tuple reading = tuple("v", number % 2);
            int row = ward.story.sample(atMs, ONE, reading);
            ward.story.line(DeviceLine.publish(us(atMs + 1), ONE, row, reading, DeviceTupleIds.sampled(1, number)));
        }
        ward.story.line(new RecordLine.ShownSample(us(30_000), ONE, DeviceTupleIds.sampled(1, 14)));
        return ward;
    }
}
