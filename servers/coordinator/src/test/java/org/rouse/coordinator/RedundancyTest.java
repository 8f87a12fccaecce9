package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;
import static org.rouse.coordinator.TestCluster.name;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;

class RedundancyTest {
    @Test
    void statusKeepsItsMarginWhileLeadersGoBackToANodeThatHasRestarted() {
        TestCluster cluster = new TestCluster(5, 5);
        cluster.await(cluster.node(1).apply(Sites.of(6, ""), "ann", "a test"));
        cluster.kill(1);
        cluster.clock.advance(3 * SECOND_US);
        cluster.start(1);
        cluster.clock.advance(3 * SECOND_US);
        assertThat(cluster.status(3).coordinators().get(0).leads()).isZero();

        List<CompletableFuture<ClusterStatus>> asked = new ArrayList<>();
        for (int turn = 0; turn < 1_500; turn++) {
            asked.add(cluster.node(1 + turn % 5).status());
            cluster.clock.advance(10_000);
        }

        assertThat(cluster.status(3).coordinators().get(0).leads()).isPositive();
        assertThat(asked).map(cluster::await).allSatisfy(status -> {
            assertThat(status.margin().failuresToSpare()).isEqualTo(2);
            assertThat(status.margin().safeToRestart()).hasSize(5);
            assertThat(status.catalogLeader()).isNotNull();
        });
    }

    /** The catalog's voters are the first three. Each pair of digits is a link that its first node finds cut. */
    @ParameterizedTest
    @CsvSource({"3, 12, 3", "3, 21, 3", "3, 13 31, 2", "4, 12, 0", "4, 12 14, 3", "4, 12 13 23, 4"})
    void aNodeIsUnsafeToRestartJustIfAMajorityWouldFallApartWithoutIt(int nodes, String cuts, int bridge) {
        List<String> voters = List.of(name(1), name(2), name(3));
        Directory.Builder directory = Directory.newBuilder()
                .setCatalog(Placement.newBuilder().setGroup("catalog").addAllHolders(voters));
        Map<String, Heartbeat.Builder> beats = new HashMap<>();
        for (int node = 1; node <= nodes; node++) {
            directory.addCoordinators(Seat.newBuilder().setNode(name(node)));
            beats.put(
                    name(node),
                    Heartbeat.newBuilder()
                            .addLeads(Lead.newBuilder()
                                    .setGroup("catalog")
                                    .addAllVoters(voters)
                                    .addAllReady(voters)));
        }
        for (String cut : cuts.split(" ", -1)) {
            requireNonNull(beats.get(name(cut.charAt(0) - '0'))).addRelayed(name(cut.charAt(1) - '0'));
        }

        Redundancy redundancy = new Redundancy(
                directory.build(), node -> requireNonNull(beats.get(node)).build());

        assertThat(beats.keySet()).allMatch(node -> redundancy.isSafeToRestart(node) != node.equals(name(bridge)));
        assertThat(redundancy.failuresToSpare(group -> true)).isEqualTo(bridge == 0 ? 1 : 0);
    }

    @Test
    void noMemberIsSafeToRestartWhileItsLeaderVouchesForNoMajority() {
        List<String> voters = List.of(name(1), name(2), name(3));
        Directory.Builder directory = Directory.newBuilder()
                .setCatalog(Placement.newBuilder().setGroup("catalog").addAllHolders(voters));
        voters.forEach(node -> directory.addCoordinators(Seat.newBuilder().setNode(node)));
        Heartbeat beat = Heartbeat.newBuilder()
                .addLeads(Lead.newBuilder().setGroup("catalog").addAllVoters(voters))
                .build();

        Redundancy redundancy = new Redundancy(directory.build(), node -> beat);

        assertThat(redundancy.failuresToSpare(group -> true)).isZero();
        assertThat(voters).noneMatch(redundancy::isSafeToRestart);
    }
}
