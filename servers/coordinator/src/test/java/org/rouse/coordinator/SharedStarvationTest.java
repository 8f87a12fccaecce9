package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node has the processor time to follow, and none has enough to lead. */
class SharedStarvationTest {
    private static final long LAG_US = 30_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theBuildingStopsGoingRoundOnceTheOthersHaveDoneNoBetter(int nodes) {
        TestCluster cluster = started(nodes);
        cluster.clock.advance(30 * SECOND_US);

        assertThat(starveWhoeverLeads(cluster, nodes, 100))
                .as("changes of leader at first")
                .isBetween(1, nodes + 2);
        assertThat(starveWhoeverLeads(cluster, nodes, 140))
                .as("changes of leader after that")
                .isZero();
    }

    @Test
    void aLeaderThatIsThenFarWorseThanTheyWereStillHandsOver() {
        TestCluster cluster = started(3);
        cluster.clock.advance(30 * SECOND_US);
        starveWhoeverLeads(cluster, 3, 100);
        int stayed = leader(cluster);

        starve(cluster, stayed, 10 * LAG_US);
        cluster.runUntil(() -> leader(cluster) != stayed, 3);
    }

    @Test
    void eachOfSeveralLeadersThatHadLedWellUntilTheirOwnTroubleCameHandsOver() {
        TestCluster cluster = started(3);
        for (int turn = 0; turn < 6; turn++) {
            int starved = steadyLeader(cluster);
            starve(cluster, starved, LAG_US);
            cluster.runUntil(() -> leader(cluster) != starved, 2);
            starve(cluster, starved, 0);
        }
    }

    @Test
    void aRoundJustAfterAllHaveStartedKeepsNoSlowLeaderLater() {
        TestCluster cluster = started(3);
        starveWhoeverLeads(cluster, 3, 20);
        for (int node = 1; node <= 3; node++) {
            starve(cluster, node, 0);
        }
        int slow = steadyLeader(cluster);

        starve(cluster, slow, LAG_US);
        cluster.runUntil(() -> leader(cluster) != slow, 2);
    }

    @Test
    void aLeaderThatIsBehindJustAfterARestartKeepsItsBuildingUnlessThatLasts() {
        TestCluster cluster = started(3);
        List.of(1, 2, 3).forEach(cluster::kill);
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.clock.advance(2 * SECOND_US);

        assertThat(starveWhoeverLeads(cluster, 3, 15)).isZero();
        assertThat(starveWhoeverLeads(cluster, 3, 6)).isPositive();
    }

    private static int starveWhoeverLeads(TestCluster cluster, int nodes, int seconds) {
        int changes = 0;
        for (int step = 0; step < 10 * seconds; step++) {
            int leader = leader(cluster);
            for (int node = 1; node <= nodes; node++) {
                starve(cluster, node, node == leader ? LAG_US : 0);
            }
            cluster.clock.advance(SECOND_US / 10);
            changes += leader(cluster) == leader ? 0 : 1;
        }
        return changes;
    }

    private static int steadyLeader(TestCluster cluster) {
        int leader;
        do {
            leader = leader(cluster);
            cluster.clock.advance(20 * SECOND_US);
        } while (leader != leader(cluster));
        return leader;
    }

    private static void starve(TestCluster cluster, int node, long lagUs) {
        cluster.spareLoop(node).starved = lagUs > 0;
        cluster.spareLoop(node).lagUs = lagUs;
    }

    private static TestCluster started(int nodes) {
        TestCluster cluster = new TestCluster(nodes, nodes, true);
        cluster.await(cluster.node(1).apply(Sites.of(1, ""), "ann", "a test"));
        return cluster;
    }

    private static int leader(TestCluster cluster) {
        return TestCluster.number(Objects.requireNonNull(cluster.node(1).leaderOf("b1")));
    }
}
