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
import org.rouse.knownbugs.KnownBug;
import org.rouse.simulation.soak.Soak;
import org.rouse.simulation.soak.Sweep;

class FaultSearchTest {
    private static final long KNOWN_SEED = 6;
    private static final int KNOWN_RUN = 5;

    @ParameterizedTest
    @CsvSource({"DEPOSED, 8", "STORM, 8"})
    void noAmbushBreaksAPromise(FaultSearch.Mode mode, int seeds) {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(
                LongStream.rangeClosed(1, seeds),
                2,
                seed -> FaultSearch.run(mode, seed, run -> !showsTheKnownBug(mode, seed, run)),
                verdict ->
                        verdict.failures().forEach(failure -> failures.add("seed " + verdict.seed() + ", " + failure)));

        assertThat(failures)
                .as("replay one with: rouse fault-search " + mode + " --from SEED --run R --out DIR")
                .isEmpty();
        assertThat(totals.commits()).isGreaterThan(50L * seeds);
        assertThat(totals.faults()).isGreaterThan(30L * seeds);
    }

    /** The one run that the search above leaves out. Any other failure of it still fails the build. */
    @Test
    @KnownBug(name = "late-commit-splits-a-match", failsWith = "the only failure is the repeat of r2")
    void aTokenWhoseCommitIsHeardLateKeepsItsMatchUp() {
        List<String> failures = FaultSearch.run(FaultSearch.Mode.STORM, KNOWN_SEED, run -> run == KNOWN_RUN)
                .failures();

        assertThat(failures)
                .hasSizeLessThan(2)
                .allMatch(failure -> failure.contains("r2 committed twice for one match"));
        assertThat(failures).as("the only failure is the repeat of r2").isEmpty();
    }

    private static boolean showsTheKnownBug(FaultSearch.Mode mode, long seed, int run) {
        return mode == FaultSearch.Mode.STORM && seed == KNOWN_SEED && run == KNOWN_RUN;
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
