package org.rouse.coordinator.peers;

import java.util.function.LongSupplier;

/**
 * The processor time of a node's whole process.
 *
 * @param usedUs how much it has used so far, on all cores together
 * @param cores how many it had when it started
 */
public record ProcessTime(LongSupplier usedUs, int cores) {
    /** For a virtual clock, on which work takes none. */
    public static final ProcessTime NONE = new ProcessTime(() -> 0, 1);
}
