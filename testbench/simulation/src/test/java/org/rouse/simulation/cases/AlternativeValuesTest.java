package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule on either of two probes has fired with the value 1, and rests for 40 s. */
class AlternativeValuesTest {
    private static final String SWITCHED = "rd any a/probe-* (\"v\", ?x); rd a/switch (\"v\", 1)";

    @TempDir
    Path folder;

    @Test
    void aValueThatADeviceShowedAllThroughItsFaultDoesNotFireTwice() {
        assertThat(faultPasses().play(90).attempts("follow")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 18, 30})
    void aNewLeaderDoesNotFireAValueThatOutlastedAFaultTwice(int killedS) {
        Stage stage = faultPasses().fault("at: " + killedS + "s, do: kill, target: leader a, for: 3s");

        assertThat(stage.play(90).attempts("follow")).hasSize(1);
    }

    @Test
    void aFaultThatLastsFiresTheRuleWithTheFitDevicesValue() {
        assertThat(faulty().play(90).commits("follow"))
                .map(commit -> commit.ops().get(0).bag())
                .hasSize(2)
                .endsWith("a/probe-2");
    }

    @Test
    void aValueOfALineWithNoAlternativesFiresAgainWhenItComesBack() {
        Stage stage = stage("rd any a/probe-* (\"v\", _); rd a/switch (\"v\", ?x)")
                .sample(18_000, "a/switch", 3, "")
                .sample(21_000, "a/switch", 1, "");

        assertThat(stage.play(90).commits("follow")).hasSize(2);
    }

    @Test
    void aMatchThatEndsWhileTheFitDevicesValueIsDueIsMissed() {
        Stage stage = faulty().sample(30_000, "a/switch", 0, "");

        assertThat(stage.play(90).attempts("follow"))
                .map(Played::story)
                .hasSize(2)
                .endsWith("missed");
    }

    @Test
    void aMatchThatEndsOnceTheFaultHasPassedIsNotMissed() {
        Stage stage = faultPasses().sample(30_000, "a/switch", 0, "");

        assertThat(stage.play(90).attempts("follow")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 50})
    void aValueThatAJammedDeviceKeptUpDoesNotFireTwice(int jamS) {
        assertThat(keptUpUnheard(SWITCHED, jamS).play(250).attempts("follow")).hasSize(1);
    }

    @Test
    void aValueThatIsLookedUpByAJammedDevicesReadingDoesNotFireTwice() {
        Stage stage = keptUpUnheard("rd any a/probe-* (\"v\", ?key); rd a/speeds (?key, ?x)", 50)
                .rules("bag a/speeds holds (1, 10), (2, 20), (5, 50)");

        assertThat(stage.play(250).attempts("follow")).hasSize(1);
    }

    @Test
    void aValueThatLeavesEveryAlternativeFiresAgainWhenItComesBack() {
        assertThat(leavesAndReturns("rd a/probe-1 (\"v\", ?x)").play(90).commits("follow"))
                .hasSize(2);
        assertThat(leavesAndReturns(SWITCHED).play(90).commits("follow"))
                .as("the commits with alternatives")
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {18, 26, 34})
    void aNewLeaderFiresAValueThatLeftEveryAlternativeAndCameBack(int killedS) {
        Stage stage = leavesAndReturns(SWITCHED).fault("at: " + killedS + "s, do: kill, target: leader a, for: 3s");

        assertThat(stage.play(90).commits("follow")).hasSize(2);
    }

    private Stage leavesAndReturns(String when) {
        return stage(when)
                .sample(15_000, "a/probe-1", 2, "")
                .sample(15_000, "a/probe-2", 2, "")
                .sample(25_000, "a/probe-1", 1, "")
                .sample(25_000, "a/probe-2", 1, "");
    }

    private Stage keptUpUnheard(String when, int jamS) {
        return stage(when)
                .sample(2_000, "a/probe-2", 5, "")
                .fault("at: 5s, do: jam, target: device a/probe-2, for: " + jamS + "s")
                .sample(10_000, "a/probe-2", 1, "")
                .sample(15_000, "a/probe-1", 2, "")
                .sample(20_000, "a/probe-1", 1, "");
    }

    private Stage faultPasses() {
        return faulty().sample(25_000, "a/probe-1", "w", 0);
    }

    /** From 15 s on only the first probe shows 1, and that has a fault at another point. */
    private Stage faulty() {
        return stage(SWITCHED).shows(10_000, "a/probe-1", "w", "NaN").sample(15_000, "a/probe-2", 2, "");
    }

    private Stage stage(String when) {
        return new Stage(folder)
                .device("a/probe-1", "sensor", "1")
                .withSensor("a/probe-1", "w")
                .device("a/probe-2", "sensor", "1")
                .device("a/switch", "sensor", "1")
                .actuators("a/fan")
                .rules("rule follow; at most every 40s; when; " + when + "; do; put a/fan (\"v\", ?x); end");
    }
}
