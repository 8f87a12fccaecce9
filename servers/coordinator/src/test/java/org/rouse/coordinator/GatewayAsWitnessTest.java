package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** A site's only coordinator starts with its line down, on a disk from before its building moved away. */
class GatewayAsWitnessTest {
    private static final String MAILBOX = "directory";

    private final MovingBuilding clinic = new MovingBuilding(List.of("/", "/", "/", "north/"), "north,1");
    private final TestCluster.Life gateway = clinic.cluster.connect("b1/gw");
    private CompletableFuture<byte[]> answer = new CompletableFuture<>();
    private GatewayDirectory newest = GatewayDirectory.getDefaultInstance();

    @BeforeEach
    void startOnTheEarlierDisk() throws InvalidProtocolBufferException {
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        clinic.moveTo(",");
        gateway.listen(MAILBOX, gateway, (from, bytes) -> answer.complete(bytes));
        gateway.send(TestCluster.name(1), MAILBOX, new byte[0]);
        newest = GatewayDirectory.parseFrom(clinic.cluster.await(answer));

        clinic.operator.kill(4);
        clinic.cluster.swapDisk(4, earlier);
        clinic.cluster.places.put("b1/gw", clinic.cluster.places.get(TestCluster.name(4)));
        clinic.cluster.linesDown.add("north");
        clinic.operator.start(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void itCommitsNothingOnceAGatewayHasSpokenWhetherOrNotItLeadsByThen(int afterS) {
        clinic.operator.waitS(afterS);
        tell(newest);

        assertThat(commits()).isFalse();

        clinic.cluster.linesDown.clear();
        clinic.cluster.places.remove("b1/gw");
        clinic.settle();
        assertThat(commits()).isTrue();
    }

    @Test
    void itCommitsNothingBeforeTheWordOfAGatewayThatTakesFourSecondsToConnect() {
        clinic.operator.waitS(3.5);
        var answer = clinic.cluster.submit(4, "b1", "early", "put b1/notes (1)");
        clinic.operator.waitS(0.5);

        tell(newest);

        assertThat(TestOperator.isCommitted(clinic.cluster.await(answer))).isFalse();
    }

    @Test
    void theWordOfAnotherClusterOrOfAnOlderDirectoryStopsNothing() {
        clinic.operator.waitS(1);
        tell(newest.toBuilder().setCluster(newest.getCluster() + 2).build());
        tell(newest.toBuilder().setVersion(1).build());
        clinic.operator.waitS(5);

        assertThat(commits()).isTrue();
    }

    @Test
    void onlyACoordinatorThatHearsTheCatalogsLeaderVouchesForItsDirectory() throws InvalidProtocolBufferException {
        clinic.operator.waitS(10);
        assertThat(vouchedForBy(4)).isZero();

        clinic.cluster.places.remove("b1/gw");
        assertThat(vouchedForBy(1)).isGreaterThanOrEqualTo(newest.getVersion());
    }

    private long vouchedForBy(int node) throws InvalidProtocolBufferException {
        answer = new CompletableFuture<>();
        AskDirectory ask = AskDirectory.newBuilder()
                .setVersion(Long.MAX_VALUE)
                .setWantsAnswer(true)
                .build();
        gateway.send(TestCluster.name(node), MAILBOX, ask.toByteArray());
        return GatewayDirectory.parseFrom(clinic.cluster.await(answer)).getCatalogVersion();
    }

    private void tell(GatewayDirectory directory) {
        gateway.send(
                TestCluster.name(4),
                MAILBOX,
                AskDirectory.newBuilder().setNewest(directory).build().toByteArray());
        clinic.operator.waitS(1);
    }

    private boolean commits() {
        return TestOperator.isCommitted(clinic.cluster.await(clinic.cluster.submit(4, "b1", "k", "put b1/notes (1)")));
    }
}
