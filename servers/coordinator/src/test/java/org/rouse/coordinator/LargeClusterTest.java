package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Most of these coordinators share no group, and know of each other only through the catalog's leader. */
class LargeClusterTest {
    @Test
    void mostNodesHearNoMoreInAClusterFourTimesAsLarge() {
        assertThat(medianMessagesInTenSeconds(48)).isLessThan(medianMessagesInTenSeconds(12) * 3 / 2);
    }

    @Test
    void everyNodeKnowsWhoIsDownAndWhoHasReturned() {
        TestOperator site = grownTo(18);
        site.kill(17);
        site.waitS(3);
        IntStream.rangeClosed(1, 16).forEach(via -> assertThat(down(site, via)).containsExactly("coordinator-17"));

        site.wipe(17);
        site.start(17);
        site.waitS(3);
        IntStream.rangeClosed(1, 18).forEach(via -> assertThat(down(site, via)).isEmpty());
    }

    @Test
    void theDeathOfTheCatalogsLeaderShowsNoOtherNodeAsDown() {
        TestOperator site = grownTo(18);
        String hub = Objects.requireNonNull(site.cluster.status(18).catalogLeader());
        site.kill(TestCluster.number(hub));
        for (int look = 0; look < 50; look++) {
            site.waitS(0.1);
            assertThat(down(site, 18)).isSubsetOf(hub);
        }
        assertThat(down(site, 18)).containsExactly(hub);
    }

    @Test
    void aRestartedNodeFindsTheLeadersOfStrangersWithoutTheCatalog() {
        TestOperator site = grownTo(18);
        List<String> lost = List.of("coordinator-1", "coordinator-2", "coordinator-3", "coordinator-18");
        String building = site.cluster.status(1).buildings().stream()
                .filter(shard -> shard.members().stream().noneMatch(lost::contains))
                .findFirst()
                .orElseThrow()
                .name();
        site.kill(1, 2, 3, 18);
        site.start(18);
        site.waitS(5);

        assertThat(TestOperator.isCommitted(site.put(18, building, "far"))).isTrue();
    }

    private static List<String> down(TestOperator site, int via) {
        return site.cluster.status(via).coordinators().stream()
                .filter(node -> !node.up())
                .map(ClusterStatus.Node::name)
                .toList();
    }

    private static int medianMessagesInTenSeconds(int coordinators) {
        TestOperator site = grownTo(coordinators);
        Map<String, Integer> received = new TreeMap<>();
        site.cluster.losesTo = (node, mailbox) -> received.merge(node, 1, Integer::sum) < 0;
        site.waitS(10);
        return received.values().stream().sorted().toList().get(coordinators / 2);
    }

    private static TestOperator grownTo(int coordinators) {
        TestOperator site = new TestOperator(3, 3, 1);
        site.add(1, IntStream.rangeClosed(4, coordinators).toArray());
        site.apply(1, Sites.of(coordinators / 3, ""));
        site.waitS(20);
        return site;
    }
}
