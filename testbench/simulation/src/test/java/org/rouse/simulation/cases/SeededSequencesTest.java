package org.rouse.simulation.cases;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.record.RunRecord;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.Verifier;

/** Random aggregates, loops, settings and watching rules under faults. The verifier judges each step, and a plain model the outputs at the end. */
class SeededSequencesTest {
    private static final int TRAFFIC_MS = 45_000;
    private static final int END_S = 150;
    private static final List<String> KINDS = List.of("min", "max", "avg", "sum", "count");

    @TempDir
    Path folder;

    private Random random = new Random(0);

    static LongStream seeds() {
        return LongStream.rangeClosed(
                Long.getLong("rouse.sequences.from", 1), Long.getLong("rouse.sequences.seeds", 16));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void eachOutputEndsAsTheLastReadingsAndOrdersHaveIt(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        int[] readings = new int[pick(1, 3, 6)];
        Stage stage = new Stage(folder)
                .radio(seed, "duplicate: 0.1\n")
                .startingAt("2027-01-04T06:29:00Z", "UTC")
                .allowanceUa(600)
                .path(pick(1, 2), pick(0.0, 0.1));
        IntStream.range(0, readings.length).forEach(sensor -> stage.device("a/s-" + sensor, "sensor", "0"));
        stage.actuators("a/valve", "a/lamp", "a/idle", "b/out-0");
        (random.nextInt(4) == 0 ? stage.withoutWakeReceiver().wakePeriodS(2) : stage).actuators("a/out-1");
        List<Drawn> aggregates = Stream.of("b/out-0", "a/out-1")
                .map(output -> new Drawn(
                        output, KINDS.get(random.nextInt(5)), pick(-1, -1, 4), 1 + random.nextInt(readings.length)))
                .toList();
        aggregates.forEach(drawn -> stage.rules(drawn.rule(pick("safety", "normal", "comfort"))));
        stage.rules(rules(
                pick("1s", "3s", "10s"),
                pick("", "when; rd a/s-0 ('v', != 7);", "when; rd a/hours (true);"),
                pick("", "under holds")));
        for (int atMs = 1_000; atMs < TRAFFIC_MS; atMs += pick(1, 20, 150, 700, 2_000)) {
            int sensor = random.nextInt(readings.length);
            if (random.nextInt(6) > 0) {
                readings[sensor] = random.nextInt(10);
                stage.sample(atMs, "a/s-" + sensor, readings[sensor], "");
            } else {
                stage.request(
                        atMs,
                        "k" + atMs,
                        pick(Priority.MANUAL, Priority.NORMAL),
                        order().replace('\'', '"'),
                        "a trial");
            }
        }
        for (int faults = random.nextInt(6); faults > 0; faults--) {
            stage.fault("at: " + (1_000 + random.nextInt(TRAFFIC_MS)) + "ms, do: " + fault(readings.length) + ", for: "
                    + pick(1, 4, 12) + "s");
        }
        int failed = random.nextInt(2 * readings.length);
        for (int sensor = 0; sensor < readings.length; sensor++) {
            readings[sensor] = (readings[sensor] + 1) % 10;
            stage.sample(80_000, "a/s-" + sensor, readings[sensor], "");
        }
        if (failed < readings.length) {
            stage.fault("at: 90s, do: fault, target: device a/s-" + failed);
        }
        int[] trusted = IntStream.range(0, readings.length)
                .filter(sensor -> sensor != failed)
                .map(sensor -> readings[sensor])
                .toArray();

        RunRecord record = stage.play(END_S).record();

        aggregates.forEach(drawn ->
                assertThat(lastMove(record, drawn.output)).as(drawn.toString()).isEqualTo(Value.of(drawn.of(trusted))));
        assertThat(lastMove(record, "a/idle")).isEqualTo(Value.of(0));
        assertThat(record.transactions()).anyMatch(attempt -> "watching".equals(attempt.reason()));
    }

    @ParameterizedTest
    @CsvSource({
        "a/_avg., 1, true-aggregates",
        "a/hours, 1, true-settings",
        "a/_loop., 3, loop-steps",
        "a/valve, 2, loop-steps"
    })
    void theVerifierFindsAWrongValue(String bag, int fields, String check) {
        Played played = new Stage(folder)
                .device("a/s-0", "sensor", "1")
                .actuators("a/valve", "a/lamp", "a/idle")
                .rules(rules("3s", "", ""))
                .play(60);
        RunRecord record = played.record();
        UnaryOperator<RecordedOp> forge = op -> {
            Tuple tuple = op.tuple();
            if (!op.bag().startsWith(bag) || tuple == null || tuple.size() != fields) {
                return op;
            }
            List<Value> forged = new ArrayList<>(tuple.fields());
            forged.set(fields - 1, Value.of(2));
            return new RecordedOp(op.verb(), op.bag(), new Tuple(forged), op.id(), op.pattern(), op.number());
        };
        List<Attempt> forged = record.transactions().stream()
                .map(was -> new Attempt(
                        was.txn(),
                        was.rule(),
                        was.key(),
                        was.begunUs(),
                        was.decidedUs(),
                        was.outcome(),
                        was.reason(),
                        was.bag(),
                        was.ops().stream().map(forge).toList()))
                .toList();

        assertThat(Verifier.verify(
                                played.scenario(),
                                new RunRecord(
                                        record.run(),
                                        0,
                                        record.devices(),
                                        forged,
                                        record.answers(),
                                        record.bags(),
                                        record.energy(),
                                        record.faults(),
                                        record.extras()))
                        .violations())
                .anyMatch(violation -> violation.check().toString().equals(check));
    }

    @ParameterizedTest
    @CsvSource({"safety, true", "safety, false", "normal, true", "normal, false"})
    void anAggregateThatNeverRestsDoesNotStarveItsReader(String priority, boolean sleeps) {
        Stage stage = new Stage(folder).allowanceUa(6_000);
        IntStream.range(0, 10).forEach(sensor -> stage.device("a/s-" + sensor, "sensor", "0"));
        (sleeps ? stage.withoutWakeReceiver() : stage).path(3, 0.1).actuators("a/out");
        stage.rules(new Drawn("a/out", "max", -1, 1).rule(priority));
        IntStream.range(1, 1_000).forEach(step -> stage.sample(30L * step, "a/s-" + step % 10, step, ""));

        assertThat(stage.play(40).record().transactions().stream()
                        .filter(attempt ->
                                attempt.committed() && "to-a/out".equals(attempt.rule()) && attempt.decidedUs() > 0)
                        .map(attempt -> attempt.decidedUs() / 7_000_000))
                .contains(0L, 1L, 2L, 3L);
    }

    @Test
    void aRuleThatSetsItselfOffThroughASetpointIsSlowed() {
        Stage stage = new Stage(folder).actuators("a/out").rules("""
                setpoint a/x holds 0 in 0..1 ""
                rule flip; when; rd a/x (?x); do; set a/x ("value", 1 - ?x); end
                """);

        assertThat(stage.play(20).record().transactions())
                .filteredOn(attempt -> attempt.decidedUs() < 20_000_000)
                .hasSizeBetween(64, 120);
    }

    /** No reading is above the greatest, so these rules never match, in the sensors' building or in another. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noRuleSeesAReadingBesideAnAggregateThatLacksIt(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        Stage stage = new Stage(folder)
                .radio(seed, "")
                .allowanceUa(600)
                .wireDelayMs(pick(1, 20))
                .actuators("a/fan", "b/fan")
                .rules("bag a/on holds (1); bag b/on holds (1)");
        IntStream.range(0, 3).forEach(sensor -> stage.device("a/s-" + sensor, "sensor", "0"));
        for (String home : List.of("a", "b")) {
            stage.rules(
                    "rule never-%s; priority safety; when; rd %s/on (1); rd a/s-0 (\"v\", ?v); if ?v > max of a/s-* (\"v\"); do; put %s/fan (\"v\", 1); end"
                            .formatted(home, home, home));
        }
        stage.rules("rule reader; when; let ?most = max of a/s-* (\"v\"); do; put a/fan (\"v\", ?most); end");
        for (int atMs = 3_000; atMs < TRAFFIC_MS; atMs += pick(1, 20, 150, 700, 2_000)) {
            stage.sample(atMs, "a/s-" + random.nextInt(3), random.nextInt(10), "");
        }
        for (int atMs = 5_000 + random.nextInt(5_000); atMs < TRAFFIC_MS; atMs += 8_000 + random.nextInt(8_000)) {
            stage.fault("at: " + atMs + "ms, do: kill, target: leader " + pick("a", "b") + ", for: 2s");
        }
        Played played = stage.play(70);

        assertThat(played.commits("reader")).isNotEmpty();
        assertThat(played.attempts("never-a")).isEmpty();
        assertThat(played.attempts("never-b")).isEmpty();
    }

    /** The output shows a hundred times the aggregate of the readings above {@code above}, or -100. */
    private record Drawn(String output, String kind, int above, int quorum) {
        String rule(String priority) {
            return "rule to-%s; priority %s; when; rd %s (\"v\", _); let ?x = %s of a/s-* (\"v\", > %d) quorum %d default -1; do; put %s (\"v\", round(100 * ?x)); end"
                    .formatted(output, priority, output, kind, above, quorum, output);
        }

        long of(int[] trusted) {
            IntSummaryStatistics fitting =
                    IntStream.of(trusted).filter(reading -> reading > above).summaryStatistics();
            if (trusted.length < quorum || (fitting.getCount() == 0 && KINDS.indexOf(kind) < KINDS.indexOf("sum"))) {
                return -100;
            }
            double[] values = {
                fitting.getMin(),
                fitting.getMax(),
                fitting.getAverage(),
                (double) fitting.getSum(),
                (double) fitting.getCount()
            };
            return Math.round(100 * values[KINDS.indexOf(kind)]);
        }
    }

    private static String rules(String period, String when, String under) {
        return """
                setpoint a/wanted holds 5 in 2..8 ''
                schedule a/hours holds 'mon-fri 06:30-18:30'
                bag a/run holds (0)
                rule loop; every %s; %s do
                  let ?out = pi(setpoint a/wanted - avg of a/s-* ('v'), gain 4, integral 5s, min 0, max 100)
                  put a/valve ('v', round(?out / 10)) %s
                end
                rule meter; every 2s; when; rd a/s-0 ('v', ?v > 3); do; get a/run (?s); put a/run (?s + elapsed); end
                rule light; when; let ?on = schedule a/hours; let ?level = setpoint a/wanted; do
                  put a/lamp ('v', if ?on and not ?level = 3 or ?level > 7 then round(sqrt(?level)) else 0)
                end
                rule trial; watch only; when; rd a/s-0 ('v', ?v); do; put a/idle ('v', ?v + 1); end
                rule trial-loop; watch only; every 5s; do; put a/idle ('v', 1 + count of a/s-* ('v', > 2)); end
                """.formatted(period, when, under).replace('\'', '"');
    }

    private String order() {
        return pick(
                "set a/wanted ('value', " + random.nextInt(10) + ")",
                "rd b/out-0 ('v', _); put a/wanted ('value', " + random.nextInt(10) + ")",
                "drop a/wanted ('value', _)",
                "set a/wanted (99)",
                "set a/hours ('except', '2027-01-04', '" + pick("off", "06:00-06:31", "never") + "')",
                "put a/valve ('v', 77)",
                "hold a/valve ('v', 3) for 6s");
    }

    private String fault(int sensors) {
        return random.nextBoolean()
                ? pick("jam", "kill", "wipe", "override") + ", target: device "
                        + pick("a/valve", "a/out-1", "a/s-" + random.nextInt(sensors))
                : pick("kill", "pause") + ", target: "
                        + pick("gateway a/gw", "leader a", "leader a", "leader b", "coordinators");
    }

    private static Value lastMove(RunRecord record, String device) {
        return record.devices().stream()
                .filter(line ->
                        line.event() == DeviceLine.Event.ACT && line.device().equals(device))
                .map(line -> requireNonNull(line.tuple()).get(1))
                .reduce(Value.of(0), (older, newer) -> newer);
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
