package org.rouse.cli.watching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.rouse.client.AlarmWatch;
import org.rouse.client.NoAnswerException;
import org.rouse.client.OpenAlarm;
import org.rouse.client.Status;

class AlarmWatchTest {
    private static final String NODE = "coordinator-1";

    private final AlarmWatch watch = new AlarmWatch();

    @Test
    void aBuildingKeepsItsAlarmsWhileItHasNoLeaderAndThenHasThoseOfItsNewLeader() {
        look(NODE, 1, "radio", "silent");
        for (int looks = 0; looks < 2; looks++) {
            assertThat(look(null, 0)).containsExactly("leaderless b1", "radio b1/x", "silent b1/x");
        }

        assertThat(look(NODE, 2, "radio")).containsExactly("radio b1/x");
        assertThat(look(NODE, 2)).isEmpty();
    }

    @Test
    void aCoordinatorThatHasLostTheSiteIsNoAnswer() {
        assertThat(watch.read(status(0, NODE))).isEmpty();
        look(NODE, 1, "silent");

        for (Status blind : List.of(status(0, null), status(0, NODE), status(1, null, building("b1", null, 0)))) {
            assertThatThrownBy(() -> watch.read(blind)).isInstanceOf(NoAnswerException.class);
        }
        assertThat(watch.read(status(1, NODE, building("b1", NODE, 9)))).isEmpty();
    }

    @Test
    void aCellThatSpansTwoBuildingsHasAnAlarmInEach() {
        assertThat(watch.read(status(
                                2, NODE, building("annex", NODE, 1, "unserved"), building("ward", NODE, 1, "unserved")))
                        .values())
                .extracting(OpenAlarm::building)
                .containsExactly("annex", "ward");
    }

    private List<String> look(@Nullable String leader, long term, String... kinds) {
        return watch.read(status(2, NODE, building("b1", leader, term, kinds))).values().stream()
                .map(alarm -> alarm.kind() + " " + alarm.subject())
                .toList();
    }

    private static Status status(long siteVersion, @Nullable String catalogLeader, Status.Building... buildings) {
        return new Status(
                NODE, siteVersion, 3, catalogLeader, 3, 1, List.of(), null, List.of(), List.of(buildings), null);
    }

    private static Status.Building building(String name, @Nullable String leader, long term, String... kinds) {
        List<Status.Alarm> alarms = Arrays.stream(kinds)
                .map(kind -> new Status.Alarm(
                        kind,
                        "b1/x",
                        "",
                        null,
                        "c" + kind.length(),
                        1,
                        true,
                        true,
                        false,
                        false,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        List.of()))
                .toList();
        return new Status.Building(
                name, null, false, false, List.of(), leader, null, term, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, null, null,
                null, alarms, List.of(), List.of(), List.of());
    }
}
