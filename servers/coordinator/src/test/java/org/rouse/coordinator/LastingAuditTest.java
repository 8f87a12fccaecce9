package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.audit.AuditFormat;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.replication.disk.Disk;

class LastingAuditTest {

    private final TestOperator site = new TestOperator(3, 3, 2);
    private final TestCluster cluster = site.cluster;
    private final List<String> keys = new ArrayList<>();

    LastingAuditTest() {
        site.restartWithSmallSizes(1, 2, 3);
        cluster.reason = "a work order";
    }

    @Test
    void aProgramsPutOnAStoreBagIsAuditedOnlyWithAReason() {
        commit(1);
        cluster.reason = "";
        site.commit(1, "b1", "routine");
        assertThat(site.auditedCommits(1, "b1")).isEqualTo(keys);
    }

    @Test
    void aLeaderWithANewDiskAndItsBackupsSayThatTheyLackSomeUntilItHasCopiedTheAudit() {
        commit(300);
        int leader = leader();
        cluster.loses = LastingAuditTest::carriesCopies;
        site.wipe(leader);
        site.start(leader);
        site.waitS(20);
        cluster.runUntil(() -> leader() == leader, 120);
        assertThat(firstPage().getIncomplete()).isTrue();
        assertThat(cluster.status(1).margin().safeToRestart()).containsExactly(TestCluster.name(leader));
        List<BackupPiece> backup = site.backUp(1);
        assertThat(backup.get(backup.size() - 1).getRest().getAuditLackingList())
                .contains("b1");

        site.restart(leader);
        cluster.runUntil(() -> leader() == leader, 120);
        assertThat(firstPage().getIncomplete()).as("after a restart").isTrue();

        cluster.loses = mailbox -> false;
        assertThat(site.auditedCommits(1, "b1")).isEqualTo(keys);
    }

    @Test
    void twoOfThreeMembersKnowThatTheyHaveAllAfterAPowerCut() {
        commit(300);
        site.kill(1, 2, 3);
        site.start(1, 2, 3);
        cluster.loses = LastingAuditTest::carriesCopies;
        site.waitS(10);
        site.kill(3);
        site.waitS(5);
        assertThat(site.auditedCommits(1, "b1")).isEqualTo(keys);
    }

    @Test
    void theAuditMovesWithItsBuildingToThreeOtherCoordinators() {
        commit(300);
        cluster.loses = LastingAuditTest::carriesCopies;
        site.add(1, 4, 5, 6);
        List.of(1, 2, 3)
                .forEach(node -> cluster.await(cluster.node(4).removeCoordinator(TestCluster.name(node), "admin")));
        site.waitS(40);
        assertThat(cluster.status(4).coordinators())
                .as("while nothing can be copied")
                .hasSize(6);
        cluster.loses = mailbox -> false;
        cluster.runUntil(() -> cluster.status(4).coordinators().size() == 3, 120);
        site.kill(1, 2, 3);

        assertThat(site.auditedCommits(4, "b1")).isEqualTo(keys);
        assertThat(cluster.await(cluster.node(4).audit(AuditQuery.getDefaultInstance()))
                        .getRecordsList())
                .extracting(record -> record.getAction().getVerb())
                .startsWith("apply")
                .endsWith("remove-coordinator");
    }

    /** restart-in-a-member-remove-loses-the-audit */
    @Test
    void leavingCoordinatorsThatRestartBeforeTheirAuditIsCopiedAreWaitedFor() {
        moveWithoutCopying();
        site.kill(1, 2, 3);
        cluster.loses = mailbox -> false;
        site.waitS(60);
        site.start(1, 2, 3);
        cluster.runUntil(() -> cluster.status(4).coordinators().size() == 3, 120);
        site.kill(1, 2, 3);

        assertThat(site.auditedCommits(4, "b1")).isEqualTo(keys);
    }

    @Test
    void leavingCoordinatorsThatDieAreGivenUpOnceTheyAreRemovedAgain() {
        moveWithoutCopying();
        site.kill(1, 2, 3);
        cluster.loses = mailbox -> false;
        site.waitS(60);
        assertThat(cluster.status(4).coordinators()).hasSize(6);

        removeTheFirstThree();
        site.waitS(60);

        assertThat(cluster.status(4).coordinators()).hasSize(3);
    }

    private void moveWithoutCopying() {
        commit(300);
        cluster.loses = LastingAuditTest::carriesCopies;
        site.add(1, 4, 5, 6);
        removeTheFirstThree();
        site.waitS(40);
    }

    private void removeTheFirstThree() {
        List.of(1, 2, 3)
                .forEach(node -> cluster.await(cluster.node(4).removeCoordinator(TestCluster.name(node), "admin")));
    }

    @Test
    void aNewClusterGetsTheAuditOfTheCatalogAndOfAFormerBuildingOnceHoweverOftenItIsRestored() {
        site.commit(1, "b2", "before the rename");
        cluster.await(cluster.node(1).apply(Sites.of(1, ""), "ann", "", 0, List.of(), EditWaivers.ALL));
        site.waitS(1_300);
        List<BackupPiece> backup = site.backUp(1);
        cluster.startAgainFrom(TestCluster.ADMIN_SECRET);
        site.restore(1, backup);
        site.restore(1, backup);

        assertThat(Stream.concat(
                                catalogsAudit().stream(),
                                Stream.concat(Stream.of("b1"), cluster.node(1).formerBuildings().stream())
                                        .flatMap(building -> site.audit(1, building).stream()))
                        .sorted(AuditFormat.ORDER))
                .filteredOn(record -> !record.getBuilding().equals("b1")
                        && !record.hasAlarm()
                        && record.getAtUs()
                                < backup.get(backup.size() - 1).getRest().getTakenWallUs())
                .extracting(record -> record.getBuilding() + ":"
                        + record.getAction().getSubject() + record.getDecision().getKey())
                .containsExactly(":site version 1", "b2:before the rename", ":site version 2");
    }

    @Test
    void whatAForcedRecoveryUndidIsMarkedInTheAuditOfTheMembersThatReturn() {
        commit(300);
        site.waitS(2);
        site.kill(3);
        site.apply(1, Sites.of(2, "bag b1/lost"));
        commit(300);
        site.waitS(2);
        site.kill(1, 2);
        site.start(3);
        site.waitS(5);
        site.force(3);
        site.waitS(5);
        site.start(1, 2);
        site.waitS(60);
        site.kill(3);
        site.waitS(5);

        assertThat(site.audit(1, "b1"))
                .filteredOn(AuditRecord::hasDecision)
                .hasSizeGreaterThan(300)
                .allMatch(record -> record.getMayBeUndone()
                        == (keys.indexOf(record.getDecision().getKey()) >= 300));
        assertThat(cluster.await(cluster.node(1).audit(AuditQuery.getDefaultInstance()))
                        .getRecordsList())
                .anyMatch(record -> record.getAction().getUndoesAfterUs() > 1)
                .allMatch(record -> record.getMayBeUndone()
                        == record.getAction().getSubject().equals("site version 2"));
    }

    @Test
    void aLeaderThatFindsAFileDamagedAsItStartsSaysThatItLacksSome() {
        commit(300);
        site.waitS(5);
        int leader = leader();
        cluster.disk(leader)
                .append(Disk.Lane.BULK, largestAuditFile(leader), List.of(ByteBuffer.allocate(1)), failure -> {});
        site.waitS(1);
        cluster.loses = LastingAuditTest::carriesCopies;
        site.restart(leader);
        site.waitS(20);
        cluster.runUntil(() -> leader() == leader, 120);

        assertThat(firstPage().getIncomplete()).isTrue();

        cluster.loses = mailbox -> false;
        assertThat(site.auditedCommits(1, "b1")).isEqualTo(keys);
    }

    @Test
    void aFileThatVanishesUnderALeaderIsFetchedAgain() {
        commit(300);
        site.waitS(5);
        files(leader(), "audit-").forEach(file -> cluster.disk(leader()).delete(Disk.Lane.BULK, file, failure -> {}));
        site.waitS(1);
        assertThat(site.auditedCommits(1, "b1")).isEqualTo(keys);
    }

    @Test
    void theCatalogsRecordsAreRestoredToTheCatalogWhereNothingExpires() {
        List<AuditRecord> saved = catalogsAudit();
        List<BackupPiece> backup = site.backUp(1);
        cluster.startAgainFrom(TestCluster.ADMIN_SECRET);

        site.restore(1, backup);
        site.restore(1, backup);
        List.of(1, 2, 3).forEach(site::restart);

        assertThat(saved).isNotEmpty();
        assertThat(catalogsAudit()).containsAll(saved).doesNotHaveDuplicates();
        assertThat(site.audit(1, "b1")).doesNotContainAnyElementsOf(saved);
    }

    @Test
    void aClockThatIsTenYearsAheadExpiresNothing() {
        site.waitS(15);
        commit(300);
        cluster.wallAheadUs = Duration.ofDays(3_650).toSeconds() * TestCluster.SECOND_US;
        commit(300);
        assertThat(site.auditedCommits(1, "b1")).isEqualTo(keys);
    }

    @Test
    void aNearlyFullDiskGivesUpHistoryAndTrendsButNoAudit() {
        commit(300);
        site.restart(3);
        commit(300);
        site.waitS(10);
        List<String> audit = files(3, "audit-");
        List<String> history = files(3, "history-");
        List<String> trends = files(3, "trends-");
        cluster.disk(3).append(Disk.Lane.BULK, "other", List.of(ByteBuffer.allocate(40 << 20)), failure -> {});
        site.waitS(1);
        cluster.disk(3).setCapacityBytes(cluster.disk(3).usedBytes() + (900 << 10));
        site.waitS(60);

        assertThat(files(3, "history-")).hasSizeLessThan(history.size());
        assertThat(files(3, "trends-")).hasSizeLessThan(trends.size());
        assertThat(files(3, "audit-")).containsAll(audit);
    }

    private List<AuditRecord> catalogsAudit() {
        return cluster.await(cluster.node(1).audit(AuditQuery.getDefaultInstance()))
                .getRecordsList();
    }

    private List<String> files(int node, String prefix) {
        return cluster.disk(node).list().stream()
                .filter(file -> file.startsWith(prefix))
                .toList();
    }

    private String largestAuditFile(int node) {
        return Collections.max(
                files(node, "audit-"),
                Comparator.comparingLong(
                        file -> assertDoesNotThrow(() -> cluster.disk(node).sizeBytes(file))));
    }

    private AuditPage firstPage() {
        return cluster.await(cluster.send(1, "b1", ShardRequest.newBuilder().setAudit(AuditQuery.getDefaultInstance())))
                .getAudit();
    }

    private int leader() {
        return TestCluster.number(Objects.requireNonNullElse(cluster.node(1).leaderOf("b1"), "none-0"));
    }

    private void commit(int count) {
        for (int sent = 0; sent < count; sent++) {
            keys.add("k" + keys.size());
            site.commit(1, "b1", keys.get(keys.size() - 1));
        }
    }

    private static boolean carriesCopies(String mailbox) {
        return mailbox.startsWith("audit/");
    }
}
