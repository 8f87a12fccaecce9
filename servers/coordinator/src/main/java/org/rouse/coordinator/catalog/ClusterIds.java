package org.rouse.coordinator.catalog;

/**
 * A cluster's identity. It is odd if it was drawn at the founding, even if at the upgrade to {@link ClusterVersions#LINEAGE}, and zero
 * before that. A disk from before an upgrade names no cluster, so it may be of any that has been upgraded, and of no other.
 */
public final class ClusterIds {
    private ClusterIds() {}

    static long atFounding(long random) {
        return random | 1;
    }

    static long atUpgrade(long random) {
        return (random | 2) & ~1L;
    }

    public static boolean areKin(long one, long other) {
        return one == other || ((one == 0 || other == 0) && ((one | other) & 1) == 0);
    }
}
