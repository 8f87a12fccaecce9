package org.rouse.coordinator.recovery;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.StorePage;

/** Carries the audit into a backup and out of it. A restore only adds to the audit. */
final class AuditBackups {
    private static final String CATALOG = "";

    private final Coordinator coordinator;
    private final Set<String> incomplete = Collections.synchronizedSet(new TreeSet<>());

    AuditBackups(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    static boolean isAudit(StorePage page) {
        return !page.getAudit().isEmpty();
    }

    /** Never empty. Throws {@link MistakeException}. */
    static List<AuditRecord> records(StorePage page) {
        List<AuditRecord> records;
        try {
            records = AuditPage.parseFrom(page.getAudit()).getRecordsList();
        } catch (InvalidProtocolBufferException malformed) {
            records = List.of();
        }
        BackupCheck.require(
                !records.isEmpty()
                        && records.stream()
                                .allMatch(record -> record.getAtUs() > 0
                                        && record.getAtUs() < Long.MAX_VALUE
                                        && record.getKindCase() != AuditRecord.KindCase.KIND_NOT_SET),
                "a page of its audit is malformed");
        return records;
    }

    /** Gives the groups of which it may lack some. A backup is most needed on the day when members are gone, so that does not stop it. */
    CompletableFuture<Set<String>> save(Function<StorePage, CompletableFuture<Void>> pages) {
        return ShardBroadcast.all(Stream.concat(Stream.of(CATALOG), shards()).toList(), group -> save(group, 0, pages))
                .thenApply(saved -> incomplete);
    }

    /**
     * Adds the records that the cluster lacks. Those of a building that has no shard here go to the host's, and so do the catalog's before
     * cluster version 5. Each still names its own building.
     */
    CompletableFuture<?> restore(StorePage page, String host) {
        List<AuditRecord> records = records(page);
        Set<AuditRecord> lacking = new LinkedHashSet<>(records);
        AuditQuery query = AuditQuery.newBuilder()
                .setSinceUs(records.get(0).getAtUs())
                .setUntilUs(records.get(records.size() - 1).getAtUs() + 1)
                .build();
        String keeper = shards().anyMatch(page.getBuilding()::equals) ? page.getBuilding() : host;
        return ShardBroadcast.insist(() -> strikeKnown(keeper, query, lacking)
                .thenCompose(struck -> records.stream().anyMatch(AuditBackups::isOfTheCatalog)
                        ? strikeKnown(CATALOG, query, lacking).thenCompose(known -> giveToTheCatalog(lacking))
                        : CompletableFuture.completedFuture(true))
                .thenCompose(struck -> lacking.isEmpty()
                        ? CompletableFuture.completedFuture(AuditPage.getDefaultInstance())
                        : ask(
                                keeper,
                                ShardRequest.newBuilder()
                                        .setRestoreAudit(AuditPage.newBuilder().addAllRecords(lacking)))));
    }

    /** In a shard they would expire. */
    private CompletableFuture<Boolean> giveToTheCatalog(Set<AuditRecord> lacking) {
        List<AuditRecord> own =
                lacking.stream().filter(AuditBackups::isOfTheCatalog).toList();
        return own.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : coordinator
                        .restoreAudit(AuditPage.newBuilder().addAllRecords(own).build())
                        .thenApply(taken -> lacking.removeIf(AuditBackups::isOfTheCatalog));
    }

    private static boolean isOfTheCatalog(AuditRecord record) {
        return record.getBuilding().equals(CATALOG);
    }

    private CompletableFuture<Boolean> save(
            String group, long sinceUs, Function<StorePage, CompletableFuture<Void>> pages) {
        return read(group, AuditQuery.newBuilder().setSinceUs(sinceUs).build()).thenCompose(page -> {
            if (page.getIncomplete()) {
                incomplete.add(group.equals(CATALOG) ? Directories.CATALOG : group);
            }
            CompletableFuture<Void> taken = page.getRecordsCount() == 0
                    ? CompletableFuture.completedFuture(null)
                    : pages.apply(StorePage.newBuilder()
                            .setBuilding(group)
                            .setAudit(page.toBuilder().clearNextUs().build().toByteString())
                            .build());
            return taken.thenCompose(done -> page.getNextUs() == 0
                    ? CompletableFuture.completedFuture(true)
                    : save(group, page.getNextUs(), pages));
        });
    }

    private CompletableFuture<Boolean> strikeKnown(String group, AuditQuery query, Set<AuditRecord> lacking) {
        return read(group, query).thenCompose(known -> {
            known.getRecordsList().forEach(lacking::remove);
            return known.getNextUs() == 0
                    ? CompletableFuture.completedFuture(true)
                    : strikeKnown(
                            group,
                            query.toBuilder().setSinceUs(known.getNextUs()).build(),
                            lacking);
        });
    }

    private CompletableFuture<AuditPage> read(String group, AuditQuery query) {
        return group.equals(CATALOG)
                ? coordinator.audit(query)
                : ask(group, ShardRequest.newBuilder().setAudit(query));
    }

    private CompletableFuture<AuditPage> ask(String building, ShardRequest.Builder request) {
        return ShardBroadcast.ask(coordinator, building, request).thenApply(ShardReply::getAudit);
    }

    private Stream<String> shards() {
        return Stream.concat(coordinator.buildings().stream(), coordinator.formerBuildings().stream())
                .distinct();
    }
}
