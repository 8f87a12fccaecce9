package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.name;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.coordinator.proto.Heartbeat;

/** Coordinators of 0.4.0, played by their heartbeats, beside those of this release on the same cluster's disks. */
class OutdatedNodeTest {
    private final TestOperator site = new TestOperator(5, 3, 1);

    @Test
    void aNodeThatIsUpgradedAloneTakesNoPartAndSaysWhy() {
        Version2Disks.load(site, "first");
        List<byte[]> sentToOld = runOldRelease(2, 3, 4, 5);
        site.start(1);

        site.waitS(10);

        assertThat(site.put(1, "b1", "k").getUnavailable())
                .contains("coordinator-2 runs release 0.4.0", "Stop every coordinator and gateway");
        assertThat(sentToOld).isEmpty();
    }

    @Test
    void aNodeThatWasLeftOnTheOldReleaseCountsAsDownUntilItIsUpgraded() {
        Version2Disks.load(site, "first");
        List<byte[]> sentToOld = runOldRelease(3);
        site.start(1, 2, 4, 5);

        site.waitS(10);

        assertThat(site.put(1, site.buildingOn(3), "without it").getUnavailable())
                .contains("no answer from coordinator-3");
        assertThat(site.cluster.status(1).coordinators().get(2).up()).isFalse();
        assertThat(sentToOld).isEmpty();

        site.restart(3);
        site.commit(3, site.buildingOn(3), "with it");
        assertThat(site.cluster.status(1).coordinators()).allMatch(ClusterStatus.Node::up);
    }

    /** Gives all but the heartbeats that they are sent. */
    private List<byte[]> runOldRelease(int... nodes) {
        List<byte[]> received = new ArrayList<>();
        for (int node : nodes) {
            TestCluster.Life life = site.cluster.connect(name(node));
            life.listen("peers", life, (from, gossip) -> {});
            beat(life, received);
        }
        return received;
    }

    private static void beat(TestCluster.Life life, List<byte[]> received) {
        byte[] beat = Gossip.newBuilder()
                .setHeartbeat(Heartbeat.newBuilder()
                        .setRelease("0.4.0")
                        .setNewestVersion(4)
                        .setDirectoryVersion(2))
                .build()
                .toByteArray();
        for (int node = 1; node <= 5; node++) {
            life.send(
                    name(node),
                    "peers",
                    ByteBuffer.allocate(1 + beat.length).put(1, beat).array());
        }
        received.addAll(life.unclaimed);
        life.unclaimed.clear();
        life.after(300_000, () -> beat(life, received));
    }
}
