package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.simulation.plant.PlantTrial;

class PlantSoakTest {
    private static final int SEEDS = Integer.getInteger("rouse.plant.seeds", 60);

    @Test
    void everyPromiseHoldsWhereLoopsStagesHoldsAndSafetyCommandsShareOutputs() {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(
                LongStream.rangeClosed(1, SEEDS),
                Runtime.getRuntime().availableProcessors(),
                seed -> Soak.runPlant(seed, null),
                verdict -> verdict.failures().stream()
                        .limit(1)
                        .forEach(failure ->
                                failures.add("rouse soak --plant --from " + verdict.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
        assertThat(totals.commits()).isGreaterThan(SEEDS);
        assertThat(totals.faults()).isGreaterThan(SEEDS);
    }

    @Test
    void oneSeedOfAPlantGivesOneRecord() {
        assertThat(new PlantTrial(10).play()).isEqualTo(new PlantTrial(10).play());
    }
}
