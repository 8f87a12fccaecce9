package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.shard.state.Hashes;

/** Whatever befalls a file or a leader, an answer has all the records or says that it may not. */
class ProvenRecordsTest {
    private static final ShardRequest AUDIT =
            ShardRequest.newBuilder().setAudit(AuditQuery.getDefaultInstance()).build();

    private final List<String> keys = new ArrayList<>();

    enum Harm {
        DELETED,
        CUT_SHORT,
        WRONG_BIT_IN_THE_HEAD,
        WRONG_BIT_IN_THE_MIDDLE,
        WRONG_BIT_AT_THE_END
    }

    @ParameterizedTest
    @EnumSource
    void aLoneMemberWithAnyAuditFileHarmedHasAllOrSaysThatItDoesNot(Harm harm) throws IOException {
        TestOperator site = worked(1);
        site.kill(1);
        SimulatedDisk sound = site.cluster.disk(1).copy();
        List<String> files = files(site, 1, "audit");
        int admitted = 0;
        for (String file : files) {
            site.cluster.swapDisk(1, sound.copy());
            harm(site, 1, file, harm);
            site.start(1);
            site.waitS(10);
            site.cluster.runUntil(() -> ask(site, AUDIT).hasAudit(), 30);
            if (ask(site, AUDIT).getAudit().getIncomplete()) {
                admitted++;
                List<BackupPiece> backup = site.backUp(1);
                assertThat(backup.get(backup.size() - 1).getRest().getAuditLackingList())
                        .contains("b1");
            } else {
                assertThat(site.auditedCommits(1, "b1")).as(file).isEqualTo(keys);
            }
            site.kill(1);
        }
        assertThat(admitted).isPositive();
    }

    @Test
    void aLossThatNoMemberCanMendIsStillToldByNewDisksAndHoldsUpNoRestart() throws IOException {
        TestOperator site = worked(3);
        site.kill(1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            harm(site, node, largest(site, node), Harm.DELETED);
        }
        site.start(1, 2, 3);
        List.of(1, 2, 3).forEach(node -> replaceDisk(site, node));

        assertThat(ask(site, AUDIT).getAudit().getIncomplete()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void disksThatFillTogetherGiveUpHistoryRatherThanStop(int members) {
        TestOperator site = worked(members);
        Random random = new Random(1);
        byte[] noise = new byte[2_000];
        for (int commit = 0; commit < 120; commit++) {
            StringBuilder lines = new StringBuilder();
            for (int line = 0; line < 12; line++) {
                random.nextBytes(noise);
                lines.append("put b1/notes (0, \"%s\"); get b1/notes (0, _)\n"
                        .formatted(HexFormat.of().formatHex(noise)));
            }
            assertThat(site.cluster.await(site.cluster.submit(1, "b1", "large-" + commit, lines.toString())))
                    .matches(TestOperator::isCommitted);
        }
        site.waitS(30);
        List<SimulatedDisk> disks =
                Stream.of(1, 2, 3).limit(members).map(site.cluster::disk).toList();
        disks.forEach(
                disk -> disk.append(Disk.Lane.BULK, "other", List.of(ByteBuffer.allocate(40 << 20)), failure -> {}));
        site.waitS(1);
        List<Long> before = disks.stream().map(SimulatedDisk::usedBytes).toList();
        disks.forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + (900 << 10)));
        site.waitS(120);

        for (int node = 0; node < members; node++) {
            assertThat(before.get(node) - disks.get(node).usedBytes())
                    .as("the room made")
                    .isGreaterThan(900 << 10);
        }
        site.commit(1, "b1", "afterwards");
    }

    @Test
    void aFileThatOneMemberLostInAPowerCutOutlastsTheOtherTwoDisks() throws IOException {
        TestOperator site = worked(3);
        site.kill(1, 2, 3);
        harm(site, 1, largest(site, 1), Harm.DELETED);
        site.start(1);
        site.waitS(12);
        site.start(2, 3);
        List.of(2, 3).forEach(node -> replaceDisk(site, node));

        assertThat(site.auditedCommits(1, "b1")).isEqualTo(keys);
    }

    @Test
    void trendsThatAFullDiskGaveUpAreSaidToBeMissingUntilItHasRoomToCopyThemBack() {
        TestOperator site = worked(3);
        SimulatedDisk disk = site.cluster.disk(leader(site, "b1"));
        ShardRequest trend = ShardRequest.newBuilder()
                .setTrend(TrendQuery.newBuilder().setName("b1/former.ppm"))
                .build();
        disk.append(Disk.Lane.BULK, "other", List.of(ByteBuffer.allocate(40 << 20)), failure -> {});
        site.waitS(1);
        disk.setCapacityBytes(disk.usedBytes() + (900 << 10));
        site.waitS(120);
        assertThat(ask(site, trend).getNotFound()).contains("trends are missing");

        disk.delete(Disk.Lane.BULK, "other", failure -> {});
        site.waitS(60);
        assertThat(ask(site, trend).getNotFound()).contains("no trend").doesNotContain("missing");
    }

    @Test
    void aLoneMemberKeepsItsTrendsThroughAFullDisk() {
        TestOperator site = worked(1);
        SimulatedDisk disk = site.cluster.disk(1);
        disk.append(Disk.Lane.BULK, "other", List.of(ByteBuffer.allocate(40 << 20)), failure -> {});
        site.waitS(1);
        disk.setCapacityBytes(disk.usedBytes() + (900 << 10));
        site.waitS(120);
        disk.delete(Disk.Lane.BULK, "other", failure -> {});
        site.waitS(60);

        ShardRequest trend = ShardRequest.newBuilder()
                .setTrend(TrendQuery.newBuilder().setName("b1/former.ppm"))
                .build();
        assertThat(ask(site, trend).getNotFound()).contains("no trend").doesNotContain("missing");
    }

    @ParameterizedTest
    @CsvSource({"1, false, true", "1, true, false", "2, false, false"})
    void aMemberThatIsDownCountsAsAKeeperIfItHadRoomAndAnotherIsUp(int down, boolean wasFull, boolean givesUp) {
        TestOperator site = worked(3);
        SimulatedDisk disk = site.cluster.disk(1);
        List<String> trends =
                disk.list().stream().filter(file -> file.startsWith("trends-")).toList();
        if (wasFull) {
            nearlyFill(site, site.cluster.disk(3));
        }
        Stream.of(3, 2).limit(down).forEach(site::kill);
        site.waitS(30);

        nearlyFill(site, disk);

        assertThat(!disk.list().containsAll(trends)).as("trends were given up").isEqualTo(givesUp);
    }

    @Test
    void disksThatFillTogetherKeepTheirTrendsAndTheirNewestHistory() {
        TestOperator site = worked(3);
        List<SimulatedDisk> disks = Stream.of(1, 2, 3).map(site.cluster::disk).toList();
        List<List<String>> before = disks.stream()
                .map(disk -> disk.list().stream()
                        .filter(file -> file.matches("(history|trends)-.*"))
                        .toList())
                .toList();
        disks.forEach(
                disk -> disk.append(Disk.Lane.BULK, "other", List.of(ByteBuffer.allocate(40 << 20)), failure -> {}));
        site.waitS(1);
        disks.forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + (900 << 10)));
        site.waitS(120);

        for (int node = 0; node < disks.size(); node++) {
            assertThat(disks.get(node).list()).containsAll(before.get(node));
        }
    }

    @Test
    void aLeaderThatIsCutOffGivesNoRecords() {
        TestOperator site = worked(3);
        int leader = leader(site, "b1");
        cutOff(site, leader);
        List<CompletableFuture<ShardReply>> replies = Stream.of(
                        AUDIT.toBuilder(),
                        ShardRequest.newBuilder().setRecall(Recall.getDefaultInstance()),
                        ShardRequest.newBuilder()
                                .setTrend(TrendQuery.newBuilder().setName("b1/former")))
                .map(request -> site.cluster.send(leader, "b1", request))
                .toList();

        assertThat(replies).allMatch(reply -> site.cluster.await(reply).hasUnavailable());
    }

    @Test
    void aCatalogsLeaderThatIsCutOffGivesNoAudit() {
        TestOperator site = worked(3);
        int leader = leader(site, Directories.CATALOG);
        cutOff(site, leader);
        CompletableFuture<AuditPage> page = site.cluster.node(leader).audit(AuditQuery.getDefaultInstance());
        site.cluster.runUntil(page::isDone, 120);

        assertThat(page).isCompletedExceptionally();
    }

    private TestOperator worked(int members) {
        TestOperator site = new TestOperator(members, members, 1);
        for (int node = 1; node <= members; node++) {
            site.restartWithSmallSizes(node);
        }
        site.cluster.reason = "a work order";
        while (keys.size() < 300) {
            keys.add("k" + keys.size());
            site.commit(1, "b1", keys.get(keys.size() - 1));
        }
        site.waitS(30);
        return site;
    }

    private static void nearlyFill(TestOperator site, SimulatedDisk disk) {
        disk.append(Disk.Lane.BULK, "other", List.of(ByteBuffer.allocate(40 << 20)), failure -> {});
        site.waitS(1);
        disk.setCapacityBytes(disk.usedBytes() + (900 << 10));
        site.waitS(120);
    }

    private static void cutOff(TestOperator site, int leader) {
        site.cluster.losesTo = (node, mailbox) -> !node.equals(TestCluster.name(leader));
    }

    private static void replaceDisk(TestOperator site, int node) {
        awaitSafety(site);
        site.wipe(node);
        site.start(node);
        awaitSafety(site);
    }

    private static void awaitSafety(TestOperator site) {
        site.waitS(5);
        site.cluster.runUntil(
                () -> site.cluster.status(1).margin().safeToRestart().size() == 3, 120);
    }

    private static void harm(TestOperator site, int node, String file, Harm harm) throws IOException {
        SimulatedDisk disk = site.cluster.disk(node);
        byte[] bytes = disk.read(file);
        switch (harm) {
            case DELETED -> {}
            case CUT_SHORT -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
            case WRONG_BIT_IN_THE_HEAD -> bytes[12] ^= 1;
            case WRONG_BIT_IN_THE_MIDDLE -> bytes[bytes.length / 2] ^= 1;
            case WRONG_BIT_AT_THE_END -> bytes[bytes.length - 1] ^= 1;
        }
        disk.delete(Disk.Lane.BULK, file, failure -> {});
        if (harm != Harm.DELETED) {
            disk.append(Disk.Lane.BULK, file, List.of(ByteBuffer.wrap(bytes)), failure -> {});
        }
        site.waitS(1);
    }

    private static String largest(TestOperator site, int node) throws IOException {
        SimulatedDisk disk = site.cluster.disk(node);
        String largest = files(site, node, "audit").get(0);
        for (String file : files(site, node, "audit")) {
            largest = disk.sizeBytes(file) > disk.sizeBytes(largest) ? file : largest;
        }
        return largest;
    }

    private static List<String> files(TestOperator site, int node, String sort) {
        String prefix = sort + "-" + HexFormat.of().toHexDigits(Hashes.of("b1"));
        return site.cluster.disk(node).list().stream()
                .filter(file -> file.startsWith(prefix))
                .toList();
    }

    private static ShardReply ask(TestOperator site, ShardRequest request) {
        return site.cluster.await(site.cluster.send(1, "b1", request.toBuilder()));
    }

    private static int leader(TestOperator site, String group) {
        return TestCluster.number(Objects.requireNonNull(site.cluster.node(1).leaderOf(group)));
    }
}
