package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.plans.CompiledSite;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingPlan;

/**
 * Where the catalog's numbers start, at a founding and after it has been forced. Nodes, gateways and shards take only what has
 * a higher version than they know, so each start is above any that they may have seen.
 */
final class CatalogEpochs {
    /** More changes, and more sites, than a forced catalog can have lost without any node that is up knowing of them. */
    private static final long LOST_DIRECTORIES = 1 << 20;

    private static final long LOST_SITES = 1_000;

    private static final String FORCER = "an operator";

    private CatalogEpochs() {}

    /** At the newest version that the founders who are up all know. */
    static Directory founded(Directory founding, CatalogHost host, long wallUs) {
        int version = founding.getCoordinatorsList().stream()
                .map(seat -> host.heartbeat(seat.getNode()))
                .filter(Objects::nonNull)
                .mapToInt(Heartbeat::getNewestVersion)
                .reduce(host.release().newestVersion(), Math::min);
        Directory first = founding.toBuilder()
                .setVersion(dated(wallUs))
                .setClusterVersion(version)
                .setCluster(ClusterIds.atFounding(host.randomId()))
                .build();
        for (Seat seat : founding.getCoordinatorsList()) {
            first = Places.withPlace(first, seat.getNode(), host.listedPlace(seat.getNode()));
        }
        return first;
    }

    /** At the newest version that every coordinator knows. The identity waits until each has shown what its disk is known by. */
    static Directory upgraded(CatalogState state, CatalogHost host) {
        Directory directory = state.directory();
        int version = ClusterVersions.knownToAll(directory, host);
        if (!Release.worksBeside(version) || directory.getVersion() == 0) {
            return directory;
        }
        Directory.Builder next =
                directory.toBuilder().setClusterVersion(Math.max(version, ClusterVersions.of(directory)));
        long cluster = directory.getCluster();
        if (cluster != 0 && (!ClusterIds.isOfAnUpgrade(cluster) || directory.getOwnMarksCount() > 0)) {
            return next.build();
        }
        Set<Long> marks = new TreeSet<>();
        state.sites().forEach(site -> marks.add(site.getAtUs()));
        for (Seat seat : directory.getCoordinatorsList()) {
            Heartbeat beat = Objects.requireNonNullElse(host.heartbeat(seat.getNode()), Heartbeat.getDefaultInstance());
            marks.add(beat.getCluster() == 0 ? beat.getMark() : beat.getCluster());
        }
        return marks.contains(0L)
                ? directory
                : next.setCluster(cluster != 0 ? cluster : ClusterIds.atUpgrade(host.randomId()))
                        .addAllOwnMarks(marks)
                        .build();
    }

    /** Notes which shards have had a leader, and leaves those that cannot begin to their living founders. */
    static Directory withFoundings(Directory directory, CatalogHost host, Predicate<String> isUp) {
        Directory next = directory;
        for (int i = 0; i < directory.getShardsCount(); i++) {
            Placement shard = directory.getShards(i);
            if (!shard.getFounded()) {
                Placement noted = host.leaderTerm(shard.getGroup()) > 0 || wasLeftHalfFounded(shard, host, isUp)
                        ? shard.toBuilder().setFounded(true).build()
                        : withoutDeadFounders(shard, host, isUp);
                next = next.toBuilder().setShards(i, noted).build();
            }
        }
        return next;
    }

    /**
     * A first commit is on the disks of a recovery quorum, which shares two members with a majority. So a majority with empty logs
     * shows that there has been none. Nor can one follow under the former founders without their terms and logs showing it.
     */
    private static Placement withoutDeadFounders(Placement shard, CatalogHost host, Predicate<String> isUp) {
        Placement fewer = Directories.foundedByTheLiving(shard, isUp);
        boolean isAsPlaced = shard.getDepartedCount() == 0 && shard.getFoundersCount() >= shard.getWantedCount();
        return isAsPlaced && fewer.getFoundersList().stream().allMatch(node -> logEnd(host.heartbeat(node), shard) == 0)
                ? fewer
                : shard;
    }

    /** One of three has died, or its disk hangs, after electing a leader that has yet to serve. The other two can go on once that founding stands. */
    private static boolean wasLeftHalfFounded(Placement shard, CatalogHost host, Predicate<String> isUp) {
        List<Heartbeat> living = shard.getFoundersList().stream()
                .filter(isUp)
                .map(host::heartbeat)
                .filter(Objects::nonNull)
                .toList();
        return shard.getFoundersCount() == 3
                && living.size() == 2
                && living.stream()
                        .anyMatch(beat -> logEnd(beat, shard) > 0
                                || beat.getHalfFoundedList().contains(shard.getGroup()));
    }

    /** Negative unless the node says that it has a replica without a leader. */
    private static long logEnd(@Nullable Heartbeat beat, Placement shard) {
        return beat == null
                ? -1
                : beat.getLeaderlessList().stream()
                        .filter(replica -> replica.getGroup().equals(shard.getGroup()))
                        .mapToLong(Leaderless::getLastIndex)
                        .findFirst()
                        .orElse(-1);
    }

    /** The nodes' copy may be newer than the forced log's, and then has revocations and moves that must not be undone. */
    static Directory forced(Directory logged, Directory copy, long wallUs) {
        Directory newest = copy.getVersion() > logged.getVersion() ? copy : logged;
        return newest.toBuilder()
                .setVersion(Math.max(newest.getVersion() + LOST_DIRECTORIES, dated(wallUs)))
                .setSiteVersion(newest.getSiteVersion() == 0 ? 0 : newest.getSiteVersion() + LOST_SITES)
                .build();
    }

    /** The last site that the log has, under its new number. No shard is touched, since one may be serving a later site. */
    static @Nullable SiteChange renumbered(CatalogState state, long version, long wallUs) {
        List<StoredSite> sites = state.sites();
        if (sites.isEmpty()) {
            return null;
        }
        StoredSite last = sites.get(sites.size() - 1);
        return SiteChange.newBuilder()
                .setSite(last.toBuilder()
                        .setVersion(version)
                        .setAtUs(wallUs)
                        .setBase(last.getVersion())
                        .setWho(FORCER)
                        .setWhy("recovery was forced; these are the files of version " + last.getVersion()))
                .addAllCells(state.book())
                .build();
    }

    /** Whether {@link #renumbered} made it. */
    static boolean isForced(StoredSite site) {
        return site.getWho().equals(FORCER) && site.getVersion() >= site.getBase() + LOST_SITES;
    }

    /** Whether no site has been applied since the catalog was forced, so that shards may have plans which it lacks. */
    static boolean isUnsettled(CatalogState state) {
        List<StoredSite> sites = state.sites();
        int last = sites.size() - 1;
        return last < 0
                ? state.directory().getSiteVersion() > 0
                : last > 0 && sites.get(last).getVersion() > sites.get(last - 1).getVersion() + 1;
    }

    /** With an empty one for each shard that only a lost site had, so that the next site gives it a plan too. */
    static List<StoredPlan> plansOfAllShards(CatalogState state) {
        List<StoredPlan> plans = new ArrayList<>(state.plans());
        Set<String> planned = buildings(plans);
        for (Placement shard : state.directory().getShardsList()) {
            if (!planned.contains(shard.getGroup())) {
                plans.add(Compression.pack(
                        BuildingPlan.newBuilder().setBuilding(shard.getGroup()).build()));
            }
        }
        return plans;
    }

    /** Counts every plan as changed. */
    static CompiledSite withEveryPlan(CompiledSite site, List<StoredPlan> earlier, long version) {
        List<StoredPlan> plans = new ArrayList<>(site.changedPlans());
        Set<String> changed = buildings(plans);
        for (StoredPlan plan : earlier) {
            if (!changed.contains(plan.getBuilding())) {
                plans.add(Compression.pack(
                        Compression.plan(plan).toBuilder().setVersion(version).build()));
            }
        }
        return new CompiledSite(plans, site.book(), site.cells());
    }

    private static Set<String> buildings(List<StoredPlan> plans) {
        return plans.stream().map(StoredPlan::getBuilding).collect(Collectors.toSet());
    }

    private static long dated(long wallUs) {
        return Math.max(0, wallUs / 1_000);
    }
}
