package org.rouse.simulation.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.simulation.soak.Soak;
import org.rouse.simulation.soak.Sweep;

class FaultSearchTest {
    @ParameterizedTest
    @CsvSource({"DEPOSED, 8", "STORM, 8"})
    void noAmbushBreaksAPromise(FaultSearch.Mode mode, int seeds) {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(
                LongStream.rangeClosed(1, seeds), 2, seed -> FaultSearch.run(mode, seed), verdict -> verdict.failures()
                        .forEach(failure -> failures.add("seed " + verdict.seed() + ", " + failure)));

        assertThat(failures)
                .as("replay one with: rouse fault-search " + mode + " --from SEED --run R --out DIR")
                .isEmpty();
        assertThat(totals.commits()).isGreaterThan(50L * seeds);
        assertThat(totals.faults()).isGreaterThan(30L * seeds);
    }

    @Test
    void everySeedDrawsASiteThatIsAccepted() {
        assertThat(LongStream.rangeClosed(1, 1_500))
                .allSatisfy(seed -> assertThat(new Contention(seed).buildings()).isNotEmpty());
    }

    @Test
    void aStrikeFallsOnTheMessageThatItWasLaidFor(@TempDir Path out) {
        List<String> trace = new ArrayList<>();
        Soak.Verdict verdict = FaultSearch.replay(FaultSearch.Mode.EACH, 1, 1, out, trace::add);

        assertThat(verdict.failures()).isEmpty();
        assertThat(trace).filteredOn(line -> line.endsWith(" LOST")).hasSize(1);
        assertThat(trace).anyMatch(line -> line.contains("peer-PROGRESS-DONE-PREPARED"));
    }
}
