package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.soak.Ailment;

/** Whatever a trouble has brought on a rule or a device ends when the trouble does. */
class AfterABadDayTest {
    private static final String SLOW_LOG = "at: %ds, do: slow-disk, target: coordinators, for: 40s";

    private final Stage stage;

    AfterABadDayTest(@TempDir Path folder) {
        stage = new Stage(folder).path(2, 0.1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/light", "b/light"})
    void aBusyRoomIsServedAgainWithinTenSecondsOfEachSlowSpell(String light) {
        List<Long> changesMs = ward("a/presence", light, 1, 400_000);
        List.of(30, 150, 270).forEach(atS -> stage.fault(SLOW_LOG.formatted(atS)));
        for (long atS : List.of(30, 150, 270)) {
            stage.at(atS * 1_000 + 100, AfterABadDayTest::slowFurther);
        }
        Played played = stage.play(405);

        assertThat(played.record().transactions()).anyMatch(attempt -> "nok".equals(attempt.reason()));
        for (long wellMs : List.of(70_000, 190_000, 310_000)) {
            assertThat(waitsMs(played, light, changesMs, wellMs + 10_000, wellMs + 75_000))
                    .as("after %d ms", wellMs)
                    .isNotEmpty()
                    .allMatch(waitMs -> waitMs < 1_000);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "at: 100s, do: slow-disk, target: coordinators, for: 40s",
                "at: 100s, do: kill, target: coordinators, for: 5s; at: 105s, do: slow-disk, target: coordinators, for: 35s",
                "at: 100s, do: kill, target: coordinators, for: 5s; at: 100s, do: kill, target: gateway a/gw, for: 5s;"
                        + " at: 100s, do: kill, target: device a/*, for: 5s; at: 105s, do: slow-disk, target: coordinators, for: 35s"
            })
    void waitsAreAsShortAsBeforeFromThirtySecondsAfter(String faults) {
        List<List<Long>> changesMs = new ArrayList<>();
        for (int room = 0; room < 4; room++) {
            changesMs.add(ward("a/presence-" + room, "a/light-" + room, room, 260_000));
        }
        List.of(faults.split("; ")).forEach(stage::fault);
        Played played = stage.play(265);

        List<Long> before = new ArrayList<>();
        List<Long> after = new ArrayList<>();
        for (int room = 0; room < 4; room++) {
            before.addAll(waitsMs(played, "a/light-" + room, changesMs.get(room), 10_000, 98_000));
            after.addAll(waitsMs(played, "a/light-" + room, changesMs.get(room), 170_000, 258_000));
        }
        assertThat(mean(after)).isLessThan(1.1 * mean(before));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "at: 71s, do: kill, target: leader a, for: 3s",
                "at: 50s, do: kill, target: leader a, for: 3s",
                "at: 45s, do: pause, target: gateway a/gw, for: 1s; at: 52s, do: pause, target: gateway a/gw, for: 1s;"
                        + " at: 60s, do: pause, target: gateway a/gw, for: 1s"
            })
    void busyRoomsAreServedAgainThoughOtherTroublesCameAndWentInTheSlowSpell(String faults) {
        stage.allowanceUa(2).fault(SLOW_LOG.formatted(30)).at(30_100, AfterABadDayTest::slowFurther);
        List<List<Long>> changesMs = new ArrayList<>();
        for (int room = 0; room < 6; room++) {
            changesMs.add(ward("a/presence-" + room, "a/light-" + room, room, 120_000));
        }
        List.of(faults.split("; ")).forEach(stage::fault);
        Played played = stage.play(125);

        for (int room = 0; room < 6; room++) {
            assertThat(waitsMs(played, "a/light-" + room, changesMs.get(room), 85_000, 118_000))
                    .as("room %d", room)
                    .allMatch(waitMs -> waitMs < 1_000);
        }
    }

    /** No heartbeat is missed in either case, and the gateway keeps up between its stalls. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void busyRoomsAreServedAgainWithinTenSecondsOfASlowGatewaysRecovery(boolean stalls) {
        Ailment ailment = stalls ? Ailment.stutter(300, 305) : Ailment.slowLink(700, 700);
        stage.at(30_000, campus -> ailment.strike(campus, "a/gw", 40_000_000));
        List<List<Long>> changesMs = new ArrayList<>();
        for (int room = 0; room < 6; room++) {
            changesMs.add(ward("a/presence-" + room, "a/light-" + room, room, 120_000, 200));
        }
        Played played = stage.play(125);

        assertThat(played.record().transactions()).anyMatch(attempt -> "nok".equals(attempt.reason()));
        for (int room = 0; room < 6; room++) {
            assertThat(waitsMs(played, "a/light-" + room, changesMs.get(room), 80_000, 118_000))
                    .as("room %d", room)
                    .allMatch(waitMs -> waitMs < 1_000);
        }
    }

    private static void slowFurther(SimulatedCampus campus) {
        campus.membersOf("a").forEach(node -> campus.disk(node).setSyncUs(700_000));
    }

    /** A light that follows a presence which changes every second or two. Gives the times of those changes. */
    private List<Long> ward(String presence, String light, int seed, long untilMs) {
        return ward(presence, light, seed, untilMs, 1_500);
    }

    private List<Long> ward(String presence, String light, int seed, long untilMs, int spreadMs) {
        stage.device(presence, "sensor", "2").actuators(light);
        for (int value = 0; value < 2; value++) {
            stage.rules("rule to-%d-%d\nwhen\n rd %s (\"v\", %1$d)\ndo\n put %s (\"v\", %1$d)\nend\n"
                    .formatted(value, seed, presence, light));
        }
        Random random = new Random(seed);
        List<Long> changesMs = new ArrayList<>();
        for (long atMs = 1_000; atMs < untilMs; atMs += 1_000 + random.nextInt(spreadMs)) {
            stage.sample(atMs, presence, changesMs.size() % 2, "");
            changesMs.add(atMs);
        }
        return changesMs;
    }

    private static List<Long> waitsMs(Played played, String light, List<Long> changesMs, long fromMs, long toMs) {
        List<DeviceLine> acts = played.lines(light, DeviceLine.Event.ACT);
        return changesMs.stream()
                .filter(atMs -> atMs >= fromMs && atMs < toMs)
                .map(atMs -> acts.stream()
                        .map(act -> act.atUs() / 1_000 - atMs)
                        .filter(waitMs -> waitMs >= 0)
                        .findFirst()
                        .orElse(toMs))
                .toList();
    }

    private static double mean(List<Long> waitsMs) {
        return waitsMs.stream().mapToLong(Long::longValue).average().orElseThrow();
    }
}
