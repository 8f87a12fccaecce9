package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.tuples.Value;

/** A safety rule is edited while it owes a firing. */
class EditedMatchTest {
    private static final String POINTS = "b1/bell,press,event,number,,,\nb1/bell,level,sensor,number,,0,\n";
    private static final String EVENT = "get b1/bell (\"press\", 7)";
    private static final String READING = "rd b1/bell (\"level\", 7)";

    private final EditedCampus site = new EditedCampus(POINTS, rule(EVENT, 0));

    @ParameterizedTest
    @ValueSource(strings = {EVENT, READING})
    void aMatchThatTheNewTextServesIsNotMissed(String when) {
        editWhileOwed(when, when);
        disable(0);

        assertThat(site.tuples("b1/notes")).containsExactly("(2)");
        assertThat(site.alarms("b1", "missed")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {EVENT, READING})
    void aMatchThatTheNewTextDoesNotMeetIsMissed(String when) {
        editWhileOwed(when, when.replace("7", "8"));

        assertThat(site.alarms("b1", "missed")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {READING, "for 1m; " + READING})
    void aMatchThatEndsBeforeTheNewTextHasServedItIsMissed(String newWhen) {
        editWhileOwed(READING, newWhen);
        assertThat(site.alarms("b1", "missed")).isEmpty();
        site.sample("b1/bell", "level", Value.of(0));

        assertThat(site.alarms("b1", "missed")).hasSize(1);
    }

    private void editWhileOwed(String when, String newWhen) {
        site.apply(POINTS, rule(when, 1), Map.of());
        disable(3_600_000);
        site.sample("b1/bell", when.equals(EVENT) ? "press" : "level", Value.of(7));
        site.apply(POINTS, rule(newWhen, 2), Map.of());
    }

    private void disable(long forMs) {
        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule("ring").setForMs(forMs)));
        site.pass(2);
    }

    private static String rule(String when, int edition) {
        return "rule ring; priority safety; when%s%s; do; put b1/notes (%d); end\n"
                .formatted(when.startsWith("for") ? " " : "; ", when, edition);
    }
}
