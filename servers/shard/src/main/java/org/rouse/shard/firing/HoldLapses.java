package org.rouse.shard.firing;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.Output;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.CompiledLines;

/** Tells a rule when a brief hold ends on an output that it reads, since no fact marks that. */
public final class HoldLapses {
    private final LeaderContext context;
    private final CompiledLines when;
    private final Consumer<String> onLapse;
    private Loop.@Nullable Timer timer;

    /** @param onLapse is given the device */
    public HoldLapses(LeaderContext context, CompiledLines when, Consumer<String> onLapse) {
        this.context = context;
        this.when = when;
        this.onLapse = onLapse;
    }

    /** Waits for the next end. A hold whose part is still pending at its end is looked at again each second. */
    public void watch() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        long soonestUs = Long.MAX_VALUE;
        String device = "";
        for (Line line : HeldOutputs.mayBearOn(context, when) ? when.lines() : List.<Line>of()) {
            for (Holding hold : line instanceof Line.Seek seek && !seek.underHolds()
                    ? HeldOutputs.heldOutput(context, seek).map(Output::holds).orElse(List.of())
                    : List.<Holding>of()) {
                long inUs = ActuatorHolds.isBrief(hold) ? leftUs(hold) : Long.MAX_VALUE;
                if (inUs < soonestUs) {
                    soonestUs = inUs;
                    device = hold.getOp().getBag();
                }
            }
        }
        if (soonestUs < Long.MAX_VALUE) {
            String lapsed = device;
            timer = context.agenda().after(soonestUs, () -> onLapse.accept(lapsed));
        }
    }

    private long leftUs(Holding hold) {
        long nowUs = context.steadyUs();
        long leftUs = ActuatorHolds.endsUs(hold, nowUs) + ActuatorHolds.BRIEF_MAY_LAG_US - nowUs;
        return leftUs > 0 ? leftUs : ActuatorHolds.BRIEF_MAY_LAG_US;
    }
}
