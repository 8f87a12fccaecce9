package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

/** Rules whose breakers have opened share a counter with clients. Small allowances let a minute's trouble waste as much as a bad day's. */
class BusyCounterTest {
    private static final int ROOMS = 8;
    private static final int END_MS = 150_000;

    private static final String PRESS = """
            rule press-%1$d; when; get a/button-%1$d ("v", ?id)
            do; get a/census (?n); put a/census (?n + 1); put a/damper-%1$d ("v", ?id); put a/fan-%1$d ("v", ?id); end""";

    private static final String COUNT =
            "get %1$s/census (?a); put %1$s/census (?a + 1); get %2$s/census (?b); put %2$s/census (?b + 1)";

    /** A starved gateway runs up the waste, and the outage a backlog. Clients count in two buildings, so some always give way. */
    @ParameterizedTest
    @CsvSource({"gateway a/gw, 1, 10, 36, 1", "coordinators, 2, 20, 70, 2"})
    void everyPressIsServedInTimeFromTwentySecondsAfterAnOutage(
            String victim, double allowanceUa, int wireDelayMs, int clientsGapMs, int seed, @TempDir Path folder) {
        Random random = new Random(seed);
        Stage stage = new Stage(folder)
                .wireDelayMs(wireDelayMs)
                .allowanceUa(allowanceUa)
                .rules("bag a/census holds (0); bag b/census holds (0); bag c/census holds (0)");
        Map<Long, Long> pressedMs = new TreeMap<>();
        for (int room = 0; room < ROOMS; room++) {
            stage.path(2, 0.1).eventForGood("a/button-" + room).actuators("a/damper-" + room);
            stage.path(4, 0.2).actuators("a/fan-" + room).rules(PRESS.formatted(room));
            for (long atMs = 1_000L + random.nextInt(4_000); atMs < END_MS; atMs += 2_000 + random.nextInt(4_000)) {
                stage.sample(atMs, "a/button-" + room, 10 * atMs + room, "");
                pressedMs.put(10 * atMs + room, atMs);
            }
        }
        for (int atMs = 1_000; atMs < END_MS; atMs += 1 + random.nextInt(2 * clientsGapMs)) {
            List<String> buildings = new ArrayList<>(List.of("a", "b", "c"));
            Collections.shuffle(buildings, random);
            int deadlineMs = random.nextInt(4) == 0 ? 5 + random.nextInt(300) : 5_000;
            stage.request(atMs, "k" + atMs, deadlineMs, COUNT.formatted(buildings.get(0), buildings.get(1)));
        }
        for (int atMs = 4_000; atMs < 44_000; atMs += 1_400) {
            stage.fault("at: " + atMs + "ms, do: pause, target: gateway a/gw, for: 1360ms");
        }
        Played played = stage.fault("at: 50s, do: kill, target: " + victim + ", for: 40s")
                .play(END_MS / 1_000 + 10);

        Map<Long, Long> servedMs = new HashMap<>();
        for (int room = 0; room < ROOMS; room++) {
            List<Long> ids = played.moves("a/damper-" + room);
            List<DeviceLine> moves = played.lines("a/damper-" + room, DeviceLine.Event.ACT);
            for (int move = 0; move < moves.size(); move++) {
                servedMs.put(ids.get(move), moves.get(move).atUs() / 1_000);
            }
        }
        assertThat(pressedMs.entrySet().stream()
                        .filter(press -> press.getValue() > 110_000)
                        .map(press -> servedMs.getOrDefault(press.getKey(), Long.MAX_VALUE) - press.getValue()))
                .as("the waits from a press to its damper's move, in ms")
                .hasSize(80)
                .allMatch(waitMs -> waitMs < 5_000);
    }

    /** Later firings fall with the first, over their button. Were that the culprit, it would seem to recover again and again. */
    @Test
    void aRuleWithABacklogWaitsOutItsSafetyRivalAndIsThenServed(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .allowanceUa(0.2)
                .eventForGood("a/button")
                .path(6, 0.1)
                .actuators("a/fan")
                .rules("bag a/census holds (0)")
                .rules("rule press; when; get a/button (\"v\", _); do; get a/census (?n); put a/census (?n + 1); "
                        + "put a/fan (\"v\", ?n); end");
        for (int press = 1; press <= 3; press++) {
            stage.sample(2_000 + 10L * press, "a/button", press, "");
        }
        for (int atMs = 1_000; atMs < 60_000; atMs += 30) {
            stage.request(atMs, "k" + atMs, Priority.SAFETY, "get a/census (?n); put a/census (?n + 1)");
        }

        assertThat(stage.play(72).commits("press"))
                .map(Attempt::decidedUs)
                .hasSize(3)
                .allMatch(atUs -> atUs < 70_000_000);
    }
}
