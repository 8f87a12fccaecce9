package org.rouse.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.verification.Story.PURGE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordMerge;
import org.rouse.tuples.Entry;
import org.rouse.verification.checks.Check;
import org.rouse.verification.checks.Violation;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** The merge corrects the clock of the devices' machine, which moves their samples away from the times in the scenario. */
class CorrectedClockTest {
    @ParameterizedTest
    @ValueSource(longs = {-531, 0, 531, 8_000})
    void aCommitServesTheMatchThatItRead(long correctionUs) {
        assertThat(silentMisses(correctionUs, 10_000, 20_000, 30_000)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-531, 0, 531, 8_000})
    void aCommitDoesNotServeTheMatchBeforeItsOwn(long correctionUs) {
        assertThat(silentMisses(correctionUs, 10_000, 30_000))
                .singleElement()
                .asString()
                .contains(Times.text(20_000_000 + correctionUs), "no attempt on record");
    }

    /** Of three matches, 10 s apart, those that begin at the given times commit. */
    private static List<String> silentMisses(long correctionUs, Integer... servedMs) {
        Story story = new Story(PURGE).onRealProcesses();
        for (int ms = 10_000; ms <= 30_000; ms += 10_000) {
            Entry high = shown(story, ms, 1500);
            if (List.of(servedMs).contains(ms)) {
                story.purge(ms + 100, high).commit();
            }
            shown(story, ms + 5_000, 600);
        }
        List<RecordLine> devices = new ArrayList<>(List.of(new RecordLine.Clock(correctionUs, 1_000)));
        List<RecordLine> others = new ArrayList<>();
        story.lines().forEach(line -> (line instanceof DeviceLine ? devices : others).add(line));
        History history = new History(story.scenario(), RecordMerge.merge(List.of(devices, others)));
        return Check.NO_SILENT_MISS.run(history).violations().stream()
                .map(Violation::message)
                .toList();
    }

    private static Entry shown(Story story, int ms, int ppm) {
        Entry reading = story.ppm(ms, ppm);
        story.line(new RecordLine.ShownSample(Story.us(ms + 20), Story.CO2, reading.id()));
        return reading;
    }
}
