package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Whichever coordinator is sent a restore has to know of any clock that is over a minute off. */
class ClockComparisonTest {
    @Test
    void eachOfNineCoordinatorsKnowsOfAWrongClock() {
        assertThatAllKnowOfTheLastClock(9);
    }

    @Test
    void eachOfTenCoordinatorsKnowsOfAClockThatIsBehind() {
        TestOperator site = new TestOperator(10, 3, 1);
        site.cluster.ownWallAheadUs.put(TestCluster.name(10), -100 * TestCluster.SECOND_US);
        site.waitS(60);
        for (int node = 1; node < 10; node++) {
            assertThat(site.cluster.node(node).clockAhead(TestCluster.name(10))).isLessThan(Duration.ofMinutes(-1));
        }
    }

    @Test
    void eachOfTenCoordinatorsKnowsOfAWrongClock() {
        assertThatAllKnowOfTheLastClock(10);
    }

    private static void assertThatAllKnowOfTheLastClock(int coordinators) {
        TestOperator site = new TestOperator(coordinators, 3, 1);
        String last = TestCluster.name(coordinators);
        site.cluster.ownWallAheadUs.put(last, 100 * TestCluster.SECOND_US);
        for (int look = 0; look < 2; look++) {
            site.waitS(60);
            for (int node = 1; node < coordinators; node++) {
                assertThat(site.cluster.node(node).clockAhead(last))
                        .as("how far the clock seems ahead")
                        .isGreaterThan(Duration.ofMinutes(1));
            }
        }
    }
}
