package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Energy;
import org.rouse.rules.Priority;

/** A rule at home in a keeps giving way in one building, and its fan in the other has been wasted on by clients. */
class FarDeviceLockoutTest {
    private static final String PRESS = """
            bag a/census holds ("count", 0)
            rule press
            when
              get a/button ("v", ?id)
            do
              get a/census ("count", ?n)
              put a/census ("count", ?n + 1)
              put BUSY/damper ("v", ?id)
              put BUSY/far-* ("v", ?id)
              put CALM/fan ("v", ?id)
            end
            """;

    private final Stage stage;

    FarDeviceLockoutTest(@TempDir Path folder) {
        stage = new Stage(folder).path(1, 0);
    }

    @Test
    void aRuleIsBackOnceItsRivalAtHomeStopsThoughOutagesHadItTryAgainAndAgain() {
        assertBack(giveWay("a", "b", "gateway a/gw", 4), 4);
    }

    @Test
    void aRuleWhoseLeaderKeptChangingIsBackOnceItsRivalStops() {
        assertBack(giveWay("a", "b", "leader a", 3), 3);
    }

    @Test
    void aRuleIsBackOnceItsRivalInTheOtherBuildingStops() {
        assertBack(giveWay("b", "a", "gateway a/gw", 4), 4);
    }

    @Test
    void aRuleIsBackOnceItsFarDamperAnswersThoughEachNewLeaderThereHadItWakeTheFanAtHome() {
        stage.eventLasting("a/button", 3_600)
                .actuators("b/damper")
                .allowanceUa(1)
                .actuators("a/fan");
        stage.rules(
                        "rule press; when; get a/button (\"v\", ?id); do; put b/damper (\"v\", ?id); put a/fan (\"v\", ?id); end")
                .sample(2_000, "a/button", 1, "")
                .fault("at: 1s, do: jam, target: device b/damper, for: 14s");
        for (int atMs = 2_400; atMs < 6_000; atMs += 1_500) {
            stage.fault("at: " + atMs + "ms, do: kill, target: leader b, for: 300ms");
        }

        assertThat(stage.play(30).commits("press")).singleElement().matches(commit -> commit.decidedUs() < 25_000_000);
    }

    @Test
    void whatTheHomeExcusesDoesNotDrainTheFarFan() {
        stage.allowanceUa(0.3);
        Energy energy = giveWay("a", "b", "leader a", 16).totalEnergy("b/fan");

        assertThat((energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay())
                .isLessThan(0.25);
    }

    private static void assertBack(Played played, int outages) {
        assertThat(played.commits("press"))
                .as("the commits once its rival has stopped")
                .anyMatch(commit -> commit.decidedUs() < (rivalStopsMs(outages) + 10_000) * 1_000);
    }

    private static long rivalStopsMs(int outages) {
        return 50_000 + outages * 20_000L;
    }

    /** The rival is silent in each outage, so the rule is tried after it. */
    private Played giveWay(String busy, String calm, String victim, int outages) {
        stage.actuators(calm + "/fan").allowanceUa(6_000).eventLasting("a/button", 3_600);
        stage.actuators(busy + "/damper").path(6, 0.2);
        stage.actuators(busy + "/far-1", busy + "/far-2", busy + "/far-3", calm + "/far");
        stage.rules(PRESS.replace("BUSY", busy).replace("CALM", calm)).sample(41_000, "a/button", 1, "");
        for (long atMs = 1_000; atMs < 40_000; atMs += 300) {
            stage.request(
                    atMs, "h" + atMs, 40, "put CALM/fan (\"v\", 0)\nput CALM/far (\"v\", 0)".replace("CALM", calm));
        }
        for (long atMs = 40_500; atMs < rivalStopsMs(outages); atMs += 80) {
            stage.request(atMs, "k" + atMs, Priority.SAFETY, "put " + busy + "/damper (\"v\", 1)");
        }
        for (int outage = 0; outage < outages; outage++) {
            stage.fault("at: " + (50 + 20 * outage) + "s, do: kill, target: " + victim + ", for: 10s");
        }
        return stage.play(rivalStopsMs(outages) / 1_000 + 15);
    }
}
