package org.rouse.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Settings;

class RoughRecipeTest {
    @ParameterizedTest
    @CsvSource({
        "crowded-alarm, 1, 203, 2, 620",
        "all-at-once, 1, 130, 26, 320",
        "power-back, 3, 421, 79, 220",
        "outage, 3, 396, 81, 1000",
        "highest-zone, 4, 109, 5, 620",
        "daylight, 1, 103, 2, 320",
        "read-all, 1, 204, 2, 200",
        "fire-mode, 42, 3085, 3042, 80",
        "shared-sensor, 20, 1001, 500, 600",
        "shared-fan, 1, 201, 100, 200",
        "deep, 4, 500, 100, 140",
        "heating-loop, 1, 2, 1, 604800"
    })
    void eachRecipeHasItsUsualSize(String name, int cells, int devices, int rules, int seconds) {
        Scenario scenario = RoughWorkload.named(name).orElseThrow().usual(1).generate();

        assertThat(scenario.site().gateways()).hasSize(cells);
        assertThat(scenario.site().devices()).hasSize(devices);
        assertThat(scenario.site().rules()).hasSize(rules);
        assertThat(scenario.settings().duration()).hasSeconds(seconds);
    }

    @ParameterizedTest
    @EnumSource(RoughWorkload.class)
    void aRecipeAtAnotherSizeAndUnderOtherConditionsLoadsAsItWasWritten(RoughWorkload workload, @TempDir Path folder) {
        Settings.Radio radio = new Settings.Radio(Duration.ofMillis(150), Duration.ofMillis(50), 0, 0).contended(0.3);
        Scenario written = new Conditions(true, radio).imposeOn(new RoughRecipe(workload, 4, 26, 150, 0, 5).generate());
        ScenarioFolder.write(written, folder);

        Scenario loaded = ScenarioFolder.load(folder);

        assertThat(loaded.settings()).isEqualTo(written.settings());
        assertThat(loaded.settings().radio()).isEqualTo(radio);
        assertThat(loaded.links().values()).containsOnly(new Link(3, 0.2));
        assertThat(loaded.stimuli()).isEqualTo(written.stimuli()).anyMatch(row -> !row.expects()
                .isEmpty());
    }

    @Test
    void anOutageIsScoredFromTwentySecondsAfterItsEnd() {
        assertThat(RoughWorkload.OUTAGE.usual(1).generate().stimuli())
                .allMatch(row -> row.expects().isEmpty() == row.atUs() < 660_000_000)
                .anyMatch(row -> row.expects().isEmpty());
    }

    @Test
    void impossibleRecipesAreRefusedWithTheOptionToChange() {
        assertThatThrownBy(() -> new RoughRecipe(RoughWorkload.DEEP, 1, 0, 60, 0, 1))
                .hasMessageContaining("--rooms");
        assertThatThrownBy(() -> new RoughRecipe(RoughWorkload.OUTAGE, 1, 1, 60, 0, 1))
                .hasMessageContaining("--seconds 150");
        Settings.Radio queue =
                new Settings.Radio(Duration.ZERO, Duration.ofMillis(12), 0, 0, Settings.Access.QUEUE, 0.3);
        assertThatThrownBy(() -> new Conditions(false, queue)).hasMessageContaining("--radio csma");
    }
}
