package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.simulation.plant.AbsentDevices;
import org.rouse.simulation.plant.PlantTrial;

class PlantSoakTest {
    private static final int SEEDS = Integer.getInteger("rouse.plant.seeds", 60);

    @Test
    void everyPromiseHoldsWhereLoopsStagesHoldsAndSafetyCommandsShareOutputs() {
        sweep(LongStream.rangeClosed(1, SEEDS), SEEDS);
    }

    @Test
    void everyPromiseHoldsWhereDevicesAreLeftOutAndTakenOutOfService() {
        sweep(
                LongStream.iterate(AbsentDevices.FIRST_SEED, seed -> seed + 1)
                        .filter(AbsentDevices::areIn)
                        .limit(SEEDS / 3),
                SEEDS / 3);
    }

    private static void sweep(LongStream seeds, int count) {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(
                seeds,
                Runtime.getRuntime().availableProcessors(),
                seed -> Soak.runPlant(seed, null),
                verdict -> verdict.failures().stream()
                        .limit(1)
                        .forEach(failure ->
                                failures.add("rouse soak --plant --from " + verdict.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
        assertThat(totals.commits()).isGreaterThan(count);
        assertThat(totals.faults()).isGreaterThan(count);
    }

    @Test
    void oneSeedOfAPlantGivesOneRecord() {
        assertThat(new PlantTrial(10).play()).isEqualTo(new PlantTrial(10).play());
    }
}
