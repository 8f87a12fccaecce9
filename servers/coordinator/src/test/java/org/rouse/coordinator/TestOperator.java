package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.name;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.replication.LogSizes;
import org.rouse.site.SiteFiles;

/** What an operator does to a {@link TestCluster}, and sees of it. */
final class TestOperator {
    final TestCluster cluster;

    TestOperator(int coordinators, int replicas, int buildings) {
        this(new TestCluster(coordinators, replicas), buildings);
    }

    TestOperator(TestCluster cluster, int buildings) {
        this.cluster = cluster;
        apply(1, Sites.of(buildings, ""));
    }

    TestOperator(List<String> places, SiteFiles site) {
        cluster = new TestCluster(3, places);
        apply(1, site);
    }

    InstalledSite apply(int via, SiteFiles site) {
        return cluster.await(cluster.node(via).apply(site, "ann", "a test"));
    }

    void waitS(double seconds) {
        cluster.clock.advance((long) (seconds * TestCluster.SECOND_US));
    }

    void kill(int... nodes) {
        IntStream.of(nodes).forEach(cluster::kill);
    }

    void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
    }

    void wipe(int... nodes) {
        kill(nodes);
        IntStream.of(nodes).forEach(node -> cluster.disk(node).wipe());
    }

    void add(int via, int... nodes) {
        for (int node : nodes) {
            cluster.start(node);
            cluster.await(cluster.node(via).addCoordinator(name(node), "admin"));
        }
    }

    void remove(int via, int node) {
        cluster.await(cluster.node(via).removeCoordinator(name(node), "admin"));
        cluster.runUntil(
                () -> cluster.status(via).coordinators().stream()
                        .noneMatch(seat -> seat.name().equals(name(node))),
                120);
    }

    List<String> force(int node) {
        return cluster.await(cluster.node(node).forceRecovery());
    }

    void resume(int via, String building) {
        RecoveryOrders repairs = new RecoveryOrders(cluster.node(via));
        cluster.await(repairs.compare(List.of(building), true))
                .forEach((name, found) ->
                        cluster.await(repairs.resume(name, found.getPause().getEpoch(), "admin")));
    }

    /** The pages, and then the rest. */
    List<BackupPiece> backUp(int via) {
        List<BackupPiece> pieces = new ArrayList<>();
        Backup rest = cluster.await(new Backups(cluster.node(via)).take(cluster.clock.wallUs(), page -> {
            pieces.add(BackupPiece.newBuilder().setPage(page).build());
            return CompletableFuture.completedFuture(null);
        }));
        pieces.add(BackupPiece.newBuilder().setRest(rest).build());
        return pieces;
    }

    void restore(int via, List<BackupPiece> backup) {
        Iterator<BackupPiece> pieces = backup.iterator();
        cluster.await(new Backups(cluster.node(via))
                .restore(
                        backup.get(backup.size() - 1).getRest(),
                        () -> CompletableFuture.completedFuture(pieces.next()),
                        "ann"));
    }

    /** Starts each again, in turn, with snapshots and log files so small that a short test meets them. */
    void restartWithSmallSizes(int... nodes) {
        cluster.logSizes = new LogSizes(4 << 10, 16 << 10, 200_000, 8 << 10);
        for (int node : nodes) {
            restart(node);
        }
    }

    void restart(int node) {
        kill(node);
        waitS(2);
        start(node);
        cluster.runUntil(cluster.node(node)::hasRejoined, 30);
        waitS(1);
    }

    ShardReply put(int via, String building, String key) {
        return cluster.await(cluster.submit(via, building, key, "put " + building + "/notes (\"" + key + "\")"));
    }

    static boolean isCommitted(ShardReply reply) {
        return reply.getAnswer().getDecision().getOutcome() == Outcome.COMMITTED;
    }

    void commit(int via, String building, String... keys) {
        for (String key : keys) {
            assertThat(put(via, building, key)).matches(TestOperator::isCommitted, "committed");
        }
    }

    boolean hasBag(int via, String bag) {
        return read(via, bag).getContents().getBagsCount() > 0;
    }

    long notes(int via, String building) {
        ShardReply reply = read(via, building + "/notes");
        assertThat(reply.hasContents()).as("%s", reply).isTrue();
        return reply.getContents().getBags(0).getSize();
    }

    private ShardReply read(int via, String bag) {
        ShardRequest.Builder read = ShardRequest.newBuilder()
                .setRead(ReadBag.newBuilder().setBag(bag).setLimit(1));
        return cluster.await(cluster.send(via, bag.substring(0, bag.indexOf('/')), read));
    }

    /** The keys of the commits, oldest first. */
    List<String> history(int via, String building, Recall.Builder recall) {
        List<String> keys = new ArrayList<>();
        do {
            ShardReply reply = cluster.await(
                    cluster.send(via, building, ShardRequest.newBuilder().setRecall(recall)));
            assertThat(reply.hasDecisions()).as("%s", reply).isTrue();
            assertThat(reply.getDecisions().getMissed())
                    .as("decisions that no member has")
                    .isZero();
            reply.getDecisions().getDecisionsList().stream()
                    .filter(decision -> decision.getOutcome() == Outcome.COMMITTED)
                    .forEach(decision -> keys.add(decision.getKey()));
            recall.setBefore(reply.getDecisions().getCursor());
        } while (recall.getBefore() != 0);
        Collections.reverse(keys);
        return keys;
    }

    /** A building's whole audit, oldest first, in small pages. It waits for a leader that has it all. */
    List<AuditRecord> audit(int via, String building) {
        List<AuditRecord> records = new ArrayList<>();
        AuditQuery.Builder query = AuditQuery.newBuilder().setLimit(50);
        cluster.runUntil(
                () -> {
                    ShardReply reply = cluster.await(cluster.send(
                            via, building, ShardRequest.newBuilder().setAudit(query)));
                    if (!reply.hasAudit() || reply.getAudit().getIncomplete()) {
                        return false;
                    }
                    records.addAll(reply.getAudit().getRecordsList());
                    return query.setSinceUs(reply.getAudit().getNextUs()).getSinceUs() == 0;
                },
                60);
        return records;
    }

    List<String> auditedCommits(int via, String building) {
        return audit(via, building).stream()
                .map(AuditRecord::getDecision)
                .filter(decision -> decision.getOutcome() == Outcome.COMMITTED)
                .map(Decision::getKey)
                .toList();
    }

    String buildingOn(int... nodes) {
        List<String> names = IntStream.of(nodes).mapToObj(TestCluster::name).toList();
        return cluster.node(1).buildings().stream()
                .filter(building -> cluster.node(1).membersOf(building).containsAll(names))
                .findFirst()
                .orElseThrow();
    }
}
