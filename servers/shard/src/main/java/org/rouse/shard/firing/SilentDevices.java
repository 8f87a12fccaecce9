package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.Set;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;

/**
 * Has the gateways seek each wireless device that shows {@code silent}. Loops, aggregates and alternatives pass such a device over, so no
 * transaction would ever find that it is back. A gateway spaces its tries out, the longer they go unanswered.
 */
final class SilentDevices {
    private final LeaderContext context;
    private final Cells cells;
    private final Set<String> silent = new LinkedHashSet<>();
    private long nextUs;

    SilentDevices(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    /** {@link LivenessProbes} seeks a device that has a heartbeat. */
    void diagnosed(DeviceSpec device, boolean isSilent) {
        if (isSilent && device.getHeartbeatMs() == 0 && !WiredSpecs.isWired(device)) {
            // Whoever has just found it silent is still seeking it.
            nextUs = silent.isEmpty() ? context.steadyUs() + LivenessProbes.ASK_AGAIN_US : nextUs;
            silent.add(device.getName());
        } else {
            silent.remove(device.getName());
        }
    }

    void tick() {
        if (silent.isEmpty() || context.isPaused()) {
            return;
        }
        if (context.steadyUs() >= nextUs) {
            nextUs = context.steadyUs() + LivenessProbes.ASK_AGAIN_US;
            silent.retainAll(context.plan().devices().keySet());
            silent.stream()
                    .map(name -> requireNonNull(context.plan().devices().get(name)))
                    .filter(device -> cells.reaches(device)
                            && context.state().device(device.getName()).incarnation() > 0)
                    .forEach(device -> cells.send(device, LivenessProbes.probe(device, false)));
        }
        context.ticker().within(nextUs - context.steadyUs());
    }
}
