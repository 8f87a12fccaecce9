package org.rouse.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty loops of different phases note the time since their last run. */
class LoopPeriodTest {
    private static final String PLACE = "bag b1/purges";
    private static final int LOOPS = 20;

    @ParameterizedTest
    @ValueSource(ints = {10, 60})
    void runsAreAPeriodApartFromTheFirstOnAndThroughAFailover(int periodS, @TempDir Path folder) throws IOException {
        Workshop site = new Workshop(folder);
        site.apply(site.edited(
                PLACE,
                IntStream.range(0, LOOPS)
                                .mapToObj(loop -> "rule r%d; every %ds; do; put b1/notes (elapsed); end\n"
                                        .formatted(loop, periodS))
                                .collect(joining())
                        + PLACE));
        site.pass(periodS * 3 / 2);

        site.restartLeaderOf("b1");
        site.pass(2 * periodS);

        assertThat(gaps(site)).hasSizeGreaterThanOrEqualTo(3 * LOOPS).allMatch(gap -> gap >= periodS - 1);
    }

    private static List<Double> gaps(Workshop site) {
        return site.tuples("b1/notes").stream()
                .map(tuple -> Double.valueOf(tuple.substring(1, tuple.length() - 1)))
                .filter(gap -> gap > 0)
                .toList();
    }
}
