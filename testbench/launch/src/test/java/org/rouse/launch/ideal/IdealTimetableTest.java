package org.rouse.launch.ideal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.scenario.Stimulus;
import org.rouse.tuples.Value;

class IdealTimetableTest {
    /** One a second from the tenth on. The third fires nothing. */
    private static final List<Stimulus> STIMULI = IntStream.range(0, 8)
            .mapToObj(second -> new Stimulus(
                    second + 1,
                    (10 + second) * 1_000_000L,
                    "b/room/button",
                    "pressed",
                    Value.of(second),
                    second == 2 ? List.of() : List.of("call")))
            .toList();

    private final IdealTimetable timetable =
            new IdealTimetable(STIMULI, List.of(Pace.parse("0.5:4"), Pace.parse("2:2")));

    @Test
    void eachPaceStretchesItsPartOfTheScenario() {
        assertThat(IntStream.range(0, timetable.size()).mapToLong(timetable::dueUs))
                .containsExactly(0L, 2_000_000L, 4_000_000L, 4_500_000L, 5_000_000L, 5_500_000L);
    }

    @Test
    void aWaitRunsFromWhenItWasDueAndAnUnservedOneHasNoEnd() {
        timetable.served(3, 4_600_000);
        timetable.served(5, 5_550_000);

        assertThat(timetable.waitsUs(1)).containsExactly(50_000, 100_000, Long.MAX_VALUE);
    }

    @Test
    void pacesThatOutlastTheScenarioAreRefused() {
        assertThatThrownBy(() -> new IdealTimetable(STIMULI, List.of(Pace.parse("2:5"))))
                .hasMessageContaining("too short");
    }
}
