package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Quiet;
import org.rouse.shard.state.DeviceState;

/**
 * Logs when wired equipment last answered a poll, since a gap in its trend begins there and an unchanged reading makes no sample.
 * The time is logged before anything that can open a gap, and now and then in case this leader is lost together with the gateway.
 */
final class WiredContacts {
    private static final long LOG_EVERY_US = 30_000_000;

    private final LeaderContext context;
    private final Cells cells;
    private final Map<String, Long> polledUs = new HashMap<>();

    WiredContacts(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    /** Call it before the item is logged. */
    void hearing(DeviceSpec device, GatewayItem item) {
        if (item.getPolled()) {
            polledUs.put(device.getName(), Math.min(context.steadyUs(), cells.sentByUs(device)));
            logIfBehindBy(device, LOG_EVERY_US);
        } else if (item.hasJoin() || (item.hasSample() && Watermarks.followsGap(item.getSample()))) {
            losing(device);
        }
    }

    void losing(DeviceSpec device) {
        logIfBehindBy(device, 0);
    }

    /** A name may have passed to other equipment. */
    void followPlan() {
        polledUs.clear();
    }

    private void logIfBehindBy(DeviceSpec device, long lagUs) {
        Long atUs = polledUs.get(device.getName());
        DeviceState state = context.state().device(device.getName());
        if (atUs != null && atUs - Math.max(state.quietSinceUs(), state.sampledUs()) > lagUs) {
            context.log()
                    .recordSometime(Fact.newBuilder()
                            .setQuiet(Quiet.newBuilder()
                                    .setDevice(device.getName())
                                    .setSinceSteadyUs(atUs)));
        }
    }
}
