package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** A coordinator comes back empty, and needs a snapshot of each of fourteen buildings. */
class RejoiningTest {
    private static final int BUILDINGS = 14;

    @Test
    void aNodeThatRejoinsWaitsForNoTimer() {
        assertThat(hasRejoinedAfter(1.5, SimulatedDisk.USUAL_SYNC_US)).isTrue();
    }

    @Test
    void aNodeRejoinsInFiveSecondsOnABusyDisk() {
        assertThat(hasRejoinedAfter(5, 400_000))
                .as("rejoined on a busy machine")
                .isTrue();
    }

    @Test
    void leadersStartSpreadWhicheverNodeStartsLast() {
        TestOperator site = new TestOperator(3, 3, 12);
        site.waitS(20);
        site.kill(1, 2, 3);
        site.start(1, 2);
        site.waitS(3);
        site.start(3);
        site.waitS(2);

        assertThat(site.cluster.status(1).coordinators())
                .extracting(ClusterStatus.Node::leads)
                .containsExactly(4, 4, 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void leadersStartSpreadThoughOneNodeHasTheNewestLogOfEveryBuilding(int nodes) {
        TestOperator site = new TestOperator(nodes, nodes, 3 * nodes);
        int[] all = IntStream.rangeClosed(1, nodes).toArray();
        site.waitS(20);
        IntStream.rangeClosed(2, nodes).forEach(node -> site.cluster.disk(node).setSyncUs(1_000_000));
        for (String building : site.cluster.node(1).buildings()) {
            var unused = site.cluster.submit(1, building, "last", "put " + building + "/notes (1)");
        }
        site.waitS(0.1);
        site.kill(all);
        IntStream.of(all).forEach(node -> site.cluster.disk(node).setSyncUs(SimulatedDisk.USUAL_SYNC_US));

        site.start(all);
        site.waitS(1);

        assertThat(site.cluster.status(1).coordinators())
                .extracting(ClusterStatus.Node::leads)
                .containsOnly(3);
    }

    private static boolean hasRejoinedAfter(double seconds, long syncUs) {
        TestOperator site = new TestOperator(3, 3, BUILDINGS);
        site.restartWithSmallSizes(1, 2, 3);
        site.wipe(3);
        site.waitS(3);
        for (int building = 1; building <= BUILDINGS; building++) {
            for (int note = 0; note < 20; note++) {
                site.commit(1, "b" + building, "note " + note);
            }
        }
        site.cluster.disk(3).setSyncUs(syncUs);

        site.start(3);
        site.waitS(seconds);

        return site.cluster.node(3).hasRejoined();
    }
}
