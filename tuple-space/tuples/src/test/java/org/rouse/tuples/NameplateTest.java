package org.rouse.tuples;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameplateTest {
    @ParameterizedTest
    @ValueSource(ints = {3, Nameplate.BOARD_POINTS, Nameplate.BOARD_POINTS + 2, 200})
    void aRevisionLeavesThePointsInTheirOrder(int points) {
        List<String> names =
                IntStream.range(0, points).mapToObj(index -> "p" + index).toList();
        Nameplate plain = new Nameplate(0, 0, BigInteger.ONE);

        assertThat(plain.withRevision(5, points).placesIn(names)).isEqualTo(plain.placesIn(names));
    }
}
