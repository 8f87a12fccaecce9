package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.verification.history.History;
import org.rouse.verification.room.Expected;

/** Thirty doors make 90 events a second, about twice what their cell can serve, beside calls and a lockdown at {@code safety}. */
class SwampedCellTest {
    private static final int DOORS = 30;
    private static final int BEDS = 8;
    private static final int EXITS = 30;
    private static final int SURGE_FROM_MS = 20_000;
    private static final int SURGE_UNTIL_MS = 30_000;
    private static final String RULES = """
            rule admit for door in a/door-*
            when; get {door}/reader ("v", ?id); do; put {door}/latch ("v", ?id); end

            rule call for bed in a/bed-*
              priority safety
            when; get {bed}/button ("v", ?id); do; put {bed}/lamp ("v", ?id); put a/desk ("v", ?id); end

            rule lockdown
              priority safety
            when; get a/panic ("v", ?id); do; put a/exit-* ("v", ?id); end
            """;

    private final Stage stage;
    private int badges;

    SwampedCellTest(@TempDir Path folder) {
        stage = new Stage(folder);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void safetyGoesFirstAndEveryBadgeIsServed(long seed) {
        swamp(seed, "");

        Played played = stage.play(60);

        assertThat(waitsMs(played, "call")).hasSize(8).allMatch(waitMs -> waitMs < 1_500);
        assertThat(waitsMs(played, "lockdown")).singleElement().matches(waitMs -> waitMs < 3_000);
        assertThat(admitted(played)).isEqualTo(badges);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "do: kill, target: gateway a/gw",
                "do: kill, target: leader a",
                "do: kill, target: device a/door-1*/latch"
            })
    void aFaultInTheSurgeBreaksNoPromiseAndLosesNoBadge(String fault) {
        swamp(4, "duplicate: 0.02\n");

        Played played = stage.fault("at: 24s, " + fault + ", for: 2s").play(70);

        assertThat(admitted(played)).isEqualTo(badges);
    }

    /** spacing-outlasts-a-blackout */
    @Test
    void aBusyCellIsServedAsUsualSoonAfterAllItsDevicesHaveBooted() {
        SplittableRandom dice = new SplittableRandom(5);
        stage.radio(5, "").rules(RULES.substring(0, RULES.indexOf("rule call")));
        int doors = 65;
        for (int door = 0; door < doors; door++) {
            somewhere(dice).device("a/door-" + door + "/reader", "event", "");
            somewhere(dice).actuators("a/door-" + door + "/latch");
        }
        for (long atMs = 25_100; atMs < 45_000; atMs += 125) {
            String door = "a/door-" + badges * 7 % doors;
            stage.sample(atMs, door + "/reader", ++badges, "admit:" + door);
        }

        Played played =
                stage.fault("at: 20s, do: kill, target: device a/*/*, for: 5s").play(70);

        assertThat(waitsMs(played, "admit").subList(64, badges))
                .filteredOn(waitMs -> waitMs > 1_000)
                .hasSizeLessThan(6);
        assertThat(admitted(played)).isEqualTo(badges);
    }

    private void swamp(long seed, String radio) {
        SplittableRandom dice = new SplittableRandom(seed);
        stage.radio(seed, radio).rules(RULES);
        for (int door = 0; door < DOORS; door++) {
            somewhere(dice).device("a/door-" + door + "/reader", "event", "");
            somewhere(dice).actuators("a/door-" + door + "/latch");
        }
        for (int bed = 0; bed < BEDS; bed++) {
            somewhere(dice).device("a/bed-" + bed + "/button", "event", "");
            somewhere(dice).actuators("a/bed-" + bed + "/lamp");
            stage.sample(SURGE_FROM_MS + 2_000 + 1_000 * bed, "a/bed-" + bed + "/button", bed + 1, "call:a/bed-" + bed);
        }
        for (int exit = 0; exit < EXITS; exit++) {
            somewhere(dice).actuators("a/exit-" + exit);
        }
        somewhere(dice).actuators("a/desk").device("a/panic", "event", "");
        stage.sample(SURGE_FROM_MS + 5_500, "a/panic", 1, "lockdown");
        for (long atMs = SURGE_FROM_MS; atMs < SURGE_UNTIL_MS; atMs += dice.nextInt(23)) {
            stage.sample(atMs, "a/door-" + dice.nextInt(DOORS) + "/reader", ++badges, "");
        }
    }

    private Stage somewhere(SplittableRandom dice) {
        return stage.path(1 + dice.nextInt(5) / 2, dice.nextInt(5, 21) / 100.0);
    }

    private static long admitted(Played played) {
        return played.record().transactions().stream()
                .filter(attempt ->
                        attempt.committed() && String.valueOf(attempt.rule()).startsWith("admit"))
                .count();
    }

    private static List<Long> waitsMs(Played played, String rule) {
        return Expected.in(new History(played.scenario(), played.record())).stream()
                .filter(firing -> firing.rule().name().startsWith(rule))
                .map(firing -> firing.waitUs() / 1_000)
                .toList();
    }
}
