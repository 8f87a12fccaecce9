package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Derivation;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * A loop on a fan and a damper, among puts, stages, holds, an interlock, a setpoint and faults. Beside the verifier, a plain model plays
 * the building's commits in their order.
 */
class SeededSharedOutputsTest {
    private static final int TRAFFIC_MS = 60_000;
    private static final String RULES = """
            setpoint a/speed holds 1 in 0..2 ''
            bag a/notes
            rule air; every %s; do
              rd a/s ('v', ?open); rd a/speed (?speed)
              put a/fan ('v', 0); put a/fan ('v', ?speed); put a/damper ('v', ?open)
            end
            rule up; priority %s; when; get a/button ('v', _); do
              rd a/speed (?now); set a/speed ('value', if ?now < 2 then ?now + 1 else 0)
            end
            never dry; a/heater ('v', > 0); a/fan ('v', 0); end
            """;

    @TempDir
    Path folder;

    private Random random = new Random(0);

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("rouse.outputs.from", 1), Long.getLong("rouse.outputs.seeds", 16));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void eachStepLeavesAllItsOutputsAsItWantsAndEachReaderSeesTheLastOrder(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        Stage stage = new Stage(folder)
                .radio(seed, "duplicate: 0.1\n")
                .allowanceUa(600)
                .path(pick(1, 3), pick(0.0, 0.2))
                .device("a/s", "sensor", "0")
                .device("a/button", "event", "")
                .actuators("a/fan", "a/heater");
        (random.nextInt(3) == 0 ? stage.withoutWakeReceiver().wakePeriodS(2) : stage).actuators("a/damper");
        stage.rules(lines(RULES.formatted(pick("1s", "3s"), pick("safety", "normal", "comfort"))));
        for (int atMs = 1_000; atMs < TRAFFIC_MS; atMs += pick(1, 20, 150, 700, 2_000)) {
            switch (random.nextInt(6)) {
                case 0 -> stage.sample(atMs, "a/button", atMs, "");
                case 1, 2 -> stage.request(atMs, "k" + atMs, pick(Priority.values()), lines(request()), "a trial");
                default -> stage.sample(atMs, "a/s", random.nextInt(3), "");
            }
        }
        for (int holds = random.nextInt(3); holds > 0; holds--) {
            int atMs = 1_000 + random.nextInt(TRAFFIC_MS);
            stage.request(
                            atMs,
                            "h" + holds,
                            Priority.MANUAL,
                            lines("hold a/fan ('v', " + random.nextInt(3) + ") as client:ann"))
                    .request(atMs + 6_000, "r" + holds, Priority.MANUAL, lines("release a/fan ('v') as client:ann"));
        }
        for (int faults = random.nextInt(5); faults > 0; faults--) {
            stage.fault("at: " + (1_000 + random.nextInt(TRAFFIC_MS)) + "ms, do: " + fault() + ", for: "
                    + pick(1, 3, 12) + "s");
        }

        replay(stage.play(130).record().transactions());
    }

    private static void replay(List<Attempt> attempts) {
        Map<String, Value> now =
                new HashMap<>(Map.of("a/fan", Value.of(0), "a/damper", Value.of(0), "a/speed", Value.of(1)));
        for (Attempt commit : attempts.stream().filter(Attempt::committed).toList()) {
            for (RecordedOp op : commit.ops()) {
                Tuple tuple = op.tuple();
                if (tuple == null || op.stage() > 0) {
                    continue;
                }
                if (op.verb() == RecordedOp.Verb.PUT && tuple.size() == 2) {
                    now.put(op.bag(), tuple.get(1));
                } else if (op.verb() == RecordedOp.Verb.RD && op.bag().equals("a/speed")) {
                    assertThat(tuple.get(0)).as(commit.toString()).isEqualTo(now.get("a/speed"));
                } else if (op.verb() == RecordedOp.Verb.PUT && tuple.get(0).equals(Derivation.LoopState.STEP)) {
                    assertThat(tuple.fields())
                            .as(commit.toString())
                            .endsWith(requireNonNull(now.get("a/damper")), requireNonNull(now.get("a/speed")));
                }
            }
        }
    }

    private String request() {
        String value = "('v', " + random.nextInt(3) + ")";
        return pick(
                "put a/fan " + value,
                "put a/heater " + value,
                "hold " + pick("a/fan ", "a/damper ") + value + " for 2s",
                "put a/heater ('v', 0); then; put a/fan " + value,
                "hold a/fan ('v', 2) for 1s; put a/fan " + value + "; put a/damper " + value,
                "set a/speed ('value', " + random.nextInt(3) + ")",
                "put a/heater ('v', 0); then; put a/speed ('value', " + random.nextInt(3) + ")",
                "rd a/speed (?x); put a/damper ('v', ?x)",
                "rd a/speed (?x); put a/notes (?x)");
    }

    private String fault() {
        return random.nextInt(3) > 0
                ? pick("jam", "kill", "wipe", "override") + ", target: device " + pick("a/fan", "a/damper", "a/heater")
                : pick("kill", "pause") + ", target: " + pick("gateway a/gw", "leader a");
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
