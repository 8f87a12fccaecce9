package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/** A cluster whose only building, b1, is moved between sites. A residence is its row of buildings.csv, as "site,replicas". */
final class MovingBuilding {
    final TestOperator operator;
    final TestCluster cluster;

    MovingBuilding(List<String> places, String residence) {
        operator = new TestOperator(places, Sites.kept(Sites.of(1, ""), "b1," + residence));
        cluster = operator.cluster;
        operator.waitS(5);
    }

    IntStream nodes() {
        return IntStream.rangeClosed(1, cluster.places.size());
    }

    List<Integer> holders() {
        return cluster.node(1).membersOf("b1").stream().map(TestCluster::number).toList();
    }

    /** Returns as the move begins. */
    void order(String residence) {
        long before = cluster.node(1).siteVersion();
        var unused = cluster.node(1).apply(Sites.kept(Sites.of(1, ""), "b1," + residence), "ann", "a move");
        cluster.runUntil(() -> cluster.node(1).siteVersion() > before, 60);
    }

    void moveTo(String residence) {
        order(residence);
        settle();
    }

    void settle() {
        operator.waitS(5);
        for (int second = 0; second < 120 && !isSettled(); second++) {
            operator.waitS(1);
        }
        assertThat(isSettled())
                .as(() -> "settled: " + cluster.status(1).buildings().get(0))
                .isTrue();
    }

    private boolean isSettled() {
        return nodes().allMatch(node -> cluster.node(node).hasRejoined())
                && !cluster.status(1).buildings().get(0).moving();
    }

    List<String> notes() {
        ShardReply reply = cluster.await(cluster.send(
                1,
                "b1",
                ShardRequest.newBuilder()
                        .setRead(ReadBag.newBuilder().setBag("b1/notes").setLimit(1000))));
        assertThat(reply.hasContents()).as("%s", reply).isTrue();
        return reply.getContents().getBags(0).getEntriesList().stream()
                .map(entry -> entry.getTuple().getFields(0).getText())
                .toList();
    }
}
