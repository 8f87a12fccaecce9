package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.Gateway;
import org.rouse.gateway.Protocol;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.LogPlace;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;

class DirectoryMemoryTest implements Transport {
    private static final String CENTRE = "coordinator-1";
    private static final String CLINIC = "coordinator-2";

    private final Set<String> told = new HashSet<>();
    private VirtualClock clock = new VirtualClock(0);
    private Map<String, Integer> shunned = Map.of();
    private Receiver directories = (from, bytes) -> {};
    private byte[] disk = {};
    private byte[] work = {};
    private List<WorkMark> toldWork = List.of();

    @Test
    void aGatewayThatStartsAgainShunsARevokedCoordinatorThoughAnOlderDirectoryDoesNot() {
        start();
        hear(directory(7, 5, CENTRE).putLeastGenerations(CLINIC, 1));

        start();
        assertThat(shunned).containsEntry(CLINIC, 1);
        hear(directory(7, 4, CENTRE));
        assertThat(shunned).containsEntry(CLINIC, 1);
    }

    @Test
    void aLoneHostIsToldWhoHasItsBuildingUntilAnotherClusterTakesOver() {
        start();
        hear(directory(7, 4, CLINIC));
        assertThat(toldLately()).containsExactly(CLINIC);

        hear(directory(7, 5, CENTRE));
        start();
        hear(directory(7, 4, CLINIC));
        assertThat(toldLately()).containsExactly(CENTRE);

        start();
        hear(directory(9, 2, CLINIC));
        assertThat(toldLately()).containsExactly(CLINIC);
    }

    @Test
    void aDirectoryFromAnUnvouchedDiskIsToldAsSuchUntilItIsConfirmed() {
        start();
        hear(directory(7, 4, CLINIC).setUnvouched(true));
        start();
        hear(directory(7, 4, CLINIC).setUnvouched(true));
        hear(GatewayDirectory.newBuilder());
        assertThat(toldLately()).containsExactly("unvouched");

        hear(directory(7, 4, CLINIC));
        start();
        hear(directory(7, 4, CLINIC).setUnvouched(true));
        assertThat(toldLately()).containsExactly(CLINIC);
    }

    @Test
    void aDirectoryThatTheCatalogHasLostGivesWayToTheCatalogsOwn() {
        start();
        hear(directory(7, 4, CLINIC));
        hear(directory(7, 50, CENTRE));

        start();
        hear(directory(7, 5, CLINIC).putLeastGenerations("coordinator-3", 1));
        hear(GatewayDirectory.newBuilder().setCatalogVersion(5));
        clock.advance(10_000_000);
        hear(GatewayDirectory.newBuilder());
        hear(GatewayDirectory.newBuilder().setCatalogVersion(4));
        assertThat(toldLately()).as("on early word, or none").containsExactly(CENTRE);

        hear(GatewayDirectory.newBuilder().setCatalogVersion(5));
        assertThat(shunned).containsEntry("coordinator-3", 1);
        start();
        assertThat(toldLately()).containsExactly(CLINIC);
    }

    @Test
    void aLoneHostsLatestWorkOutlastsARestartAndIsNotGivenUpToAnOlderDisk() {
        start();
        hear(directory(7, 4, CLINIC).addCoordinators(CENTRE).addCoordinators(CLINIC));
        hearWork(CLINIC, mark(1, 10, 0));
        clock.advance(1_000);
        hearWork(CLINIC, mark(1, 20, 0));
        clock.advance(5_000_000);

        start();
        hear(directory(7, 4, CLINIC).addCoordinators(CENTRE).addCoordinators(CLINIC));
        hearWork(CLINIC, mark(1, 15, 0));
        hearWork(CLINIC, mark(2, 30, 10));
        hearWork(CENTRE, mark(3, 40, 20));
        toldLately();
        assertThat(toldWork).containsExactly(mark(1, 20, 0));

        hearWork(CLINIC, mark(3, 40, 20));
        toldLately();
        assertThat(toldWork).containsExactly(mark(3, 40, 20));

        hear(directory(9, 5, CLINIC));
        assertThat(toldWork).as("in another cluster").isEmpty();
    }

    private static WorkMark mark(long life, long reached, long found) {
        return WorkMark.newBuilder()
                .setCluster(7)
                .setBuilding("b1")
                .setLife(life)
                .setReached(LogPlace.newBuilder().setIndex(reached))
                .setFound(LogPlace.newBuilder().setIndex(found))
                .build();
    }

    private void hearWork(String from, WorkMark mark) {
        directories.receive(
                from, GatewayDirectory.newBuilder().addWork(mark).build().toByteArray());
    }

    private void start() {
        clock = new VirtualClock(0);
        shunned = Map.of();
        Gateway gateway = new Gateway(clock, this, new SplittableRandom(1), List.of(CENTRE), Protocol.WAKE_AWARE);
        gateway.keepDirectory(disk, written -> disk = written);
        gateway.keepWork(work, written -> work = written);
        gateway.start();
    }

    private void hear(GatewayDirectory.Builder directory) {
        directories.receive(CENTRE, directory.build().toByteArray());
    }

    /** Whom the clinic's coordinator is told has the building. */
    private Set<String> toldLately() {
        told.clear();
        clock.advance(1_000_000);
        return told;
    }

    private static GatewayDirectory.Builder directory(long cluster, long version, String member) {
        return GatewayDirectory.newBuilder()
                .setCluster(cluster)
                .setVersion(version)
                .addShards(ShardMembers.newBuilder()
                        .setBuilding("b1")
                        .addMembers(member)
                        .setAloneAtASite(member.equals(CLINIC)));
    }

    @Override
    public String self() {
        return "b1/gw";
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        try {
            GatewayDirectory newest = AskDirectory.parseFrom(message).getNewest();
            if (node.equals(CLINIC) && newest.getShardsCount() > 0) {
                toldWork = AskDirectory.parseFrom(message).getSeenWorkList();
                told.add(
                        newest.getUnvouched()
                                ? "unvouched"
                                : newest.getShards(0).getMembers(0));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void listen(String mailbox, Loop loop, Receiver receiver) {
        if (mailbox.equals(Directory.MAILBOX)) {
            directories = receiver;
        }
    }

    @Override
    public void admitFrom(Map<String, Integer> leastGenerations, Map<String, Long> issuedAfterS) {
        shunned = leastGenerations;
    }
}
