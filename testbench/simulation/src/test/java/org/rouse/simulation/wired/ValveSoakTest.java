package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.simulation.equipment.SimulatedValve.Event;
import org.rouse.simulation.soak.Soak;

class ValveSoakTest {
    private static final int SEEDS_A_BATCH = 30;
    private static final long S = 1_000_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 31})
    void randomValvesOverMqttAreSentOnlyCommitsAndBelievedOnlyOnTheirOwnReports(long from) {
        List<Soak.Verdict> verdicts = LongStream.range(from, from + SEEDS_A_BATCH)
                .mapToObj(seed -> ValveSoak.run(seed, null))
                .toList();

        assertThat(verdicts)
                .as("replay one with: rouse soak --mqtt --from SEED --out DIR")
                .allMatch(Soak.Verdict::passed);
        assertThat(verdicts.stream().mapToLong(Soak.Verdict::commits).sum()).isGreaterThan(5 * SEEDS_A_BATCH);
    }

    @ParameterizedTest
    @CsvSource({
        "21, 25, 26, 15, 20, 50,",
        "19, 25, 26, 15, 20, 50, no commit owed it",
        "27, 25, 26, 15, 20, 50, no commit owed it",
        "21, 27, 26, 15, 20, 50, had not reported it",
        "21, 10, 26, 15, 20, 50, had not reported it",
        "21, 25, -1, 15, 20, 50, never applied",
        "21, 25, 26, 5, 20, 50, unheard past its age",
        "21, 25, 26, 15, 21, 50, had not reported within its age",
        "21, 25, 26, 15, 20, 25, not its last commit"
    })
    void theJudgeFindsEachBrokenPromiseAndNothingElse(
            long sentS, long reportedS, long appliedS, long heardS, int read, int endsAt, @Nullable String finding) {
        List<String> findings = ValveJudge.findings(new ValveJudge.Story(
                List.of(new ValveJudge.Put(50, 20 * S, 20 * S, appliedS < 0 ? Long.MAX_VALUE : appliedS * S)),
                List.of(new Event(20 * S, read)),
                List.of(new Event(sentS * S, 50)),
                List.of(new Event(reportedS * S, 50)),
                List.of(new Event(heardS * S, 20)),
                List.of(heardS * S),
                10 * S,
                endsAt));

        if (finding == null) {
            assertThat(findings).isEmpty();
        } else {
            assertThat(findings).anyMatch(each -> each.contains(finding));
        }
    }
}
