package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.DeviceLine;

/** Nodes stand still across changes of leader, and what they then make of time is held against the true clock. */
class FrozenNodesTest {
    @TempDir
    private Path folder;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("rouse.frozen.seeds", 8));
    }

    /** paused-replica-loses-time, and soak seed 86002687. The next leader's entries lie unread at the third replica while the other two restart. */
    @Test
    void aReplicaThatWasPausedThroughATermDoesNotLeadAsIfNoTimeWereLost() {
        long committedMs =
                holdsWithAReplicaPaused().play(12).commits("both").get(0).decidedUs() / 1_000 + 1;
        Stage stage = holdsWithAReplicaPaused();
        for (String node : List.of("coordinator 2", "coordinator 3", "gateway " + Stage.CELL)) {
            stage.fault("at: " + committedMs + "ms, do: kill, target: " + node + ", for: 100ms");
        }

        Played played = stage.play(60);

        assertThat(played.moves("a/fan")).isEmpty();
        assertThat(played.lines("a/fan", DeviceLine.Event.DROP)).hasSize(1);
    }

    private Stage holdsWithAReplicaPaused() {
        return new Stage(folder)
                .wireDelayMs(30)
                .actuators("a/fan", "a/pump")
                .device("a/smoke", "sensor", "0")
                .sample(6_000, "a/smoke", 1, "")
                .rules(
                        "rule both; may end apart; when; rd a/smoke (\"v\", 1); do; hold a/fan (\"v\", 1) for 8s; hold a/pump (\"v\", 1) for 8s; end")
                .fault("at: 3s, do: pause, target: coordinator 1, for: 6s");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norDoesItTakeAnEventThatExpiredMeanwhile(int paused) {
        Stage stage = new Stage(folder)
                .eventLasting("a/reader", 12)
                .actuators("a/latch")
                .rules(
                        "bag a/open\nrule door; when; get a/reader (\"v\", ?id); rd a/open (1); do; put a/latch (\"v\", ?id); end")
                .sample(6_000, "a/reader", 7, "")
                .fault("at: 3s, do: pause, target: coordinator " + paused + ", for: 12s");
        for (int node = 1; node <= 3; node++) {
            if (node != paused) {
                stage.fault("at: 6500ms, do: kill, target: coordinator " + node + ", for: 100ms");
            }
        }
        CompletableFuture<List<Long>> events = stage.valuesAt(18_120, "a/reader");
        stage.play(30);

        assertThat(events.join()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anExcursionThatIsShorterThanItsDelayRaisesNothingUnlessTheAlarmSaysThatItMayBe(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Stage stage = new Stage(folder).radio(seed, "").path(2, 0.1).wireDelayMs(random.nextInt(30));
        for (int probe = 0; probe < 8; probe++) {
            stage.probe("a/t" + probe, 100, 0);
            for (long atMs = 6_000 + 500L * probe; atMs < 60_000; atMs += 4_000) {
                stage.sample(atMs, "a/t" + probe, 9, "").sample(atMs + 1_500, "a/t" + probe, 0, "");
            }
        }
        stage.alarms("alarm,for,point,above,delay\nwarm,a/t*,v,8,2s\n");
        List<String> faults = freeze(stage, random);
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(75_000, "limit");
        stage.playUnjudged(80);

        assertThat(alarms.join())
                .as("after %s", faults)
                .allMatch(text -> text.contains("maybe for less than its delay"));
    }

    /** It lasts 2.5 s. The reading that begins it lies unread for a second, and the one that ends it comes at once. */
    @ParameterizedTest
    @ValueSource(strings = {"gateway " + Stage.CELL, "leader a"})
    void anExcursionThatBeginsInAStandstillAndOutlastsItsDelayIsRaised(String frozen) {
        Stage stage = new Stage(folder)
                .probe("a/t", 100, 0)
                .sample(10_050, "a/t", 9, "")
                .sample(12_550, "a/t", 0, "")
                .alarms("alarm,for,point,above,delay\nwarm,a/t,v,8,2s\n")
                .fault("at: 10s, do: pause, target: " + frozen + ", for: 1100ms");
        CompletableFuture<List<String>> alarms = stage.alarmTextsAt(25_000, "limit");
        stage.playUnjudged(30);

        assertThat(alarms.join()).hasSize(1);
    }

    /** Pauses and kills the leader, and pauses the gateway, one every five seconds. */
    private static List<String> freeze(Stage stage, SplittableRandom random) {
        List<String> faults = new ArrayList<>();
        for (long fromMs = 7_000; fromMs < 58_000; fromMs += 5_000) {
            String what = List.of(
                            "pause, target: leader a", "kill, target: leader a", "pause, target: gateway " + Stage.CELL)
                    .get(random.nextInt(3));
            faults.add("at: " + (fromMs + random.nextInt(1_000)) + "ms, do: " + what + ", for: "
                    + random.nextInt(200, 2_500) + "ms");
        }
        faults.forEach(stage::fault);
        return faults;
    }
}
