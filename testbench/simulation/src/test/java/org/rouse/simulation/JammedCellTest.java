package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.Protocol;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.verification.history.History;
import org.rouse.verification.room.Expected;

class JammedCellTest {

    @Test
    void mostOfTheFiringsOfAJammedCellAreServed() {
        History history = play(1_050_502);

        assertThat(Expected.in(history).stream()
                        .filter(firing -> firing.servedBy() != null)
                        .count())
                .isGreaterThan(Expected.in(history).size() / 2);
    }

    @Test
    void roomsSixHopsOutThatCannotSenseEachOtherAreAllServed() {
        LongStream.concat(LongStream.of(1_050_502), LongStream.rangeClosed(1, 30))
                .parallel()
                .forEach(JammedCellTest::assertAllServed);
    }

    @Test
    void theRoomsOfAFullerCellWhereAFifthOfTheFramesComeLateAreAllServed() {
        Settings.Radio radio = new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0, 0.2).contended(0.3);
        for (long seed = 7_000_086; seed <= 7_000_095; seed++) {
            Scenario scenario = new Conditions(false, radio)
                    .imposeOn(new RoughRecipe(RoughWorkload.DEEP, 2, 52, 88, 0, seed).generate());
            assertThat(Expected.in(new History(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE))))
                    .as("the firings that were not served")
                    .allMatch(firing -> firing.servedBy() != null);
        }
    }

    private static void assertAllServed(long seed) {
        History history = play(seed);
        assertThat(Expected.in(history)).isNotEmpty();
        assertThat(Expected.in(history).stream()
                        .filter(firing -> firing.servedBy() == null)
                        .count())
                .as("the firings that were not served, with seed %d", seed)
                .isZero();
    }

    private static History play(long seed) {
        Scenario scenario = new Conditions(false, Settings.Radio.DEFAULT.contended(0.3))
                .imposeOn(new RoughRecipe(RoughWorkload.DEEP, 2, 48, 91, 0, seed).generate());
        return new History(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE));
    }
}
