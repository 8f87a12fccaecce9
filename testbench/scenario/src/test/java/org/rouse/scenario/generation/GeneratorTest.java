package org.rouse.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Stimulus;

class GeneratorTest {
    @Test
    void aTenthOfTheCampusHasATenthOfItsDevicesRulesAndFirings() {
        Scenario scenario = Generator.generate(Recipe.of(Workload.CAMPUS_PEAK, 30, 1, 120, 1));

        assertThat(scenario.site().devices()).hasSize(4000);
        assertThat(scenario.site().rules()).hasSize(601);
        assertThat(scenario.stimuli().stream()
                        .filter(stimulus -> stimulus.atUs() >= Recipe.WARMUP_MS * 1000)
                        .mapToLong(stimulus -> stimulus.expects().size())
                        .sum())
                .isBetween(23_000L, 25_000L);
    }

    @Test
    void aSurgeChangesTheLoadOnlyWhileItLasts() {
        Scenario scenario = Generator.generate(new Recipe(
                Workload.CAMPUS_PEAK, 10, 0, 0, 100, new Recipe.Surge(3, 40, 30), Fault.Action.KILL, 600, 1));

        List<Stimulus> firing = scenario.stimuli().stream()
                .filter(row -> !row.expects().isEmpty())
                .toList();
        assertThat(firing)
                .hasSizeBetween(5400, 6600)
                .allMatch(row -> row.atUs() >= 40_000_000 && row.atUs() <= 70_000_000);
        assertThat(scenario.site().devices().get(0).allowanceUa()).isEqualTo(600);
    }

    @Test
    void safeOrderChangesOnlyTheLabsRules() {
        Recipe recipe = Recipe.of(Workload.CAMPUS_PEAK, 1, 1, 5, 1);
        Scenario ordered = Generator.generate(recipe.inSafeOrder());

        assertThat(ordered.stimuli()).isEqualTo(Generator.generate(recipe).stimuli());
        assertThat(ordered.site().rules())
                .filteredOn(rule -> rule.lines().stream().anyMatch(line -> line.stage() > 0))
                .hasSize(10)
                .allMatch(rule -> rule.name().matches("(purge|settle):.*"));
    }

    @Test
    void theSeedDecidesEverything() {
        List<List<Stimulus>> runs = LongStream.of(1, 1, 2)
                .mapToObj(seed -> Generator.generate(Recipe.of(Workload.HOT_TUPLE, 2, 1, 30, seed))
                        .stimuli())
                .toList();

        assertThat(runs.get(0)).isEqualTo(runs.get(1)).isNotEqualTo(runs.get(2));
    }

    @Test
    void impossibleRecipesAreRefusedWithTheOptionToChange() {
        assertThatThrownBy(() -> Recipe.of(Workload.STORM, 0, 1, 10, 1)).hasMessageContaining("--cells");
        assertThatThrownBy(() -> Recipe.of(Workload.STORM, 1, Double.NaN, 10, 1))
                .hasMessageContaining("--load");
        assertThatThrownBy(() -> Generator.generate(Recipe.of(Workload.FAILOVER_PEAK, 1, 1, 10, 1)))
                .hasMessageContaining("two cells");
    }
}
