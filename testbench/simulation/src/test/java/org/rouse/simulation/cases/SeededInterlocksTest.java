package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.HeldOutputTest.lines;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.simulation.ApartOption;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.site.SiteFiles;

/** Random interlocks, and rules and clients that pay them no heed, under faults and edits. The verifier judges the true outputs. */
class SeededInterlocksTest {
    private static final List<String> OUTPUTS = List.of("a/o-1", "a/o-2", "a/p", "a/q", "b/r");
    private static final int TRAFFIC_MS = 40_000;

    @TempDir
    Path folder;

    private Random random = new Random(0);

    static LongStream seeds() {
        return LongStream.rangeClosed(
                Long.getLong("rouse.interlocks.from", 1), Long.getLong("rouse.interlocks.seeds", 24));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noInterlockComesTrueButByAnExemptRule(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        Stage stage = new Stage(folder)
                .radio(seed, "duplicate: 0.1\nreorder: " + pick(0.0, 0.2) + "\n")
                .allowanceUa(60)
                .path(pick(1, 2, 3), pick(0.0, 0.1, 0.2))
                .device("a/s", "sensor", "0")
                .device("b/s", "sensor", "0");
        int firstSleeper = random.nextInt(12);
        for (String output : OUTPUTS) {
            if (OUTPUTS.indexOf(output) == firstSleeper) {
                stage.withoutWakeReceiver().wakePeriodS(2);
            }
            stage.actuators(output);
        }
        stage.rules(lines("never one; a/p ('v', > 0); " + pick("a/o-1", "any a/o-*", "all a/o-*") + " ('v', != 0); "
                + pick("binds", "binds", "exempt") + " r0; end"));
        stage.rules(lines("never two; a/q ('v', in 1..2); "
                + pick("a/p ('v', 0)", "a/o-1 ('v', 0)", "a/p ('v', 2); a/o-2 ('v', < 2)") + "; binds r0; end"));
        for (int rule = 0; rule < 4; rule++) {
            String actions = actions(rule == 0 ? "safety" : "normal", "min(?x, 2)")
                    .replaceAll("release (\\S+) \\('v'\\) as \\S+;", "put $1 ('v', 0);");
            stage.rules(lines("rule r%d; priority %s; may end apart; when; rd %s ('v', ?x in %d..%d); do; %send"
                    .formatted(
                            rule, rule == 0 ? "safety" : "normal", pick("a/s", "b/s"), rule + 1, rule + 2, actions)));
        }
        for (int atMs = 1_000; atMs < TRAFFIC_MS; atMs += pick(1, 20, 150, 700, 2_000)) {
            if (random.nextInt(5) == 0) {
                stage.sample(atMs, pick("a/s", "b/s"), random.nextInt(6), "");
            } else {
                stage.request(
                        atMs,
                        "k" + atMs,
                        pick(Priority.SAFETY, Priority.MANUAL, Priority.NORMAL, Priority.NORMAL),
                        lines(ApartOption.before(actions("client", "1"))));
            }
        }
        for (int faults = random.nextInt(7); faults > 0; faults--) {
            stage.fault("at: " + (1_000 + random.nextInt(TRAFFIC_MS)) + "ms, do: " + fault() + ", for: "
                    + pick(1, 4, 12) + "s");
        }
        if (random.nextBoolean()) {
            stage.at(random.nextInt(TRAFFIC_MS), this::addAnInterlock);
        }

        assertThat(stage.play(100).record().transactions()).anyMatch(Attempt::committed);
    }

    private void addAnInterlock(SimulatedCampus campus) {
        SortedMap<String, String> files =
                new TreeMap<>(ScenarioFolder.load(folder).siteFiles().files());
        files.put("rules/more.rules", lines("never three; a/o-2 ('v', 2); a/q ('v', 0); binds r0; end"));
        var unused = campus.apply(new SiteFiles(files));
    }

    private String actions(String owner, String worked) {
        StringBuilder actions = new StringBuilder();
        for (int line = pick(1, 1, 2, 2, 3); line > 0; line--) {
            String output = pick(OUTPUTS.toArray(String[]::new));
            String command = output + " ('v', " + pick("0", "0", "0", "1", "2", worked) + ")";
            String as = owner.equals("client") ? "" : " as " + owner;
            String under = pick("", " under holds");
            actions.append(pick(
                    "put " + command + under,
                    "put " + command + under,
                    "put " + command + under,
                    "hold " + command + as + under,
                    "hold " + command + " for " + pick("300ms", "2s", "2s", "6s", "61s") + as + under,
                    "hold " + command + " for 2s" + as + under,
                    "release " + output + " ('v') as " + owner,
                    "release " + output + " ('v') as " + pick(owner, "normal", "safety")));
            actions.append(line > 1 && random.nextBoolean() ? "; then; " : "; ");
        }
        return actions.toString();
    }

    private String fault() {
        return random.nextBoolean()
                ? pick("jam", "kill", "kill", "wipe", "override") + ", target: device "
                        + pick(OUTPUTS.toArray(String[]::new))
                : pick("kill", "pause") + ", target: "
                        + pick("gateway a/gw", "leader a", "leader a", "leader b", "coordinators");
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
