package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.coordinator.TestCluster.name;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** Empty and old disks, and those of another cluster, start no second past and spoil nobody's. */
class CatalogEpochsTest {

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aMemberOfTheLostClusterStandsApartFromTheRestoredOneUntilItIsEmptied(int restarts) {
        TestOperator site = new TestOperator(5, 5, 1);
        TestCluster cluster = site.cluster;
        site.commit(1, "b1", "saved");
        for (int life = 0; life < restarts; life++) {
            site.kill(1);
            site.waitS(3);
            site.start(1);
            site.waitS(20);
        }
        replaceAllButTheFifth(site);
        site.commit(1, "b1", "new1", "new2", "new3");

        site.start(5);
        site.waitS(30);

        assertThat(site.put(5, "b1", "through the old one").getUnavailable()).contains("another cluster");
        assertThatThrownBy(() -> cluster.node(5).token(TestCluster.ADMIN_SECRET))
                .hasMessageContaining("another cluster");
        assertThat(cluster.status(1).coordinators().get(4).up()).isFalse();
        assertThat(site.notes(1, "b1")).isEqualTo(4);

        site.wipe(5);
        site.start(5);
        cluster.runUntil(() -> cluster.status(1).margin().failuresToSpare() == 2, 30);
        assertThat(site.notes(5, "b1")).isEqualTo(4);
    }

    @Test
    void theOldClustersNodesAndTheNewOnesHearNothingOfEachOther() {
        TestOperator site = new TestOperator(5, 5, 1);
        site.commit(1, "b1", "saved");
        replaceAllButTheFifth(site);
        site.cluster.loses = mailbox -> mailbox.equals("peers");

        site.start(5);
        site.waitS(10);

        assertThat(site.cluster.node(5).hasRejoined()).isFalse();
    }

    @Test
    void anEmptyNodeJoinsTheRestoredClusterThoughItHearsTheOldMemberFirst() {
        TestOperator site = new TestOperator(5, 5, 1);
        site.commit(1, "b1", "saved");
        replaceAllButTheFifth(site);
        site.commit(1, "b1", "new");
        site.wipe(4);
        site.kill(1, 2, 3);

        site.start(5, 4);
        site.waitS(0.1);
        site.start(1, 2, 3);
        site.waitS(10);

        assertThat(site.notes(4, "b1")).isEqualTo(2);
    }

    @Test
    void aRestoredClustersDirectoryOutranksTheLostOnesAtAGateway() throws IOException {
        TestOperator site = new TestOperator(5, 5, 1);
        for (int edit = 0; edit < 20; edit++) {
            site.apply(1, Sites.of(1, "# " + edit + "\n"));
        }
        long lost = versionToldToAGateway(site);

        replaceAllButTheFifth(site);

        assertThat(versionToldToAGateway(site)).isGreaterThan(lost);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void buildingsThatAreAddedWhileTheIdleCoordinatorsAreDeadBeginOnTheLiving(int buildings) {
        TestOperator site = new TestOperator(5, 3, 1);
        site.kill(4, 5);
        site.waitS(10);

        site.apply(1, Sites.of(buildings, ""));

        for (int building = 1; building <= buildings; building++) {
            site.commit(1, "b" + building, "first");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noReplicaIsMovedToADeadCoordinator(boolean thenAnEdit) {
        TestOperator site = new TestOperator(5, 3, 1);
        site.kill(4, 5);
        site.waitS(10);
        site.apply(1, Sites.of(4, ""));

        site.add(1, 6);
        if (thenAnEdit) {
            site.apply(1, Sites.of(4, "bag b1/more\n"));
        }
        site.waitS(60);

        List<String> members = site.cluster.node(1).buildings().stream()
                .flatMap(building -> site.cluster.node(1).membersOf(building).stream())
                .toList();
        assertThat(members)
                .doesNotContain(TestCluster.name(4), TestCluster.name(5))
                .filteredOn(TestCluster.name(6)::equals)
                .hasSize(3);
        site.remove(1, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300})
    void threeEmptyFoundersDoNotFoundAgainAClusterThatHasGrownToFive(int lateMs) {
        TestOperator site = grownToFive();
        site.wipe(1, 2, 3);
        site.waitS(10);

        site.start(2, 3);
        site.waitS(lateMs / 1000.0);
        site.start(1);
        site.waitS(30);

        assertThat(site.notes(2, "b1")).isEqualTo(3);
        assertThat(site.cluster.await(site.cluster.node(2).versions())).hasSize(1);
    }

    @Test
    void threeEmptyFoundersDoNotFoundAgainAClusterOfFiveWhileTheOtherTwoAreDown() {
        TestOperator site = grownToFive();
        site.wipe(1, 2, 3);
        site.kill(4, 5);
        site.cluster.list(5, 3);

        site.start(1, 2, 3);
        site.waitS(30);
        site.cluster.node(1).allowFounding("ann");
        site.waitS(30);
        assertThat(site.cluster.status(1).catalogLeader())
                .as("though an operator has said that no unlisted coordinator holds one")
                .isNull();
        site.start(4, 5);
        site.waitS(30);

        assertThat(site.notes(2, "b1")).isEqualTo(3);
    }

    @Test
    void aShardIsNotFoundedAgainOnEmptyDisksUntilItIsForced() {
        TestOperator site = new TestOperator(6, 3, 2);
        String building = site.buildingOn(4, 5, 6);
        site.commit(1, building, "lost");
        site.waitS(1);
        site.wipe(4, 5, 6);

        site.start(4, 5, 6);
        site.waitS(20);
        assertThat(site.put(4, building, "early").getUnavailable()).contains("has no copy");

        assertThat(site.force(5)).containsExactly(building);
        site.waitS(2);
        assertThat(site.put(4, building, "paused").getUnavailable()).contains("recovery was forced");
        site.resume(4, building);
        site.commit(4, building, "afresh");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFounderThatWasAloneWaitsForTheOthersWithAnEmptyOrOldDisk(boolean empty) {
        TestOperator site = new TestOperator(1, 1, 1);
        TestCluster cluster = site.cluster;
        site.commit(1, "b1", "alone");
        site.waitS(1);
        SimulatedDisk old = cluster.disk(1).copy();
        cluster.list(3, 3);
        site.add(1, 2, 3);
        cluster.await(cluster.node(1).setReplicas(3, "admin"));
        cluster.runUntil(() -> cluster.status(2).margin().failuresToSpare() == 1, 30);
        site.commit(2, "b1", "grown");
        site.kill(1, 2, 3);
        cluster.swapDisk(1, old);
        if (empty) {
            old.wipe();
        }

        cluster.list(3, 1);
        site.start(1);
        site.waitS(20);
        assertThat(site.put(1, "b1", "split").hasUnavailable()).isTrue();

        site.start(2, 3);
        site.waitS(20);
        assertThat(site.notes(1, "b1")).isEqualTo(2);
        assertThat(cluster.status(1).margin().failuresToSpare()).isOne();
    }

    @Test
    void emptyNewcomersFoundNoClusterBesideALoneNode() {
        TestOperator site = new TestOperator(1, 1, 1);
        site.commit(1, "b1", "alone");
        site.cluster.list(5, 5);
        site.start(2, 3, 4, 5);
        site.waitS(20);

        site.cluster.await(site.cluster.node(1).addCoordinator(name(2), "admin"));
        site.waitS(2);

        assertThat(site.notes(2, "b1")).isOne();
    }

    @Test
    void aNodeWhoseDirectoryListsNoneOfItsPeersCatchesUp() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.waitS(1);
        SimulatedDisk old = site.cluster.disk(1).copy();
        site.add(1, 4, 5);
        site.remove(1, 2);
        site.remove(1, 3);
        site.commit(1, "b1", "later");
        site.kill(1, 2, 3);

        site.cluster.swapDisk(1, old);
        site.start(1);

        site.cluster.runUntil(site.cluster.node(1)::hasRejoined, 30);
        assertThat(site.notes(1, "b1")).isOne();
    }

    @Test
    void aRemovedCoordinatorIsNotHeardEvenWithoutACatalog() {
        TestOperator site = new TestOperator(4, 3, 1);
        site.remove(1, 4);
        site.kill(2, 3, 4);
        site.waitS(10);
        TestCluster.Life removed = site.cluster.connect(name(4));
        byte[] beat = Gossip.newBuilder()
                .setHeartbeat(Heartbeat.getDefaultInstance())
                .build()
                .toByteArray();
        byte[] posted = new byte[1 + beat.length];
        System.arraycopy(beat, 0, posted, 1, beat.length);

        removed.send(name(1), "peers", posted);
        site.waitS(1);

        assertThat(removed.unclaimed).isEmpty();
    }

    @Test
    void aBuildingThatIsAddedWhileANodeIsDeadServesAndLetsItBeRemoved() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.kill(3);
        site.waitS(5);

        site.apply(1, Sites.of(2, ""));
        site.commit(1, "b2", "first");
        site.add(1, 4);
        site.remove(1, 3);

        assertThat(site.cluster.status(1).margin().failuresToSpare()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void fewerReplicasAreKeptOnTheLiving(int dead) {
        TestOperator site = new TestOperator(5, 5, 5);
        int via = dead % 5 + 1;
        site.kill(dead);
        site.waitS(3);

        site.cluster.await(site.cluster.node(via).setReplicas(3, "admin"));
        site.waitS(10);

        assertThat(site.cluster.status(via).buildings())
                .allSatisfy(
                        building -> assertThat(building.members()).hasSize(3).doesNotContain(name(dead)));
        assertThat(site.cluster.status(via).margin().failuresToSpare()).isOne();
    }

    @Test
    void noLiveMemberIsGivenUpForOneThatDiedTooLateToBeNoticed() {
        TestOperator site = new TestOperator(5, 5, 5);
        site.kill(2);
        site.waitS(0.5);

        site.cluster.await(site.cluster.node(1).setReplicas(3, "admin"));
        site.waitS(10);

        assertThat(site.cluster.status(1).margin().failuresToSpare()).isOne();
        assertThat(site.cluster.status(1).buildings())
                .allSatisfy(
                        building -> assertThat(building.members()).hasSize(3).doesNotContain(name(2)));
    }

    @Test
    void coordinatorsThatAreAddedBeforeTheyStartGetTheirShare() {
        TestOperator site = new TestOperator(3, 3, 6);
        for (int added = 4; added <= 6; added++) {
            site.cluster.await(site.cluster.node(1).addCoordinator(name(added), "admin"));
        }
        site.waitS(5);

        site.start(4, 5, 6);
        site.waitS(60);

        assertThat(site.cluster.status(1).coordinators()).allMatch(node -> node.replicas() == 3);
    }

    @Test
    void twoClustersThatWereUpgradedAreToldApartAndEachTakesItsOwnOlderDisk() {
        TestOperator site = new TestOperator(5, 3, 1);
        TestCluster cluster = site.cluster;
        upgradeFromVersion2(site, "first", 3);
        site.commit(1, "b1", "of", "the", "first");
        SimulatedDisk foreign = cluster.disk(3).copy();
        SimulatedDisk older = upgradeFromVersion2(site, "second", 3);
        site.commit(1, "b1", "second");

        restartOn(site, 3, foreign);
        assertThat(site.put(3, "b1", "foreign").getUnavailable()).contains("another cluster");

        restartOn(site, 3, older);
        cluster.runUntil(() -> cluster.status(1).margin().failuresToSpare() == 1, 30);
        assertThat(site.notes(3, "b1")).isOne();
    }

    @Test
    void anotherClustersDiskFromBeforeTheUpgradeStandsApart() {
        TestOperator site = new TestOperator(5, 3, 1);
        SimulatedDisk foreign = upgradeFromVersion2(site, "first", 3);
        upgradeFromVersion2(site, "second", 3);

        restartOn(site, 3, foreign);

        assertThat(site.put(3, "b1", "foreign").getUnavailable())
                .as("the answer through the foreign disk")
                .contains("another cluster");
    }

    /** The fourth and fifth hold no catalog, so only their marks show whose their disks are. */
    @Test
    void aPowerCutAtAnyMomentOfTheUpgradeShutsNoMemberOut() {
        for (int ms = 0; ms < 1_000; ms += ms < 10 ? 1 : 30) {
            TestOperator site = new TestOperator(5, 3, 1);
            Version2Disks.load(site, "first");
            site.start(1, 2, 3, 4);
            site.waitS(5);
            site.start(5);
            site.waitS(ms / 1000.0);
            site.kill(1, 2, 3, 4, 5);

            site.start(1, 2, 3, 4, 5);
            site.waitS(5);

            assertThat(site.cluster.status(5).clusterVersion()).isEqualTo(Release.NEWEST_VERSION);
            assertThat(site.cluster.status(1).coordinators()).allMatch(ClusterStatus.Node::up);
        }
    }

    @Test
    void aMemberWithoutTheCatalogThatMissedTheUpgradeIsKnownByItsMark() {
        TestOperator site = new TestOperator(5, 3, 1);
        Version2Disks.load(site, "first");
        site.start(2, 3, 4, 5);
        site.waitS(5);
        SimulatedDisk missed = site.cluster.disk(4).copy();
        site.start(1);
        site.waitS(5);

        restartOn(site, 4, missed);

        assertThat(site.cluster.status(4).clusterVersion()).isEqualTo(Release.NEWEST_VERSION);
        site.commit(4, "b1", "its own");
    }

    /** Gives that node's disk from before the upgrade. */
    private static SimulatedDisk upgradeFromVersion2(TestOperator site, String cluster, int node) {
        Version2Disks.load(site, cluster);
        SimulatedDisk before = site.cluster.disk(node).copy();
        site.start(1, 2, 3, 4, 5);
        site.cluster.runUntil(() -> site.cluster.status(1).clusterVersion() == Release.NEWEST_VERSION, 10);
        site.waitS(1);
        return before;
    }

    private static void restartOn(TestOperator site, int node, SimulatedDisk disk) {
        site.kill(node);
        site.cluster.swapDisk(node, disk);
        site.start(node);
        site.waitS(10);
    }

    private static TestOperator grownToFive() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.add(1, 4, 5);
        site.cluster.await(site.cluster.node(1).setReplicas(5, "admin"));
        site.waitS(20);
        site.commit(1, "b1", "one", "two", "three");
        site.waitS(1);
        return site;
    }

    private static void replaceAllButTheFifth(TestOperator site) {
        List<BackupPiece> backup = site.backUp(1);
        site.kill(5);
        site.wipe(1, 2, 3, 4);
        site.start(1, 2, 3, 4);
        site.waitS(10);
        site.restore(1, backup);
        site.resume(1, "b1");
    }

    private static long versionToldToAGateway(TestOperator site) throws IOException {
        TestCluster.Life gateway = site.cluster.connect("b1/gw");
        gateway.send(name(1), "directory", new byte[0]);
        site.waitS(0.1);
        return GatewayDirectory.parseFrom(gateway.unclaimed.get(0)).getVersion();
    }
}
