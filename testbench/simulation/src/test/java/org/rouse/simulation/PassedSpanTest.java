package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.play.Play;

/** The time is just after 08:00, and the building's clock then loses the next twenty minutes. */
class PassedSpanTest {
    private static final String PLACE = "bag b1/purges";
    private static final String RULES = """
            schedule b1/twice holds "mon-sun 08:05-08:06, mon-sun 08:10-08:13"
            schedule b1/again holds "mon-sun 07:00-08:05, mon-sun 08:10-09:00"
            schedule b1/ends holds "mon-sun 07:00-08:05"
            schedule b1/begins holds "mon-sun 08:10-09:00"
            rule twice; priority safety; when; rd b1/twice (true); do; put b1/notes ("twice"); end
            rule timed; priority safety; when for 2m; rd b1/twice (true); do; put b1/notes ("timed"); end
            rule sensed; priority safety; when; rd b1/twice (true); rd b1/co2 ("ppm", 400); do; put b1/notes ("sensed"); end
            rule again; priority safety; when; rd b1/again (true); do; put b1/notes ("again"); end
            rule begins; priority safety; when; if schedule b1/begins; do; put b1/notes ("begins"); end
            rule never; priority safety; when; rd b1/ends (true); rd b1/begins (true); do; put b1/notes ("never"); end
            rule minute; priority safety; when; rd b1/begins (true); rd clock ("minute", 15); do; put b1/notes ("minute"); end
            rule far; priority safety; when; none b2/notes (1); rd b1/twice (true); do; put b2/notes ("far"); put b2/valve ("open", 1); end
            """;

    @ParameterizedTest
    @ValueSource(strings = {"outage", "pause", "step"})
    void aSpanThatHasPassedIsRecordedAsMissedAndOneThatLastsFires(String how, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(PLACE, RULES + PLACE));
        switch (how) {
            case "outage" -> {
                cutPower(shop, true);
                shop.pass(1_200);
                cutPower(shop, false);
            }
            case "pause" -> {
                shop.await(shop.repairs().pause(List.of("b1"), "ann", "works"));
                shop.pass(1_200);
                shop.resume();
            }
            default -> shop.stepClocks(Duration.ofMinutes(20));
        }
        shop.pass(90);

        assertThat(shop.tuples("b1/notes")).containsExactlyInAnyOrder("(\"again\")", "(\"again\")", "(\"begins\")");
        assertThat(shop.tuples("b2/notes")).isEmpty();
        List<String> misses = misses(shop, "b1");
        assertThat(Collections.frequency(misses, "sensed")).isGreaterThanOrEqualTo(2);
        // No time passes in a step, so no timer runs out.
        assertThat(Collections.frequency(misses, "timed")).isEqualTo(how.equals("step") ? 0 : 1);
        assertThat(misses)
                .filteredOn(rule -> !List.of("sensed", "timed").contains(rule))
                .containsExactlyInAnyOrder("twice", "twice", "minute");
        assertThat(misses(shop, "b2")).containsExactly("far");
    }

    private static void cutPower(Workshop shop, boolean isCut) {
        Stream.of(1, 2, 3)
                .map(Play::coordinator)
                .forEach(name -> shop.campus.fault(Target.COORDINATOR, name, Action.KILL, isCut));
    }

    /** The rule of each miss that has raised an alarm. */
    private static List<String> misses(Workshop shop, String building) {
        return shop.ask(building, ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("missed"))
                .flatMap(alarm -> Stream.generate(alarm::getSubject).limit(alarm.getCount()))
                .toList();
    }
}
