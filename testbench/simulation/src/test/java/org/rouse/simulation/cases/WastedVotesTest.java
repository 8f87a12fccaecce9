package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Energy;
import org.rouse.rules.Priority;

/** Rounds that fail after a device has voted, of something that the device's own branch does not meet. */
class WastedVotesTest {
    private static final String LEAVE = """
            bag COUNTER holds ("count", 0)
            bag a/receipts
            rule leave
            when
              get a/stile ("v", ?id)
            do
              get COUNTER ("count", ?n)
              if round((?id + ?n) / 2) * 2 = ?id + ?n
              put COUNTER ("count", ?n + 1)
              put ARM ("v", ?id)
              MORE
            else
              put a/receipts (?id)
            end
            """;

    private final Stage stage;

    WastedVotesTest(@TempDir Path folder) {
        stage = new Stage(folder).path(1, 0.05);
    }

    @ParameterizedTest
    @CsvSource({
        "a/leavers, a/arm, NORMAL, 23",
        "b/leavers, a/arm, NORMAL, 23",
        "a/leavers, b/arm, NORMAL, 23",
        "a/leavers, a/arm, SAFETY, 23",
        "b/leavers, a/arm, SAFETY, 23",
        "a/leavers, b/arm, SAFETY, 23",
        "a/leavers, a/arm, SAFETY, 131",
        "b/leavers, a/arm, SAFETY, 131"
    })
    void aRuleThatARivalKeptSendingToItsElseIsServedOnceTheRivalStops(
            String counter, String arm, Priority rival, int everyMs) {
        creditGate(counter, arm, "");
        for (long atMs = 1_000; atMs < 39_000; atMs += everyMs) {
            String lines = "get COUNTER (\"count\", ?n); put COUNTER (\"count\", ?n + 1)";
            stage.request(atMs, "k" + atMs, rival, lines.replace("COUNTER", counter));
        }
        LongStream.rangeClosed(1, 150).forEach(press -> stage.sample(1_000 + 250 * press, "a/stile", press, ""));
        CompletableFuture<List<Long>> waiting = stage.valuesAt(51_000, "a/stile");
        stage.play(52);

        assertThat(waiting.join())
                .as("the presses that are left 12 s after the rival has stopped")
                .isEmpty();
    }

    @Test
    void anIfOnAnotherBuildingsCounterThatIsAlwaysFalseNeitherDrainsTheArmNorHoldsUpTheElse() {
        // An alarm keeps the rule at home in a.
        creditGate("b/leavers", "a/arm", "alarm \"somebody has left\"");
        LongStream.rangeClosed(1, 150).forEach(press -> stage.sample(1_000 * press, "a/stile", 2 * press + 1, ""));
        Played played = stage.play(155);

        assertThat(played.commits("leave")).hasSize(150);
        assertThat(daysSpent(played, "a/arm")).isLessThan(0.1);
    }

    @Test
    void aRuleThatKeptGivingWayInAnotherBuildingIsBackOnceItsRivalThereStops() {
        stage.allowanceUa(6_000)
                .device("a/smoke", "sensor", "0")
                .actuators("b/fan")
                .path(6, 0.2)
                .actuators("b/far-1", "b/far-2", "b/far-3");
        stage.path(1, 0).allowanceUa(1).actuators("a/damper").sample(2_500, "a/smoke", 1, "");
        stage.rules("""
                rule airing
                when
                  rd a/smoke ("v", 1)
                do
                  put a/damper ("v", 1)
                  put b/fan ("v", 1)
                  put b/far-* ("v", 1)
                end
                """);
        for (long atMs = 2_000; atMs < 60_000; atMs += 80) {
            stage.request(atMs, "k" + atMs, Priority.SAFETY, "put b/fan (\"v\", 1)");
        }
        Played played = stage.play(70);

        assertThat(played.commits("airing")).hasSize(1);
        assertThat(daysSpent(played, "a/damper")).isLessThan(0.1);
    }

    @Test
    void aRuleThatARestlessReadingOutranInAnotherBuildingIsBackOnceThatSettles() {
        stage.allowanceUa(6_000).device("b/temp", "sensor", "0").device("a/smoke", "sensor", "0");
        stage.path(6, 0.2).actuators("b/far-1", "b/far-2", "b/far-3");
        stage.path(1, 0).allowanceUa(1).actuators("a/damper").sample(2_500, "a/smoke", 1, "");
        stage.rules("""
                bag a/log
                rule airing
                when
                  rd a/smoke ("v", 1)
                do
                  rd b/temp ("v", ?x)
                  put a/log (?x)
                  put a/damper ("v", 1)
                  put b/far-* ("v", 1)
                end
                """);
        LongStream.range(25, 750).forEach(step -> stage.sample(80 * step, "b/temp", step, ""));
        Played played = stage.play(70);

        assertThat(played.commits("airing")).hasSize(1);
        assertThat(daysSpent(played, "a/damper")).isLessThan(0.1);
    }

    @Test
    void aRoundWhoseSensorVotesFirstRehearsesNoLineThatNeedsAnEarlierOne() {
        stage.device("a/temp", "sensor", "0").actuators("a/valve", "b/spare");
        stage.rules("""
                bag a/notes
                bag b/mode
                rule follow
                when
                  rd a/temp ("v", ?x > 0)
                do
                  put a/notes (1)
                  get b/mode (1)
                  get a/notes (1)
                  put a/valve ("v", ?x)
                end
                """);
        stage.sample(1_000, "a/temp", 5, "").request(2_000, "mode", 5_000, "put b/mode (1)");

        assertThat(stage.play(4).commits("follow")).anyMatch(commit -> commit.decidedUs() < 3_000_000);
    }

    private void creditGate(String counter, String arm, String moreLines) {
        stage.allowanceUa(100)
                .device("a/stile", "event", "")
                .actuators("b/spare")
                .allowanceUa(1)
                .actuators(arm)
                .rules(LEAVE.replace("COUNTER", counter).replace("ARM", arm).replace("MORE", moreLines));
    }

    private static double daysSpent(Played played, String device) {
        Energy energy = played.totalEnergy(device);
        return (energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay();
    }
}
