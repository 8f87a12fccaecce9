package org.rouse.coordinator.catalog;

import java.util.List;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;

/**
 * What a disk can show of the cluster that it belongs to.
 *
 * @param cluster odd if it was drawn at the founding, even if at the upgrade from a release before 0.3.0, and zero before that
 * @param ownMarks the disks from before the upgrade that the cluster knows for its own
 * @param mark that of a disk from before the upgrade, or zero if it has none
 */
public record ClusterIds(long cluster, List<Long> ownMarks, long mark) {
    public static ClusterIds of(Directory directory, long mark) {
        return new ClusterIds(directory.getCluster(), directory.getOwnMarksList(), mark);
    }

    public static ClusterIds of(Heartbeat beat) {
        return new ClusterIds(beat.getCluster(), beat.getOwnMarksList(), beat.getMark());
    }

    static long atFounding(long random) {
        return random | 1;
    }

    static long atUpgrade(long random) {
        return (random | 2) & ~1L;
    }

    static boolean isOfAnUpgrade(long cluster) {
        return cluster != 0 && cluster % 2 == 0;
    }

    public boolean isKin(ClusterIds other) {
        return cluster == other.cluster || owns(other) || other.owns(this);
    }

    /** An early build of 0.3.0 listed no marks. Its catalog lists them once it has heard from every coordinator. */
    private boolean owns(ClusterIds disk) {
        return disk.cluster == 0 && isOfAnUpgrade(cluster) && (ownMarks.isEmpty() || ownMarks.contains(disk.mark));
    }
}
