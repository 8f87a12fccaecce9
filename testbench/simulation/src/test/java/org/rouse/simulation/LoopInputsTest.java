package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;

/** A loop moves nothing on an input that no longer holds, or that it cannot see. */
class LoopInputsTest {
    private static final String PLACE = "bag b1/purges";
    private static final String COUNT = "; do; rd b2/valve ('open', ?n); put b2/valve ('open', ?n + 1); end";

    private final Workshop shop;

    LoopInputsTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd b1/co2 ('ppm', _)", "none b1/co2 ('ppm', > 900)", "if avg of b1/co2 ('ppm') < 900"})
    void aWaitingStepEndsWhenItsSensorFails(String input) {
        keepAStepWaiting(input);

        shop.campus.fault(Target.DEVICE, "b1/co2", Action.FAULT, true);
        shop.pass(5);
        commit("release b1/fan ('speed')");

        assertThat(shop.moves()).doesNotContain("b1/fan 80", "b1/lamp 1");
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.FAULT, false);
        shop.pass(15);
        assertThat(shop.moves()).contains("b1/fan 80", "b1/lamp 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {800, 950})
    void aWaitingStepEndsOnlyIfANewReadingFailsItsConditions(int ppm) {
        keepAStepWaiting("rd b1/co2 ('ppm', ?ppm); if ?ppm < 900");

        shop.sample("b1/co2", "ppm", ppm);
        commit("release b1/fan ('speed')");

        assertThat(shop.moves().contains("b1/fan 80")).isEqualTo(ppm < 900);
    }

    @ParameterizedTest
    @ValueSource(strings = {"if avg of b1/co2 ('ppm') < 900", "rd b1/hours (true)", "none b1/notes (_)"})
    void aLoopRestsWhileABuildingThatItReadsIsPaused(String input) {
        apply("schedule b1/hours holds 'mon-sun 00:00-24:00'\nrule r; every 5s; when; " + input + COUNT);
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "works"));
        shop.pass(10);
        List<String> before = shop.tuples("b2/valve");

        shop.pass(30);

        assertThat(shop.moves()).contains("b2/valve 1");
        assertThat(shop.tuples("b2/valve")).isEqualTo(before);
        shop.resume();
        assertThat(shop.tuples("b2/valve")).isNotEqualTo(before);
    }

    @Test
    void aFirstTurnWaitsToHearTheOtherBuilding() {
        apply("rule r; every 1h; when; none b1/notes (_)" + COUNT);

        assertThat(shop.moves()).containsOnlyOnce("b2/valve 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/door ('mode', ", "b2/notes ('mode', "})
    void aWaitingStepIsWorkedOutAgainWhenACommitReplacesWhatItRead(String input) {
        boolean isStored = input.contains("notes");
        commit("hold b1/fan ('speed', 0); put " + input + "80)");
        apply("rule r; every 1h; deadline 25s; when; rd " + input + "?n); do; put b1/fan ('speed', ?n); end");

        commit((isStored ? "set " : "put ") + input + "20); release b1/fan ('speed')");

        assertThat(shop.moves()).doesNotContain("b1/fan 80").contains("b1/fan 20");
    }

    @Test
    void aWaitingStepAtItsLimitIsWorkedOutAgainIfOnlyItsIntegralChanges() {
        commit("put b1/door ('mode', 0)");
        apply("rule r; every 1s; deadline 25s; do; rd b1/door ('mode', ?error)"
                + "; let ?x = pi(?error, gain 1, integral 1s, min 0, max 100); put b1/fan ('speed', ?x); end");
        commit("hold b1/fan ('speed', 0); put b1/door ('mode', 60)");
        shop.pass(2);

        commit("put b1/door ('mode', 100); release b1/fan ('speed')");
        shop.pass(2);
        commit("put b1/door ('mode', 0)");
        shop.pass(3);

        assertThat(shop.moves()).contains("b1/fan 100");
        assertThat(shop.tuples("b1/fan"))
                .as("an output that is its integral alone")
                .contains("(\"speed\", 0)");
    }

    @Test
    void aStepThatIsWorkedOutAgainDoesNotUndoASafetyPut() {
        commit("hold b1/fan ('speed', 0); put b1/door ('mode', 80)");
        apply(
                "rule r; every 1h; deadline 25s; do; rd b1/door ('mode', ?n); put b1/fan ('speed', ?n); end"
                        + "\nrule s; priority safety; when; rd b1/notes (1); do; put b1/door ('mode', 20); put b1/fan ('speed', 5); end");

        commit("put b1/notes (1)");
        shop.pass(5);

        assertThat(shop.moves()).doesNotContain("b1/fan 80", "b1/fan 20").contains("b1/fan 5");
    }

    @Test
    void aSleepyOutputFollowsACommandThatChangesFasterThanItWakes() {
        String rules = """
                rule fast; every 1s; do; rd b2/shelf ("box", ?n); put b2/shelf ("box", ?n + 1); end
                rule r; every 10s; deadline 9s; do; rd b2/shelf ("box", ?n); put b2/valve ("open", ?n); end
                """;
        var files = shop.edited(
                PLACE, rules + PLACE, "box,slot,number,", "box,actuator,number,0", "b2/gw,2,no", "b2/gw,3.7,no");
        shop.apply(files);
        shop.reinstall(files, "b2/shelf");
        shop.reinstall(files, "b2/valve");

        shop.pass(300);

        assertThat(shop.moves()).filteredOn(move -> move.startsWith("b2/valve")).hasSizeGreaterThanOrEqualTo(28);
    }

    private void keepAStepWaiting(String input) {
        apply("rule r; every 1s; deadline 25s; when; rd b1/notes (1); do; " + input
                + "; put b1/fan ('speed', 80); put b1/lamp ('on', 1); end");
        commit("hold b1/fan ('speed', 0)");
        commit("put b1/notes (1)");
    }

    private void apply(String rule) {
        shop.apply(shop.edited(PLACE, rule.replace('\'', '"') + "\n" + PLACE));
    }

    private void commit(String lines) {
        shop.commit(lines.replace('\'', '"'));
    }
}
