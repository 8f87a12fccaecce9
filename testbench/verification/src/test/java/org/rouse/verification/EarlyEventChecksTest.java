package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.READER;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.tuples.Entry;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a reset that counts only once the air has cleared, which it does at 40 s. */
class EarlyEventChecksTest {
    private final Story story = new Story("""
            rule reset; discard early events; when; get a/door/reader ("badge", _); rd a/lab/co2 ("ppm", < 800)
            do; put a/lab/fan ("speed", 0); end
            """);
    private final Entry clear;

    EarlyEventChecksTest() {
        shown(1_000, CO2, story.ppm(1_000, 1500));
        clear = shown(40_000, CO2, story.ppm(40_000, 500));
    }

    @ParameterizedTest
    @CsvSource({"41000, true", "39000, false"})
    void aPressFromBeforeIsNotServed(int pressedMs, boolean isLegal) {
        story.txn(41_100)
                .rule("reset")
                .get(READER, press(pressedMs))
                .rd(CO2, clear, "(\"ppm\", < 800)")
                .put(FAN, story.fresh(tuple("speed", 0)))
                .commit();

        judge(isLegal, "had not held ever since");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiscardIsOnRecord(boolean isRecorded) {
        press(30_000);
        if (isRecorded) {
            story.txn(30_100).rule("reset").abort("discarded");
        }

        judge(isRecorded, "fewer are on record");
    }

    @ParameterizedTest
    @CsvSource({"1, 30100, nok, true", "2, 30100, nok, false", "1, 29000, nok, false", "1, 30100, discarded, false"})
    void aPressNeedsNoRecordOnlyIfARuleThatAnEditAddedTriesToTakeIt(
            int badge, int triedMs, String reason, boolean isLegal) {
        story.line(new RecordLine.AddedRules(
                "rule added; when; get a/door/reader (\"badge\", %d); do; put a/lab/fan (\"speed\", 1); end\n"
                        .formatted(badge)));
        press(30_000);
        story.txn(triedMs).rule("added").abort(reason);

        judge(isLegal, "fewer are on record");
    }

    @ParameterizedTest
    @CsvSource({"39000, a/lab/fan, true", "45000, a/lab/co2, true", "45000, a/lab/fan, false"})
    void aPressWhileTheAirIsClearIsDiscardedOnlyIfAFaultHidThat(int pressedMs, String jammed, boolean isLegal) {
        story.fault(44_000, 46_000, "jam", FaultLine.Target.DEVICE, jammed);
        press(pressedMs);
        story.txn(pressedMs + 100).rule("reset").abort("discarded");

        judge(isLegal, "came while its other lines were met");
    }

    private Entry press(int atMs) {
        return shown(atMs, READER, story.publish(atMs, READER, tuple("badge", 1)));
    }

    private Entry shown(int atMs, String device, Entry entry) {
        story.line(new RecordLine.ShownSample(us(atMs + 10), device, entry.id()));
        return entry;
    }

    private void judge(boolean isLegal, String words) {
        if (isLegal) {
            story.passes(Check.NO_EARLY_EVENTS);
        } else {
            story.breaks(Check.NO_EARLY_EVENTS, words);
        }
    }
}
