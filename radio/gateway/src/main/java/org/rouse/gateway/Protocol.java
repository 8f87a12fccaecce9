package org.rouse.gateway;

import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.RadioPolicy;
import org.rouse.gateway.scheduler.Scheduler;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.platform.Loop;

/** How a gateway uses its radio. The test bench has a baseline too. Coordinators and devices are the same under both. */
public record Protocol(String name, PolicyFactory policies) {
    /** Shares calls and frames among devices and transactions, and repeats them by measured loss. */
    public static final Protocol WAKE_AWARE = new Protocol("wake-aware", Scheduler::new);

    /** Makes the policy of one cell. */
    public interface PolicyFactory {
        RadioPolicy create(Loop loop, Air air, Tuning tuning);
    }

    @Override
    public String toString() {
        return name;
    }
}
