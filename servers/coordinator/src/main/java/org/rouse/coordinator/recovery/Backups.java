package org.rouse.coordinator.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.OutOfReachException;
import org.rouse.coordinator.SiteRevision;
import org.rouse.coordinator.UnavailableException;
import org.rouse.coordinator.plans.DepartedUnits;
import org.rouse.messages.ActionLog;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.Revocations;
import org.rouse.messages.proto.StorePage;
import org.rouse.messages.proto.Unit;
import org.rouse.site.SiteFiles;

/** Takes a backup of a running cluster, and restores one. */
public final class Backups {

    private final Coordinator coordinator;

    public Backups(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /**
     * Hands over each page, and then gives the rest. Fails with an {@link UnavailableException} if it was disturbed, and is
     * then worth asking for again.
     */
    public CompletableFuture<Backup> take(long wallUs, Function<StorePage, CompletableFuture<Void>> pages) {
        return take(wallUs, format -> {}, pages);
    }

    /** The same, and first says which format it needs. One from the middle of an upgrade must suit the old release too. */
    public CompletableFuture<Backup> take(
            long wallUs, IntConsumer format, Function<StorePage, CompletableFuture<Void>> pages) {
        return coordinator.versions().thenCompose(sites -> {
            long version = newest(sites);
            if (version == 0) {
                throw new MistakeException("the cluster has no site, so there is nothing to back up");
            }
            if (coordinator.mayLackBuildings() || coordinator.siteVersion() != version) {
                throw new UnavailableException("this node has yet to catch up with the site; ask again");
            }
            Backup.Builder backup = Backup.newBuilder().setTakenWallUs(wallUs).setSiteVersion(version);

            return coordinator
                    .source(version)
                    .thenCompose(files -> {
                        backup.putAllFiles(files.files());
                        return coordinator.departedUnits();
                    })
                    .thenCompose(departed -> {
                        backup.addAllDeparted(departed);
                        return coordinator.planVersions();
                    })
                    .thenCompose(wanted -> new ConsistentCut(new ShardBroadcast(coordinator, coordinator.buildings()))
                            .imagesOf(wanted))
                    .thenCompose(images ->
                            formatOf(images.values()).thenAccept(format::accept).thenApply(told -> images))
                    .thenCompose(images -> version().thenCompose(after -> {
                        if (!after.equals(version)) {
                            throw new UnavailableException("the site changed during the backup; ask again");
                        }
                        backup.setEarliestWallUs(RestoredEpoch.earliestWallUs(sites, images.values(), wallUs));
                        return ShardBroadcast.all(
                                images.keySet(), building -> fetch(requireNonNull(images.get(building)), 0, pages));
                    }))
                    .thenCompose(images -> {
                        backup.addAllBuildings(images.values());
                        // One that is in both lists has left during the backup.
                        List<String> former = coordinator.formerBuildings().stream()
                                .filter(building -> !images.containsKey(building))
                                .toList();
                        return ShardBroadcast.all(former, building -> remainsOf(building, pages));
                    })
                    .thenCompose(former -> new AuditBackups(coordinator)
                            .save(pages)
                            .thenApply(backup::addAllAuditLacking)
                            .thenApply(saved -> former))
                    .thenApply(former -> backup.addAllFormerBuildings(former.values().stream()
                                    .flatMap(Optional::stream)
                                    .toList())
                            .setRevocations(coordinator.revocations())
                            .build());
        });
    }

    /** Of a building that has left the site. Empty if it has only a part of another backup. Its audit too needs a shard to go back to. */
    private CompletableFuture<Optional<BuildingImage>> remainsOf(
            String building, Function<StorePage, CompletableFuture<Void>> pages) {

        return ShardBroadcast.order(coordinator, building, Mend.newBuilder().setImage(true))
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> failure.getCause() instanceof MistakeException
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(saved -> saved.isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : fetch(saved.get(), 0, pages).thenApply(Optional::of));
    }

    /** The cluster's version, of which a shard may have heard before this node. */
    private CompletableFuture<Integer> formatOf(Collection<Mended> images) {
        return coordinator
                .status()
                .thenApply(status -> images.stream()
                                .allMatch(saved ->
                                        Release.CURRENT.isReadableAt(status.clusterVersion(), saved.getImage()))
                        ? status.clusterVersion()
                        : BackupWriter.FORMAT);
    }

    /**
     * Leaves the backup's buildings paused, in a new epoch, with its site and its bags. They are paused before the site
     * changes, so that no rule fires on it and no gateway is given an epoch that the lost cluster gave out. If it fails
     * before the site changes, those that were serving resume by themselves. If it fails later they stay paused, and it can be asked for again.
     */
    public CompletableFuture<Map<String, Mended>> restore(
            Backup backup, Supplier<CompletableFuture<BackupPiece>> pieces, String who) {
        return restore(backup, pieces, who, backup.getTakenWallUs());
    }

    /** The same, given the present time. The new epoch is later, whatever the leaders' clocks say. */
    public CompletableFuture<Map<String, Mended>> restore(
            Backup backup, Supplier<CompletableFuture<BackupPiece>> pieces, String who, long wallUs) {
        Map<String, BuildingImage> images = new HashMap<>();
        Stream.concat(backup.getBuildingsList().stream(), backup.getFormerBuildingsList().stream())
                .forEach(image -> images.put(
                        image.getBuilding(), BackupAging.aged(image, wallUs - backup.getTakenWallUs(), wallUs)));
        List<String> buildings = backup.getBuildingsList().stream()
                .map(BuildingImage::getBuilding)
                .toList();
        List<String> former = backup.getFormerBuildingsList().stream()
                .map(BuildingImage::getBuilding)
                .toList();
        List<Unit> inSite = backup.getBuildingsList().stream()
                .flatMap(image -> image.getDevicesList().stream())
                .map(BuildingImage.Device::getUnit)
                .toList();
        List<Unit> units = DepartedUnits.toRestore(inSite, backup.getDepartedList(), buildings);
        String why = "restoring a backup of version " + backup.getSiteVersion();
        Pause pause = Pause.newBuilder()
                .setBy(who)
                .setWhy(why)
                .setEpoch(RestoredEpoch.toPass(backup, wallUs) + 1)
                .build();
        SiteFiles files = SiteFiles.of(backup.getFilesMap());
        Supplier<CompletableFuture<InstalledSite>> apply =
                () -> coordinator.apply(files, who, why, 0, units, EditWaivers.ALL);
        return checkCluster(backup, images.keySet())
                .thenCompose(readable -> revokeAgain(backup.getRevocations(), who))
                .thenCompose(revoked -> makeShards(buildings, former, who))
                .thenCompose(made -> made
                        ? CompletableFuture.completedFuture(pause)
                        : coordinator.check(files, units).thenApply(checked -> pause.toBuilder()
                                .setLapses(true)
                                .build()))
                .thenCompose(first -> new RecoveryOrders(coordinator).pause(withShards(buildings, former), first))
                .thenCompose(found -> addFormer(
                                found,
                                former,
                                pause,
                                rooms -> coordinator.apply(
                                        withRoomFor(rooms, files), who, why, 0, units, EditWaivers.ALL))
                        .thenCompose(paused -> load(paused, apply, pieces, images, who))
                        .thenCompose(this::tellAllLoaded)
                        .thenCompose(loaded -> resumeFormer(loaded, former, who))
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(afterPausing(failure))));
    }

    /** Leaves alone the buildings that an earlier try of the same order has loaded. Gives the answers of all. */
    private CompletableFuture<Map<String, Mended>> load(
            Map<String, Mended> paused,
            Supplier<CompletableFuture<InstalledSite>> apply,
            Supplier<CompletableFuture<BackupPiece>> pieces,
            Map<String, BuildingImage> images,
            String who) {
        Map<String, Mended> left = new LinkedHashMap<>(paused);
        if (left.values().removeIf(Mended::getRestoredAlready) && left.isEmpty()) {
            return CompletableFuture.completedFuture(paused);
        }
        return applyWithLoadsOwed(apply, left)
                .thenCompose(applied -> loadPages(pieces, left))
                .thenCompose(pages -> ShardBroadcast.all(
                        paused.keySet(),
                        building -> left.containsKey(building)
                                ? insist(
                                        building,
                                        Mend.newBuilder().setBy(who).setLoad(requireNonNull(images.get(building))),
                                        left)
                                : CompletableFuture.completedFuture(requireNonNull(paused.get(building)))));
    }

    /** Until then, no rule believes another building's bags. */
    private CompletableFuture<Map<String, Mended>> tellAllLoaded(Map<String, Mended> loaded) {
        Map<String, Mended> waiting = new LinkedHashMap<>(loaded);
        waiting.values().removeIf(answer -> !answer.getPause().getOthersLoading());
        return owe(waiting, found -> false).thenApply(told -> loaded);
    }

    /** A cluster that has a site of its own may never have had a former building. */
    private List<String> withShards(List<String> buildings, List<String> former) {
        return Stream.concat(
                        buildings.stream(),
                        former.stream()
                                .filter(building -> coordinator.buildings().contains(building)
                                        || coordinator.formerBuildings().contains(building)))
                .toList();
    }

    /** Only a site makes a shard, so the former buildings that have none are in one for a moment. Gives all that are paused. */
    private CompletableFuture<Map<String, Mended>> addFormer(
            Map<String, Mended> paused,
            List<String> former,
            Pause pause,
            Function<List<String>, CompletableFuture<InstalledSite>> applyWith) {
        List<String> lacking = former.stream()
                .filter(building -> !paused.containsKey(building))
                .toList();
        if (lacking.isEmpty() || paused.values().stream().anyMatch(Mended::getRestoredAlready)) {
            return CompletableFuture.completedFuture(paused);
        }
        return applyWithLoadsOwed(() -> applyWith.apply(lacking), paused)
                .thenCompose(applied -> new RecoveryOrders(coordinator).pause(lacking, pause))
                .thenCompose(added -> {
                    Map<String, Mended> all = new LinkedHashMap<>(paused);
                    all.putAll(added);
                    return owe(all, found -> true);
                });
    }

    private static SiteFiles withRoomFor(List<String> buildings, SiteFiles site) {
        Map<String, String> files = new HashMap<>(site.files());
        files.merge(
                "rules/restoring.rules",
                buildings.stream()
                        .map(building -> "bag " + building + "/restoring\n")
                        .collect(joining()),
                (own, added) -> added + own);
        return SiteFiles.of(files);
    }

    /** They have no device to compare. Gives the others. */
    private CompletableFuture<Map<String, Mended>> resumeFormer(
            Map<String, Mended> loaded, List<String> former, String who) {
        Map<String, Mended> others = new LinkedHashMap<>(loaded);
        others.keySet().removeAll(Set.copyOf(former));
        return ShardBroadcast.all(
                        former.stream()
                                .filter(building -> loaded.getOrDefault(building, Mended.getDefaultInstance())
                                        .hasPause())
                                .toList(),
                        building ->
                                insist(building, Mend.newBuilder().setBy(who).setResume(true), loaded))
                .thenApply(resumed -> others);
    }

    /** No building may resume with the backup's site and without its bags. If the site is not changed, each is left as it was found. */
    private CompletableFuture<InstalledSite> applyWithLoadsOwed(
            Supplier<CompletableFuture<InstalledSite>> apply, Map<String, Mended> paused) {
        return version().thenCompose(before -> owe(paused, found -> true)
                .exceptionallyCompose(failure -> giveUp(paused, failure))
                .thenCompose(owed -> apply.get()
                        .exceptionallyCompose(failure -> isRefusal(failure)
                                ? version()
                                        .thenCompose(after -> after.equals(before)
                                                ? giveUp(paused, failure)
                                                : CompletableFuture.failedFuture(failure))
                                : CompletableFuture.failedFuture(failure))));
    }

    /** After any other failure, the edit may yet be made. */
    private static boolean isRefusal(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof MistakeException || cause instanceof OutOfReachException;
    }

    /** Frees each building that can be reached, and then fails. */
    private <T> CompletableFuture<T> giveUp(Map<String, Mended> paused, Throwable failure) {
        return owe(paused, Pause::getLoadOwed)
                .exceptionally(unreached -> Map.of())
                .thenCompose(lifted -> CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Map<String, Mended>> owe(Map<String, Mended> paused, Predicate<Pause> owes) {
        return ShardBroadcast.all(
                paused.keySet(),
                building -> insist(
                        building,
                        Mend.newBuilder()
                                .setOweLoad(owes.test(
                                        requireNonNull(paused.get(building)).getPause())),
                        paused));
    }

    /** A mistake says that nothing has changed. */
    private static Throwable afterPausing(Throwable failure) {
        return failure.getCause() instanceof MistakeException mistake
                ? new UnavailableException(
                        "the restore has left its buildings paused, unless it changed nothing: " + mistake.getMessage())
                : failure;
    }

    /** What a backup of a release before 0.3.0 does not hold, or one that was taken while a leader had yet to copy the audit. */
    public static List<String> lacks(Backup backup) {
        List<String> lacks = new ArrayList<>();
        if (!backup.getBuildingsList().stream().allMatch(BuildingImage::hasOversight)) {
            lacks.addAll(List.of(
                    "timed holds", "disabled rules", "open alarms", "the devices' health", "the answers for keys"));
        }
        if (!backup.hasRevocations()) {
            lacks.add("revocations");
        }
        backup.getAuditLackingList().forEach(group -> lacks.add("some of the audit of " + group));
        return lacks;
    }

    /** A building that the status lacks has to answer first, or the others would be paused for a restore that cannot succeed. */
    private CompletableFuture<Map<String, Mended>> checkCluster(Backup backup, Set<String> saved) {
        return coordinator.status().thenCompose(status -> {
            if (!backup.getBuildingsList().stream()
                    .allMatch(image -> Release.CURRENT.isReadableAt(status.clusterVersion(), image))) {
                throw new UnavailableException(
                        "not every coordinator is known to read this backup; start or upgrade them all, or remove those that are gone");
            }
            List<String> silent = status.buildings().stream()
                    .filter(building -> building.status() == null && saved.contains(building.name()))
                    .map(ClusterStatus.Building::name)
                    .toList();
            return new RecoveryOrders(coordinator).compare(silent, false);
        });
    }

    private CompletableFuture<Void> revokeAgain(Revocations revocations, String who) {
        return revocations.equals(Revocations.getDefaultInstance())
                ? CompletableFuture.completedFuture(null)
                : coordinator.restoreRevocations(revocations, who);
    }

    private CompletableFuture<BuildingImage> fetch(
            Mended frozen, int number, Function<StorePage, CompletableFuture<Void>> pages) {
        return page(frozen, number).thenCompose(page -> pages.apply(page)
                .thenCompose(taken -> page.getLast()
                        ? CompletableFuture.completedFuture(frozen.getImage().toBuilder()
                                .setPages(number + 1)
                                .build())
                        : fetch(frozen, number + 1, pages)));
    }

    private CompletableFuture<StorePage> page(Mended frozen, int number) {
        Mend.Fetch.Builder wanted =
                Mend.Fetch.newBuilder().setTicket(frozen.getTicket()).setNumber(number);
        return ShardBroadcast.order(
                        coordinator,
                        frozen.getImage().getBuilding(),
                        Mend.newBuilder().setFetch(wanted))
                .thenApply(Mended::getPage);
    }

    private CompletableFuture<Void> loadPages(
            Supplier<CompletableFuture<BackupPiece>> pieces, Map<String, Mended> paused) {
        return pieces.get().thenCompose(piece -> {
            String building = piece.getPage().getBuilding();
            if (!piece.hasPage()) {
                return CompletableFuture.completedFuture(null);
            }
            if (AuditBackups.isAudit(piece.getPage())) {
                return new AuditBackups(coordinator)
                        .restore(piece.getPage(), paused.keySet().iterator().next())
                        .thenCompose(added -> loadPages(pieces, paused));
            }
            return paused.containsKey(building)
                    ? insist(building, Mend.newBuilder().setLoadPage(piece.getPage()), paused)
                            .thenCompose(loaded -> loadPages(pieces, paused))
                    : loadPages(pieces, paused);
        });
    }

    private CompletableFuture<Mended> insist(String building, Mend.Builder order, Map<String, Mended> paused) {
        order.setEpoch(requireNonNull(paused.get(building)).getPause().getEpoch());
        return ShardBroadcast.insist(() -> ShardBroadcast.order(coordinator, building, order));
    }

    /** A cluster that has never had a site gets one with the buildings and nothing in them. Tells whether it was such a one. */
    private CompletableFuture<Boolean> makeShards(List<String> buildings, List<String> former, String who) {
        return version().thenCompose(version -> {
            if (version == 0) {
                SiteFiles empty = withRoomFor(
                        Stream.concat(buildings.stream(), former.stream()).toList(),
                        SiteFiles.of(Map.of(
                                SiteFiles.GATEWAYS,
                                "gateway,backup\n",
                                SiteFiles.DEVICES,
                                "device,gateway,wake_period_s,on_demand\n",
                                SiteFiles.POINTS,
                                "device,point,role,type\n")));
                return coordinator
                        .apply(empty, who, ActionLog.AFTER_A_LOST_CLUSTER)
                        .thenApply(applied -> {
                            if (!coordinator.buildings().containsAll(buildings)) {
                                throw new UnavailableException("this node has yet to hear of the shards; ask again");
                            }
                            return true;
                        });
            }
            List<String> missing = buildings.stream()
                    .filter(building -> !coordinator.buildings().contains(building))
                    .toList();
            if (!missing.isEmpty()) {
                throw new MistakeException("the site in force lacks the buildings " + missing
                        + "; declare a bag in each and apply that, or restore into a cluster that has no site");
            }
            return CompletableFuture.completedFuture(false);
        });
    }

    private CompletableFuture<Long> version() {
        return coordinator.versions().thenApply(Backups::newest);
    }

    private static long newest(List<SiteRevision> sites) {
        return sites.isEmpty() ? 0 : sites.get(sites.size() - 1).version();
    }
}
