package org.rouse.simulation;

import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.platform.mesh.Mesh;

/** A machine on the network whose process can be killed, paused and started again. Kills may overlap. */
abstract class SimulatedNode {
    final String name;
    final VirtualClock clock;
    private final SimulatedNetwork network;
    private final ProcessorCost cost;
    private SimulatedProcess process;
    private int kills = 1;
    private int lives;
    private boolean paused;
    private boolean slow;
    private double cores = Double.POSITIVE_INFINITY;

    /** It is down until {@link #revive}. */
    SimulatedNode(String name, VirtualClock clock, SimulatedNetwork network) {
        this.name = name;
        this.clock = clock;
        this.network = network;
        this.cost = Transport.isCoordinator(name) ? ProcessorCost.COORDINATOR : ProcessorCost.GATEWAY;
        this.process = new SimulatedProcess(clock, cost);
        process.kill();
    }

    /** Runs as the new process's first task. */
    abstract void boot(SimulatedProcess newProcess, Transport transport);

    /** The process has just died. */
    abstract void crashed();

    final SimulatedProcess process() {
        return process;
    }

    final void kill() {
        if (kills++ == 0) {
            process.kill();
            crashed();
        }
    }

    final void revive() {
        if (kills > 0 && --kills == 0) {
            SimulatedProcess next = new SimulatedProcess(clock, cost);
            int life = name.hashCode() * 7_919 + ++lives;
            next.setPaused(paused);
            next.setSlow(slow);
            next.setCores(cores);
            next.execute(() -> boot(next, Mesh.over(network.connect(name, next), next, life)));
            process = next;
        }
    }

    final void setPaused(boolean pause) {
        paused = pause;
        process.setPaused(pause);
    }

    final void setSlow(boolean slowed) {
        slow = slowed;
        process.setSlow(slowed);
    }

    final void setCores(double newCores) {
        cores = newCores;
        process.setCores(newCores);
    }

    final boolean isReachable() {
        return process.isRunning() && !network.isIsolated(name);
    }
}
