package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Stimulus;
import org.rouse.tuples.Value;

/**
 * One reading rises and stays. Rules of every shape match on it, and one upset comes at each step of their match. Each rule must commit, mark any
 * further commit, and claim no sure miss. restore-fires-a-far-aggregates-rule-again is among these.
 */
class ConstantMatchTest {
    /** On its way to the shard, in the firing, in the timer, as that runs out, and long after. */
    private static final List<Integer> STEPS_MS = List.of(0, 30, 100, 400, 2_000, 4_000, 4_100, 20_000);

    private static final Map<String, String> LINES = Map.of(
            "direct", "rd b1/co2 ('ppm', ?v > 700)",
            "any", "rd b1/co2 ('ppm', ?v > 700); or b1/purges (?v > 700)",
            "total", "let ?v = max of b1/co* ('ppm'); if ?v > 700");

    private enum Upset {
        RESTORE,
        PAUSE,
        FAILOVER,
        FAR_FAILOVER,
        OUTAGE,
        WIPE,
        POWER_CUT,
        RADIO_CUT,
        GATEWAY_CUT,
        FAILOVER_IN_A_LONG_CUT
    }

    private final Workshop shop;
    private final Map<String, String> homes = new LinkedHashMap<>();

    ConstantMatchTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
        StringBuilder rules = new StringBuilder("bag b1/mode holds (1)\nbag b2/mode holds (1)\n");
        for (String home : List.of("b1", "b2")) {
            for (String shape : List.of("direct", "any", "total")) {
                for (String priority : List.of("normal", "safety")) {
                    for (String timer : List.of("", " for 4s")) {
                        String name = String.join("-", home, shape, priority, timer.isEmpty() ? "now" : "timed");
                        homes.put(name, home);
                        rules.append(
                                "bag %2$s/%1$s\nrule %1$s; priority %3$s; when%4$s; rd %2$s/mode (1); %5$s; do; put %2$s/%1$s (?v); end\n"
                                        .formatted(name, home, priority, timer, LINES.get(shape)));
                    }
                }
            }
        }
        shop.apply(shop.edited("bag b1/purges", rules.toString().replace('\'', '"') + "bag b1/purges"));
    }

    static Stream<Arguments> upsetsAndSteps() {
        return Stream.of(Upset.values()).flatMap(upset -> STEPS_MS.stream().map(ms -> Arguments.of(upset, ms)));
    }

    @ParameterizedTest
    @MethodSource("upsetsAndSteps")
    void everyRuleCommitsAndMarksItsRepeats(Upset upset, int afterMs) {
        shop.campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, "b1/co2", "ppm", Value.of(800), List.of()));
        shop.passMs(afterMs);

        bring(upset);
        shop.pass(90);

        List<String> wrong = new ArrayList<>();
        homes.forEach((rule, home) -> {
            // The bag counts the commits that a restore has not undone.
            int commits = shop.tuples(home + "/" + rule).size();
            List<Decision> decisions = decisionsOf(rule);
            long marked = decisions.stream()
                    .filter(decision -> decision.getOutcome() == Outcome.COMMITTED && decision.getMayBeRepeat())
                    .count();
            if (commits == 0 || commits > (rule.contains("safety") ? 1 + marked : 1)) {
                wrong.add(rule + " has " + commits + " commits, and " + marked + " marked");
            }
            decisions.stream()
                    .filter(decision -> decision.getReason() == Reason.MISSED && !decision.getMayHaveMissed())
                    .forEach(decision -> wrong.add(rule + " is missed: " + decision.getDetail()));
        });
        assertThat(wrong).isEmpty();
    }

    @Test
    void afterARestoreEachRuleTellsOfItsDoubtAndFiresForANewValue() {
        shop.sample("b1/co2", "ppm", 800);
        shop.pass(20);
        bring(Upset.RESTORE);
        shop.sample("b1/co2", "ppm", 900);
        shop.pass(20);

        homes.forEach((rule, home) -> {
            assertThat(decisionsOf(rule)).as(rule).anyMatch(each -> each.getMayBeRepeat() || each.getMayHaveMissed());
            assertThat(shop.tuples(home + "/" + rule)).as(rule).containsOnlyOnce("(900)");
        });
    }

    @Test
    void anotherLineThatFailsWhileTheSensorIsSilentEndsTheMatch() {
        shop.sample("b1/co2", "ppm", 800);
        shop.pass(20);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, true);
        shop.pass(120);
        shop.commit("set b2/mode (0)");
        shop.commit("set b2/mode (1)");
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, false);
        shop.pass(200);

        assertThat(shop.tuples("b1/b1-total-normal-now")).hasSize(1);
        assertThat(shop.tuples("b2/b2-total-normal-now")).hasSize(2);
    }

    private void bring(Upset upset) {
        switch (upset) {
            case RESTORE -> {
                shop.restore(shop.backUp());
                shop.resume();
            }
            case PAUSE -> {
                shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "works"));
                shop.resume();
            }
            case FAILOVER -> shop.restartLeaderOf("b1");
            case FAR_FAILOVER -> shop.restartLeaderOf("b2");
            case OUTAGE -> shop.loseCoordinators(Action.KILL);
            case WIPE -> shop.wipe("b1/co2");
            case POWER_CUT -> {
                shop.campus.fault(Target.DEVICE, "b1/co2", Action.KILL, true);
                shop.pass(3);
                shop.campus.fault(Target.DEVICE, "b1/co2", Action.KILL, false);
            }
            case RADIO_CUT -> shop.withoutDevice("b1/co2", 10);
            case FAILOVER_IN_A_LONG_CUT ->
                shop.withoutGateways(() -> {
                    shop.pass(100);
                    shop.restartLeaderOf("b1");
                    shop.restartLeaderOf("b2");
                });
            case GATEWAY_CUT -> shop.withoutGateways(() -> shop.pass(10));
        }
    }

    private List<Decision> decisionsOf(String rule) {
        ShardRequest.Builder recall =
                ShardRequest.newBuilder().setRecall(Recall.newBuilder().setLimit(1_000));
        return shop.ask(rule.substring(0, 2), recall).getDecisions().getDecisionsList().stream()
                .filter(decision -> decision.getRule().equals(rule))
                .toList();
    }
}
