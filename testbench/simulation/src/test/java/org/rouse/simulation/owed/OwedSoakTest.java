package org.rouse.simulation.owed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.simulation.soak.Soak;

class OwedSoakTest {
    /** Release 0.5.0 fails each of these seeds in the way that is named. */
    @ParameterizedTest(name = "rouse soak --owed --from {0}: {1}")
    @CsvSource({
        "32, a read passes a left-out command",
        "136, a stage passes a left-out hold",
        "12, a returning output shows an old value",
        "63, a returning output shows an old value",
        "3, stages return out of order",
        "23, stages return out of order",
        "5, an equal put frees a held stage",
        "15, an order to leave out outlasts its time",
        "26, an overtaken stage gets its proof",
        "126, a waiting hold passes a latch",
        "49, an edit ends a left-out latch",
        "109, an edit drops a left-out command",
        "19, lesser work shuts out safety",
        "27, a good press is discarded and an early one stays",
        "117, an early press is served",
        "97, overload reorders two buttons",
        "108, an overtaken start is served",
        "38, a start in another building passes its stop",
        "37, a press passes a hold in another building"
    })
    void thePlantDoesWhatWasCommitted(long seed, String breach) {
        Soak.Verdict verdict = OwedTrial.run(seed, null);

        assertThat(verdict.failures()).as(breach).isEmpty();
        assertThat(verdict.commits()).isPositive();
    }
}
