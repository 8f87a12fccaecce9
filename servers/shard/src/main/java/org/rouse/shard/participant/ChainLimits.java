package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.Map;

/**
 * How many parts may be chained on each device.
 *
 * <p>When one part of a chain lets go, all behind it are released and asked for again. On a far device that can take longer
 * than the time to the next member's deadline, and then a long chain never commits anything. So a device's limit is halved
 * whenever a chain on it breaks, and grows by one with each commit.
 */
final class ChainLimits {
    /** Below the 64 locks that a device has room for. */
    private static final int LONGEST = 56;

    private static final int SHORTEST = 2;

    /** The limit of each bag whose chains are kept shorter than the longest. */
    private final Map<String, Integer> limits = new HashMap<>();

    int of(String bag) {
        return limits.getOrDefault(bag, LONGEST);
    }

    /** The branch has let go, and takes those that were bound on top of it along. */
    void broken(Branch branch) {
        for (BagClaim claim : branch.claims.values()) {
            if (claim.wasAsked() && branch.successors.stream().anyMatch(later -> later.claims.containsKey(claim.bag))) {
                limits.put(claim.bag, Math.max(SHORTEST, of(claim.bag) / 2));
            }
        }
    }

    void committed(Branch branch) {
        if (!limits.isEmpty()) {
            branch.claims
                    .keySet()
                    .forEach(bag ->
                            limits.computeIfPresent(bag, (any, limit) -> limit + 1 < LONGEST ? limit + 1 : null));
        }
    }
}
