package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.plans.CompiledSite;
import org.rouse.coordinator.plans.Packing;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.messages.proto.BuildingPlan;

/**
 * Where the catalog's numbers start, at a founding and after it has been forced. Nodes, gateways and shards take only what has
 * a higher version than they know, so each start is above any that they may have seen.
 */
final class Lineage {
    /** More changes, and more sites, than a forced catalog can have lost without any node that is up knowing of them. */
    private static final long LOST_DIRECTORIES = 1 << 20;

    private static final long LOST_SITES = 1_000;

    private Lineage() {}

    /** If an older release is among the founders, the identity waits for its upgrade. */
    static Directory founded(Directory founding, CatalogHost host, long wallUs) {
        Directory.Builder first = founding.toBuilder().setVersion(dated(wallUs));
        boolean allKnowIt = host.release().newestVersion() >= ClusterVersions.LINEAGE
                && founding.getCoordinatorsList().stream()
                        .map(seat -> host.heartbeat(seat.getNode()))
                        .filter(Objects::nonNull)
                        .allMatch(beat -> beat.getNewestVersion() >= ClusterVersions.LINEAGE);
        if (allKnowIt) {
            first.setClusterVersion(ClusterVersions.LINEAGE).setCluster(ClusterIds.atFounding(host.randomId()));
        }
        return first.build();
    }

    static Directory upgraded(Directory directory, int version, CatalogHost host) {
        Directory.Builder next = directory.toBuilder().setClusterVersion(version);
        if (version >= ClusterVersions.LINEAGE && directory.getCluster() == 0) {
            next.setCluster(ClusterIds.atUpgrade(host.randomId()));
        }
        return next.build();
    }

    /** Notes which shards have had a leader. */
    static Directory withFoundings(Directory directory, Predicate<String> hasBeenLed) {
        if (ClusterVersions.of(directory) < ClusterVersions.LINEAGE) {
            return directory;
        }
        Directory next = directory;
        for (int i = 0; i < directory.getShardsCount(); i++) {
            Placement shard = directory.getShards(i);
            if (!shard.getFounded() && hasBeenLed.test(shard.getGroup())) {
                next = next.toBuilder()
                        .setShards(i, shard.toBuilder().setFounded(true))
                        .build();
            }
        }
        return next;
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
                        .setWho("an operator")
                        .setWhy("recovery was forced; these are the files of version " + last.getVersion()))
                .addAllCells(state.book())
                .build();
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
                plans.add(Packing.pack(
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
                plans.add(Packing.pack(
                        Packing.plan(plan).toBuilder().setVersion(version).build()));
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
