package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SickNodesTest {
    @Test
    void everyPromiseHoldsBesideSickGatewaysAndDisks() {
        assertHolds(40, seed -> Soak.run(seed, null));
    }

    @Test
    void everyPromiseHoldsInAPlantWithSickGatewaysAndDisks() {
        assertHolds(12, seed -> Soak.runPlant(seed, null));
    }

    private static void assertHolds(int seeds, LongFunction<Soak.Verdict> player) {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(
                LongStream.iterate(SickNodes.FIRST_SEED, seed -> seed + 1)
                        .filter(SickNodes::areIn)
                        .limit(seeds),
                Runtime.getRuntime().availableProcessors(),
                player,
                verdict ->
                        verdict.failures().forEach(failure -> failures.add("seed " + verdict.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
        assertThat(totals.commits()).isGreaterThan(seeds);
    }
}
