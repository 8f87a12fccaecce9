package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.tuples.Value;
import org.rouse.wire.HardwareId;

/** The radio holds a device's frames up, and then delivers them all. Their stamps tell their age, and their arrival does not. */
class LateReportTest {
    /** When a sample was taken, as the shard is told. */
    private record Told(long likelyUs, long earliestUs) {}

    private final List<Told> told = new ArrayList<>();

    @Test
    void anEventThatIsSecondsLateIsRepeatedWithItsTrueAge() {
        long takenUs = reportLate(Point.Role.EVENT, 10 * SECOND, true);

        assertThat(told).singleElement().satisfies(sample -> {
            assertThat(sample.likelyUs).isBetween(takenUs - SECOND / 10, takenUs + SECOND);
            assertThat(sample.earliestUs).isBetween(takenUs - SECOND, takenUs);
        });
    }

    @Test
    void aReadingThatIsSecondsLateMayBeAsOldAsItIs() {
        long takenUs = reportLate(Point.Role.SENSOR, 10 * SECOND, true);

        assertThat(told).singleElement().satisfies(sample -> assertThat(sample.earliestUs)
                .isBetween(takenUs - SECOND, takenUs));
    }

    @ParameterizedTest
    @CsvSource({"300", "900", "1300"})
    void anEventThatIsALittleLateMayBeAsOldAsItIs(long lateMs) {
        long takenUs = reportLate(Point.Role.EVENT, lateMs * 1_000, true);

        assertThat(told).singleElement().satisfies(sample -> assertThat(sample.earliestUs)
                .isBetween(takenUs - SECOND / 4, takenUs));
    }

    @Test
    @KnownBug(name = "unstamped-frame-is-dated-by-arrival", failsWith = "the earliest time")
    void aLateReportWithoutAnOfferMayBeAsOldAsItIs() {
        long takenUs = reportLate(Point.Role.EVENT, 10 * SECOND, false);

        assertThat(told.get(0).earliestUs).as("the earliest time").isLessThanOrEqualTo(takenUs);
    }

    /** Gives the time at which the sample was taken. */
    private long reportLate(Point.Role role, long lateUs, boolean offers) {
        TestCell cell = new TestCell(
                Protocol.WAKE_AWARE,
                1,
                Settings.Radio.DEFAULT,
                List.of(TestCell.device("d", role, new Link(1, 0), true)));
        // A device is invited to make offers once it has been asked.
        if (offers) {
            cell.shard.begin(
                    Map.of("d", List.of(DeviceOp.newBuilder().setVerb(Verb.NONE).build())), Urgency.NORMAL);
        }
        cell.clock.advance(10 * SECOND);
        cell.shard.onSample = (device, sample) -> {
            long likelyUs = cell.clock.nowUs() - sample.getAgeMs() * 1_000;
            if (sample.getKind() == Sample.Kind.READING) {
                told.add(new Told(likelyUs, likelyUs - sample.getUnsureMs() * 1_000L));
            }
        };
        cell.unheard.add(HardwareId.of("d", 1));
        long takenUs = cell.clock.nowUs();
        cell.hardware
                .devices()
                .play(cell.clock.wallUs(), List.of(new Stimulus(1, 0, "d", "p", Value.of(7), List.of())));
        cell.clock.advance(lateUs);
        cell.unheard.clear();
        List.copyOf(cell.withheld).forEach(Runnable::run);
        cell.clock.advance(20 * SECOND);
        return takenUs;
    }
}
