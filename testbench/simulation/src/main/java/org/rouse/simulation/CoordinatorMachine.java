package org.rouse.simulation;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.coordinator.NodeListener;
import org.rouse.coordinator.NodeResources;
import org.rouse.coordinator.NodeSettings;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.simulation.play.Slowness;

/** A coordinator and its disk. A kill cuts the power, so it is harsher than a signal: unsynced writes are lost. */
final class CoordinatorMachine extends SimulatedNode {
    private final NodeSettings settings;
    private final SplittableRandom random;
    private final Function<SimulatedProcess, NodeListener> listeners;
    private SimulatedDisk disk;
    private SimulatedDisk oldDisk;
    private @Nullable CoordinatorNode node;
    private boolean slowDisk;

    CoordinatorMachine(
            String name,
            VirtualClock clock,
            SimulatedNetwork network,
            NodeSettings settings,
            SplittableRandom random,
            Function<SimulatedProcess, NodeListener> listeners) {
        super(name, clock, network);
        this.settings = settings;
        this.random = random;
        this.listeners = listeners;
        this.disk = new SimulatedDisk(clock, random.split());
        this.oldDisk = disk.copy();
    }

    @Override
    void boot(SimulatedProcess process, Transport transport) {
        setSlowDisk(slowDisk);
        // With loops to spare, a shard's leader and its log pass their work to each other. Half of the nodes do that.
        List<Loop> loops = Collections.nCopies(transport.self().hashCode() % 2 == 0 ? 1 : 64, process);
        NodeResources resources = new NodeResources(loops, process::execute, transport, disk, random.split());
        node = CoordinatorNode.start(settings, resources, listeners.apply(process));
    }

    @Override
    void crashed() {
        node = null;
        disk.crash();
        // A kill can strike in the middle of a task, which may go on to queue writes.
        disk = disk.copy();
    }

    Optional<CoordinatorNode> node() {
        return Optional.ofNullable(node);
    }

    SimulatedDisk disk() {
        return disk;
    }

    void setSlowDisk(boolean slowed) {
        slowDisk = slowed;
        disk.setSyncUs(slowed ? Slowness.SYNC_US : SimulatedDisk.USUAL_SYNC_US);
    }

    void copyDisk() {
        oldDisk = disk.copy();
    }

    /** Only while it is down. */
    void rollDiskBack() {
        disk = oldDisk.copy();
    }
}
