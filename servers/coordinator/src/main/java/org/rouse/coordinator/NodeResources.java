package org.rouse.coordinator;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.disk.Disk;

/**
 * What a node runs on.
 *
 * @param loops the catalog and the shards are spread over these
 * @param standIn a loop with nothing else to do, which keeps up the heartbeats of one that is held up
 * @param background compiles sites and encodes snapshots, which takes seconds; a simulation may give {@code loop::execute}
 * @param random must give different numbers at each start
 * @param machineUs the processor time that this process has used, divided by the number of cores
 */
public record NodeResources(
        List<Loop> loops,
        Loop standIn,
        Executor background,
        Transport transport,
        Disk disk,
        RandomGenerator random,
        long heapBytes,
        LongSupplier machineUs) {
    /** For a virtual clock, on which no task holds up a loop. */
    public NodeResources(
            List<Loop> loops, Executor background, Transport transport, Disk disk, RandomGenerator random) {
        this(loops, loops.get(0), background, transport, disk, random, Long.MAX_VALUE, () -> 0);
    }
}
