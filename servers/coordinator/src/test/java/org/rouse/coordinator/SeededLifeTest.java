package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dlives.first} and {@code -Dlives.count} choose other seeds. */
class SeededLifeTest {
    private static final int EVENTS = 12;

    static LongStream seeds() {
        long first = Long.getLong("lives.first", 1);
        return LongStream.range(first, first + Long.getLong("lives.count", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatClientsWereToldOutlivesEveryChangeOfMembersAndDisks(long seed) {
        ClusterLife life = new ClusterLife(seed);

        assertThatCode(() -> life.live(EVENTS))
                .as(() -> "seed " + seed + ": " + life.story())
                .doesNotThrowAnyException();
    }
}
