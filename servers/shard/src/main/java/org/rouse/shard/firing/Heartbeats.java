package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.ShardItem;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.DeviceState;

/**
 * Asks after the devices whose loss has to be noticed soon.
 *
 * <pre>
 * heard --quiet for its heartbeat, less a few wake periods--> asked in its windows, which costs it little
 * asked in its windows --quiet for its heartbeat--> sought in earnest, until it answers or its gateway calls it silent
 * </pre>
 *
 * The shard asks, and the device keeps no timer, so a new rule is covered at once and an outage costs a device nothing.
 */
final class Heartbeats {
    private static final long LOOK_EVERY_US = 500_000;
    /** A gateway goes on seeking for somewhat longer than this. */
    private static final long ASK_AGAIN_US = 4_000_000;
    /** A gateway cannot tell when a device without a wake-up receiver has failed to answer, so it gets this many windows. */
    private static final int WINDOWS = 4;

    /** A wake call costs a device far more than a few tries in its windows. */
    private static final int FREE_WINDOWS = 3;

    private static final class Watch {
        /** Quiet counts from here at the earliest. */
        long fromUs;

        long askedUs = Long.MIN_VALUE / 2;
        boolean inEarnest;
    }

    private final Tenure tenure;
    private final Cells cells;
    private final Map<String, Watch> watches = new HashMap<>();
    private List<DeviceSpec> watched = List.of();
    private long lookedUs = Long.MIN_VALUE / 2;

    Heartbeats(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
    }

    void followPlan() {
        watched = tenure.plan().devices().values().stream()
                .filter(device -> device.getHeartbeatMs() > 0 && !device.getOutOfService())
                .toList();
        watches.clear();
    }

    void tick() {
        if (tenure.steadyUs() - lookedUs >= LOOK_EVERY_US) {
            lookedUs = tenure.steadyUs();
            watched.forEach(this::look);
        }
    }

    /** Whether it listens only in its windows, and has been sought in vain through several. */
    boolean isOverdue(DeviceSpec device) {
        Watch watch = watches.get(device.getName());
        return watch != null
                && !device.getOnDemand()
                && quietUs(device, watch)
                        > (device.getHeartbeatMs() + (long) WINDOWS * device.getWakePeriodMs()) * 1000 + ASK_AGAIN_US;
    }

    private void look(DeviceSpec device) {
        if (!cells.isServed(device.getCell())
                || tenure.state().device(device.getName()).incarnation() == 0) {
            watches.remove(device.getName());
            return;
        }
        long heartbeatUs = device.getHeartbeatMs() * 1000L;
        long leadUs = Math.min(heartbeatUs / 2, FREE_WINDOWS * 1000L * device.getWakePeriodMs() + LOOK_EVERY_US);
        Watch watch = watches.computeIfAbsent(device.getName(), name -> {
            // A new leader or gateway has heard nobody yet, and must not ask a whole cell at once.
            Watch spread = new Watch();
            spread.fromUs =
                    lookedUs - Math.floorMod((name.hashCode() * 0x9e3779b97f4a7c15L) >> 16, heartbeatUs - leadUs);
            return spread;
        });
        long quietUs = quietUs(device, watch);
        boolean inEarnest = quietUs >= heartbeatUs;
        if (quietUs >= heartbeatUs - leadUs
                && (lookedUs - watch.askedUs >= ASK_AGAIN_US || (inEarnest && !watch.inEarnest))) {
            watch.askedUs = lookedUs;
            watch.inEarnest = inEarnest;
            // Being sought in earnest keeps a device without a receiver awake, and finds it no sooner.
            Effort.Builder probe = Effort.newBuilder().setWidth(1).setRoutine(!inEarnest || !device.getOnDemand());
            cells.send(device, ShardItem.newBuilder().setProbe(probe));
        }
    }

    private long quietUs(DeviceSpec device, Watch watch) {
        DeviceState state = tenure.state().device(device.getName());
        return tenure.steadyUs() - Math.max(watch.fromUs, state.heardUs() == 0 ? Long.MIN_VALUE : state.heardUs());
    }
}
