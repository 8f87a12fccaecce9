package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** A coordinator comes back empty, and needs a snapshot of each of fourteen buildings. */
class RejoiningTest {
    private static final int BUILDINGS = 14;

    @Test
    void itWaitsForNoTimer() {
        assertThat(hasRejoinedAfter(1.5, SimulatedDisk.USUAL_SYNC_US)).isTrue();
    }

    @Test
    void itRejoinsInFiveSecondsOnABusyDisk() {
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
