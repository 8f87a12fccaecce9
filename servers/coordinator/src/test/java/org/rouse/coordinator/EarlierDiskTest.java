package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.ShardReply;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.site.Place;

/** A coordinator that starts on an earlier copy of its disk does not give its building a second past. */
class EarlierDiskTest {
    private static final List<String> SITE_OF_THREE = List.of("/", "/", "/", "north/", "north/", "north/");

    @Test
    void aDiskFromWhenItsSiteHadOneCoordinatorDoesNotLeadAlone() {
        MovingBuilding clinic = new MovingBuilding(SITE_OF_THREE.subList(0, 4), "north,1");
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        clinic.cluster.list(6, 3);
        clinic.cluster.places.put(TestCluster.name(5), new Place("north", ""));
        clinic.cluster.places.put(TestCluster.name(6), new Place("north", ""));
        clinic.operator.add(1, 5, 6);
        clinic.operator.waitS(20);
        clinic.moveTo("north,3");

        assertThat(assertKeepsItsCommit(clinic, earlier, 4))
                .as("whom it waits for")
                .contains("coordinator-5, coordinator-6");
    }

    @Test
    void aDiskThatLearnsOfOtherMembersWaitsForThem() {
        MovingBuilding clinic =
                new MovingBuilding(List.of("/", "/", "/", "north/", "north/", "north/", "north/", "north/"), "north,1");
        int first = clinic.holders().get(0);
        SimulatedDisk earlier = clinic.cluster.disk(first).copy();
        clinic.moveTo("north,3");

        int[] bystanders = IntStream.rangeClosed(1, 8)
                .filter(node -> !clinic.holders().contains(node))
                .toArray();
        assertKeepsItsCommit(clinic, earlier, first, bystanders);
    }

    @Test
    void aDiskFromAfterAForcedRecoveryDoesNotLeadAlone() {
        MovingBuilding clinic = new MovingBuilding(SITE_OF_THREE, "north,3");
        clinic.operator.wipe(5, 6);
        clinic.operator.waitS(5);
        assertThat(clinic.operator.force(4)).containsExactly("b1");
        clinic.operator.resume(4, "b1");
        clinic.operator.waitS(1);
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        clinic.operator.start(5, 6);
        clinic.operator.waitS(20);

        assertKeepsItsCommit(clinic, earlier, 4, 1, 2, 3);
    }

    @Test
    void aBuildingOfOneReplicaMovesOnlyOnceItsSiteKnows() {
        MovingBuilding clinic = new MovingBuilding(SITE_OF_THREE, "north,1");
        assertThat(clinic.holders()).containsExactly(4);
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        clinic.operator.kill(5);
        clinic.order(",");
        clinic.operator.waitS(60);
        assertThat(clinic.cluster.node(1).leaderOf("b1")).isEqualTo(TestCluster.name(4));

        clinic.operator.start(5);
        clinic.settle();
        assertKeepsItsCommit(clinic, earlier, 4, 5);
    }

    @Test
    void membersThatLeftAndAreReturningDoNotElectAnEarlierDisk() {
        MovingBuilding clinic = new MovingBuilding(PlacesTest.TWO_SITES, "north,3");
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        clinic.moveTo("south,3");
        clinic.operator.commit(1, "b1", "first");
        clinic.cluster.loses = "raft/b1"::equals;
        clinic.order("north,3");
        clinic.operator.kill(4, 7, 8, 9);
        clinic.cluster.loses = mailbox -> false;
        clinic.cluster.swapDisk(4, earlier);
        clinic.operator.start(4);
        clinic.operator.waitS(20);

        assertThat(TestOperator.isCommitted(clinic.operator.put(4, "b1", "second")))
                .isFalse();
        clinic.operator.start(7, 8, 9);
        clinic.settle();
        assertThat(clinic.notes()).contains("first");
    }

    @Test
    void aSitesOnlyCoordinatorListensForASlowLineBeforeItLeads() {
        MovingBuilding clinic = new MovingBuilding(SITE_OF_THREE.subList(0, 4), "north,1");
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        clinic.moveTo(",");
        clinic.operator.kill(4);
        clinic.cluster.swapDisk(4, earlier);
        clinic.cluster.linesDown.add("north");
        clinic.operator.start(4);
        clinic.operator.waitS(1);
        var answer = clinic.cluster.submit(4, "b1", "first", "put b1/notes (\"first\")");
        clinic.operator.waitS(1);
        clinic.cluster.linesDown.clear();

        assertThat(clinic.cluster.await(answer)).matches(TestOperator::isCommitted);
        clinic.settle();
        assertThat(clinic.notes()).containsExactly("first");
    }

    @Test
    void aSitesOnlyCoordinatorStartsWithItsLineDownAfterABuildingHasMovedToIt() throws InvalidProtocolBufferException {
        MovingBuilding clinic = new MovingBuilding(SITE_OF_THREE.subList(0, 4), ",");
        clinic.operator.commit(1, "b1", "first");
        clinic.moveTo("north,1");
        clinic.cluster.places.put("b1/gw", new Place("north", ""));
        TestCluster.Life gateway = clinic.cluster.connect("b1/gw");
        CompletableFuture<byte[]> kept = new CompletableFuture<>();
        gateway.listen("directory", gateway, (from, bytes) -> kept.complete(bytes));
        gateway.send(TestCluster.name(4), "directory", new byte[0]);
        AskDirectory word = AskDirectory.newBuilder()
                .setNewest(GatewayDirectory.parseFrom(clinic.cluster.await(kept)))
                .build();
        clinic.cluster.linesDown.add("north");
        clinic.operator.kill(4);
        clinic.operator.start(4);
        gateway.after(500_000, () -> gateway.send(TestCluster.name(4), "directory", word.toByteArray()));
        clinic.cluster.runUntil(clinic.cluster.node(4)::hasRejoined, 5);

        clinic.operator.commit(4, "b1", "second");
        assertThat(clinic.operator.notes(4, "b1")).isEqualTo(2);
    }

    @Test
    void mostCoordinatorsVouchForASitesOnlyOneWhileTheCatalogHasNoLeader() {
        MovingBuilding clinic = new MovingBuilding(SITE_OF_THREE.subList(0, 4), "north,1");
        clinic.operator.kill(1, 2, 3, 4);
        clinic.operator.start(4, 1);
        clinic.operator.waitS(20);
        assertThat(clinic.operator.put(4, "b1", "first").getUnavailable()).contains("rouse vouch");

        clinic.operator.start(2);
        clinic.operator.waitS(5);
        clinic.operator.commit(4, "b1", "first");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void everyCoordinatorOfAClusterWithOneReplicaStartsAgainAfterARemoval(int coordinators) {
        TestOperator operator = new TestOperator(coordinators, 1, coordinators);
        operator.cluster.node(1).buildings().forEach(building -> operator.commit(1, building, "first"));
        operator.remove(2, 1);
        operator.kill(1);

        IntStream.rangeClosed(2, coordinators).forEach(operator::restart);

        assertThat(operator.cluster.node(2).buildings()).allMatch(building -> operator.notes(2, building) == 1);
    }

    /** After a commit and a power cut, the node starts on the earlier disk, at first with only the given company. */
    /** Gives the reason for which the node did not serve from its earlier disk. */
    private static String assertKeepsItsCommit(MovingBuilding clinic, SimulatedDisk earlier, int node, int... company) {
        clinic.operator.commit(1, "b1", "first");
        clinic.operator.kill(clinic.nodes().toArray());
        clinic.cluster.swapDisk(node, earlier);
        clinic.operator.start(node);
        clinic.operator.start(company);
        clinic.operator.waitS(20);

        ShardReply refusal = clinic.operator.put(node, "b1", "second");
        assertThat(TestOperator.isCommitted(refusal)).isFalse();
        clinic.operator.start(clinic.nodes()
                .filter(other -> other != node && IntStream.of(company).noneMatch(up -> up == other))
                .toArray());
        clinic.settle();
        assertThat(clinic.notes()).contains("first");
        return refusal.getUnavailable();
    }
}
