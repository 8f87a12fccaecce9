package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.MS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.proto.Envelope;

/** {@link CheckingMachine} reads all of its files whenever it adds one or is restored, here and under the seeded faults. */
class SharedFilesTest {
    private final SimulatedGroup cluster = SimulatedGroup.running(3, 1, SimulatedGroup.SMALL);
    private final Host follower = cluster.followers().get(0);

    SharedFilesTest() {
        load(1_000);
    }

    @Test
    void aFileIsWrittenOnceAndDeletedWhenNoSnapshotHasIt() {
        List<String> before = files();
        assertThat(before).hasSize(CheckingMachine.FILES_KEPT);

        load(100);
        assertThat(files()).hasSize(CheckingMachine.FILES_KEPT).containsAll(before.subList(7, before.size()));

        load(500);
        assertThat(files()).hasSize(CheckingMachine.FILES_KEPT).doesNotContainAnyElementsOf(before);
    }

    @Test
    void aMemberThatIsBehindIsSentOnlyTheFilesThatItLacks() {
        List<String> before = files();
        follower.kill();
        load(120);
        int whenBehind = piecesToRejoin();
        assertThat(files()).containsAll(before.subList(8, before.size()));

        follower.wipe();

        assertThat(whenBehind).isPositive().isLessThan(piecesToRejoin());
    }

    @Test
    void aFileThatNoSnapshotNamesIsDeletedAtTheNextStart() {
        put("shared-000000900000", new byte[10]);

        follower.restart();
        cluster.settle();

        assertThat(files()).hasSize(CheckingMachine.FILES_KEPT).doesNotContain("shared-000000900000");
    }

    @Test
    void aMemberThatIsRemovedLeavesNoFile() {
        follower.member().remove();
        cluster.run(100 * MS);

        assertThat(files()).isEmpty();
    }

    @Test
    void aNodeThatLacksAFileDoesNotStart() {
        String lost = files().get(3);
        follower.kill();
        follower.disk.delete(Disk.Lane.BULK, lost, failure -> {});
        cluster.run(10 * MS);

        follower.start();
        cluster.run(10 * MS);

        assertThat(follower.fatals).singleElement().asString().contains("Cannot read", lost);
    }

    @Test
    void aFileThatIsDamagedInServiceStopsItsNodeWhenItIsRead() throws IOException {
        String damaged = files().get(CheckingMachine.FILES_KEPT - 1);
        byte[] bytes = follower.disk.read(damaged);
        bytes[bytes.length / 2] ^= 1;
        put(damaged, bytes);

        cluster.load(50 * MS, MS, 40);

        assertThat(follower.fatals).singleElement().asString().contains(damaged + " has a corrupt record");
    }

    @Test
    void aLeaderThatMeetsDamageWhileItFeedsAnEmptyMemberStopsAndNamesTheFile() throws IOException {
        Host leader = cluster.leader();
        for (String file : leader.disk.list()) {
            if (file.contains("shared")) {
                byte[] bytes = leader.disk.read(file);
                bytes[bytes.length / 2] ^= 1;
                leader.disk.delete(Disk.Lane.BULK, file, failure -> {});
                leader.disk.append(Disk.Lane.BULK, file, List.of(ByteBuffer.wrap(bytes)), failure -> {});
            }
        }
        follower.kill();
        follower.wipe();
        follower.start();
        cluster.run(10_000 * MS);

        assertThat(leader.fatals).singleElement().asString().contains("has a corrupt record");
        assertThat(follower.fatals).isEmpty();
    }

    private int piecesToRejoin() {
        AtomicInteger pieces = new AtomicInteger();
        cluster.tap = message -> {
            try {
                pieces.addAndGet(Envelope.parseFrom(message).getPiece().hasPiece() ? 1 : 0);
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        };
        follower.start();
        cluster.settle();
        return pieces.get();
    }

    private void put(String file, byte[] bytes) {
        follower.disk.delete(Disk.Lane.BULK, file, failure -> {});
        follower.disk.append(Disk.Lane.BULK, file, List.of(ByteBuffer.wrap(bytes)), failure -> {});
        cluster.run(10 * MS);
    }

    private void load(int entries) {
        cluster.load(5 * MS * entries, 5 * MS, 40);
        cluster.settle();
    }

    private List<String> files() {
        return follower.disk.list().stream()
                .filter(file -> file.startsWith("shared-"))
                .toList();
    }
}
