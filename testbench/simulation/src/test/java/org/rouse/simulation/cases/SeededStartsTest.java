package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random timed stages in two buildings, on a radio that loses, repeats and delays frames, with faults aimed at their commits. */
class SeededStartsTest {
    private static final List<String> OUTPUTS = List.of("a/valve", "a/pump", "b/valve", "b/pump");
    private static final List<String> TIMES = List.of("500ms", "3s", "3s", "10s", "61s");

    @TempDir
    Path folder;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("rouse.starts.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void outputsStandTogetherOrAnAlarmSaysThatTheyDidNot(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Stage stage = new Stage(folder)
                .setting("reorder: " + pick(random, List.of(0.0, 0.2)))
                .setting("duplicate: 0.1")
                .path(1 + random.nextInt(3), pick(random, List.of(0.0, 0.1, 0.2)))
                .device("a/level", "sensor", "0")
                .actuators(OUTPUTS.toArray(String[]::new))
                .rules("rule dose; may end apart; when; rd a/level (\"v\", 1); do; " + actions(random) + "end")
                .sample(10_000, "a/level", 1, "");
        for (int faults = 1 + random.nextInt(2); faults > 0; faults--) {
            stage.fault("when: decided dose, after: 1s, do: " + fault(random) + ", for: "
                    + pick(random, List.of(2, 5, 14)) + "s");
        }

        assertThat(stage.play(130).attempts("dose")).isNotEmpty();
    }

    private static String actions(Random random) {
        List<String> outputs = new ArrayList<>(OUTPUTS);
        Collections.shuffle(outputs, random);
        String first = random.nextInt(3) == 0 ? "put " + outputs.remove(0) + " (\"v\", 1); then; " : "";
        StringBuilder actions = new StringBuilder(first);
        String time = pick(random, TIMES);
        for (int line = 0; line < 3; line++) {
            String command = outputs.get(line) + " (\"v\", 1)";
            actions.append(
                    line > 0 && random.nextInt(3) == 0
                            ? "put " + command + "; "
                            : "hold " + command + " for " + (random.nextInt(4) == 0 ? pick(random, TIMES) : time)
                                    + "; ");
        }
        return actions.toString();
    }

    private static String fault(Random random) {
        String device = ", target: device " + pick(random, OUTPUTS);
        return pick(
                random,
                List.of(
                        "jam" + device,
                        "jam" + device,
                        "jam" + device,
                        "kill" + device,
                        "kill, target: gateway a/gw",
                        "pause, target: gateway a/gw",
                        "kill, target: leader a",
                        "pause, target: leader b",
                        "kill, target: coordinators"));
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
