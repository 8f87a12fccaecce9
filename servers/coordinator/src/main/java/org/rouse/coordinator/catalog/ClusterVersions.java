package org.rouse.coordinator.catalog;

import java.util.List;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Release;

/** The cluster version that is in force, and when it may rise. See {@link Release}. */
public final class ClusterVersions {

    private ClusterVersions() {}

    public static int of(Directory directory) {
        return Math.max(Release.FIRST_ROLLING_VERSION, directory.getClusterVersion());
    }

    /** The newest that every coordinator says it knows. One that is down may come back as it was, so it counts as zero. */
    static int knownToAll(Directory directory, CatalogHost host) {
        return directory.getCoordinatorsList().stream()
                .mapToInt(seat -> {
                    Heartbeat beat = host.heartbeat(seat.getNode());
                    return beat == null ? 0 : beat.getNewestVersion();
                })
                .min()
                .orElse(0);
    }

    static boolean canInstall(Directory directory, Release release, List<StoredPlan> plans) {
        int version = of(directory);
        return version >= release.newestVersion()
                || plans.stream().allMatch(plan -> release.isReadableAt(version, Compression.plan(plan)));
    }
}
