package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.simulation.rooms.RoomTrial;

class RoomsTest {
    private static final int SEEDS = Integer.getInteger("rouse.rooms.seeds", 200);

    @Test
    void everyRuleRecordsWhatHappenedInItsRoom() {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(
                LongStream.rangeClosed(1, SEEDS),
                Runtime.getRuntime().availableProcessors(),
                seed -> Soak.runRoom(seed, null),
                verdict -> verdict.failures().stream()
                        .limit(1)
                        .forEach(failure ->
                                failures.add("rouse soak --rooms --from " + verdict.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
        assertThat(totals.commits()).isGreaterThan(SEEDS);
        assertThat(totals.faults()).isGreaterThan(SEEDS);
    }

    @Test
    void oneSeedOfARoomGivesOneRecord() {
        assertThat(new RoomTrial(10).play()).isEqualTo(new RoomTrial(10).play());
    }
}
