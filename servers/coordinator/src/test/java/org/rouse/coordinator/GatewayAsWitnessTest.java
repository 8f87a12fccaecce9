package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** A site's only coordinator starts with its line down, on a disk from before its building moved away. */
class GatewayAsWitnessTest {
    private static final String MAILBOX = "directory";

    private final MovingBuilding clinic = new MovingBuilding(List.of("/", "/", "/", "north/"), "north,1");
    private final TestCluster.Life gateway = clinic.cluster.connect("b1/gw");
    private CompletableFuture<byte[]> answer = new CompletableFuture<>();
    private GatewayDirectory beforeTheMove = GatewayDirectory.getDefaultInstance();
    private GatewayDirectory newest = GatewayDirectory.getDefaultInstance();

    @BeforeEach
    void startOnTheEarlierDisk() throws InvalidProtocolBufferException {
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        gateway.listen(MAILBOX, gateway, (from, bytes) -> answer.complete(bytes));
        beforeTheMove = ask(1, AskDirectory.newBuilder());
        clinic.moveTo(",");
        newest = ask(1, AskDirectory.newBuilder());

        clinic.operator.kill(4);
        clinic.cluster.swapDisk(4, earlier);
        clinic.cluster.places.put("b1/gw", clinic.cluster.places.get(TestCluster.name(4)));
        clinic.cluster.linesDown.add("north");
        clinic.operator.start(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void itCommitsNothingOnceAGatewayHasSpokenWhetherOrNotItLeadsByThen(int afterS) {
        clinic.operator.waitS(0.5);
        tell(beforeTheMove);
        clinic.operator.waitS(afterS - 1);
        tell(newest);

        assertThat(commits()).isFalse();

        clinic.cluster.linesDown.clear();
        clinic.cluster.places.remove("b1/gw");
        clinic.settle();
        assertThat(commits()).isTrue();
    }

    @Test
    void aGatewaysWordOfAMoveOutlastsARestart() {
        clinic.operator.waitS(1);
        tell(newest);
        clinic.operator.kill(4);
        clinic.operator.start(4);
        clinic.operator.waitS(5);

        assertThatThrownBy(() -> clinic.cluster.await(clinic.cluster.node(4).vouchFor("b1", "ann")))
                .hasMessageContaining("the gateway b1/gw knows");
        assertThat(commits()).isFalse();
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
        tell(beforeTheMove);
        clinic.operator.waitS(5);

        assertThat(commits()).isTrue();
    }

    /** lone-old-disk-serves-a-moved-building */
    @Test
    void withNoWitnessItWaitsAndSaysForWhom() {
        clinic.operator.waitS(1);
        tell(beforeTheMove.toBuilder().setCluster(newest.getCluster() + 2).build());
        clinic.operator.waitS(600);

        assertThat(clinic.operator.put(4, "b1", "k").getUnavailable())
                .contains("its line", "its gateways", "rouse vouch b1");
        assertThat(clinic.cluster.status(4).buildings().get(0).toString()).contains("rouse vouch b1");
    }

    @Test
    void aGatewayThatHasItsDirectoryOnlyFromThisDiskIsNoWitnessUntilSomebodyElseIs()
            throws InvalidProtocolBufferException {
        clinic.operator.waitS(5);
        GatewayDirectory hearsay = ask(4, AskDirectory.newBuilder());
        tell(hearsay);
        assertThat(commits()).isFalse();

        clinic.cluster.await(clinic.cluster.node(4).vouchFor("b1", "ann"));
        assertThat(ask(
                        4,
                        AskDirectory.newBuilder()
                                .setVersion(hearsay.getVersion())
                                .setNewest(hearsay)))
                .isEqualTo(hearsay.toBuilder().clearUnvouched().build());
    }

    @Test
    void anOperatorsWordIsAuditedAndLastsForOneStart() {
        clinic.operator.waitS(5);
        clinic.cluster.await(
                clinic.cluster.node(4).because(() -> "the same disk").vouchFor("b1", "ann"));

        assertThat(commits()).isTrue();
        assertThat(clinic.operator.audit(4, "b1"))
                .map(AuditRecord::getAction)
                .filteredOn(action ->
                        action.getBy().equals("ann") && action.toString().contains("vouch"))
                .singleElement()
                .asString()
                .contains("the disk of coordinator-4", "the same disk");

        clinic.operator.kill(4);
        clinic.operator.start(4);
        clinic.operator.waitS(20);
        assertThat(commits()).isFalse();
    }

    @Test
    void anOperatorCannotVouchAgainstAGatewayNorAtAnotherCoordinator() {
        clinic.operator.waitS(5);
        tell(newest);

        assertThatThrownBy(() -> clinic.cluster.await(clinic.cluster.node(4).vouchFor("b1", "ann")))
                .hasMessageContaining("the gateway b1/gw knows");
        assertThatThrownBy(() -> clinic.cluster.await(clinic.cluster.node(1).vouchFor("b1", "ann")))
                .hasMessageContaining("not kept by a site's only coordinator");
        assertThat(commits()).isFalse();
    }

    @Test
    void onlyACoordinatorThatHearsTheCatalogsLeaderVouchesForItsDirectory() throws InvalidProtocolBufferException {
        clinic.operator.waitS(10);
        assertThat(vouchedForBy(4)).isZero();

        clinic.cluster.places.remove("b1/gw");
        assertThat(vouchedForBy(1)).isGreaterThanOrEqualTo(newest.getVersion());
    }

    private long vouchedForBy(int node) throws InvalidProtocolBufferException {
        return ask(node, AskDirectory.newBuilder().setVersion(Long.MAX_VALUE).setWantsAnswer(true))
                .getCatalogVersion();
    }

    private GatewayDirectory ask(int node, AskDirectory.Builder ask) throws InvalidProtocolBufferException {
        answer = new CompletableFuture<>();
        gateway.send(TestCluster.name(node), MAILBOX, ask.build().toByteArray());
        return GatewayDirectory.parseFrom(clinic.cluster.await(answer));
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
