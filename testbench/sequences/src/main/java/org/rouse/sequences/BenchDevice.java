package org.rouse.sequences;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.device.Reading;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.ShardItem;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;

/** A device that answers at once while it has power, and what its gateway would say of it. */
final class BenchDevice {
    /** About how long a gateway calls a device before it gives it up. */
    private static final long SOUGHT_FOR_US = 2_000_000;

    private static final long USUAL_HEARTBEAT_US = 600_000_000;

    final BenchChassis chassis;

    private final DeviceSpec spec;
    private final Loop loop;
    private final Consumer<GatewayItem> shard;
    private @Nullable BenchFirmware firmware;

    /** The newest of the outcomes for each part, which a gateway repeats until the device is back. */
    private final NavigableMap<Long, ShardItem> owed = new TreeMap<>();

    private long spokeUs;

    BenchDevice(DeviceSpec spec, BenchChassis chassis, Loop loop, Consumer<GatewayItem> shard) {
        this.spec = spec;
        this.chassis = chassis;
        this.loop = loop;
        this.shard = shard;
    }

    /** Gives it power, if it has none. */
    void run(BoardCondition condition) {
        chassis.condition = condition;
        if (firmware != null) {
            firmware.conditionChanged();
            return;
        }
        firmware = new BenchFirmware(chassis, loop, this::say);
        firmware.boot();
        owed.values().forEach(firmware::take);
        owed.clear();
    }

    /** It is heard just before, so that its death takes as long to notice as it ever can. */
    void die() {
        if (firmware != null) {
            say(GatewayItem.newBuilder().setReachableMs(0).setFirsthand(true));
            firmware.cancelTimer();
            firmware = null;
        }
    }

    boolean awaitsWelcome() {
        return chassis.memory.isBlank() && !spec.getOutOfService();
    }

    void sense(String point, Value value) {
        Reading reading = new Reading(chassis.indexOf(point), value, 0);
        chassis.sensed.put(reading.point(), reading);
        if (firmware != null) {
            firmware.sampled(reading);
        }
    }

    void take(ShardItem item) {
        if (firmware != null) {
            firmware.take(item);
            return;
        }
        if (item.hasCommit() || (item.hasRelease() && chassis.memory.lock(item.getRelease()) != null)) {
            owed.put(item.hasCommit() ? item.getCommit().getNumber() : item.getRelease(), item);
        }
        if (item.hasPrepare()
                || item.hasCommit()
                || (item.hasProbe() && !item.getProbe().getRoutine())) {
            long diedUs = spokeUs;
            loop.after(SOUGHT_FOR_US, () -> {
                if (spokeUs == diedUs) {
                    send(GatewayItem.newBuilder().setSilent(true));
                }
            });
        }
    }

    /** Stands for the heartbeats of the time that the clock has skipped. */
    void beat() {
        long heartbeatUs = spec.getHeartbeatMs() > 0
                ? Math.min(USUAL_HEARTBEAT_US, spec.getHeartbeatMs() * 1000L)
                : USUAL_HEARTBEAT_US;
        if (firmware != null && !chassis.memory.isBlank() && loop.nowUs() - spokeUs >= heartbeatUs / 3) {
            say(GatewayItem.newBuilder().setReachableMs(0).setFirsthand(true));
        }
    }

    private void say(GatewayItem.Builder item) {
        spokeUs = loop.nowUs();
        send(item);
    }

    private void send(GatewayItem.Builder item) {
        shard.accept(item.setDevice(spec.getAddress())
                .setIncarnation(chassis.memory.incarnation())
                .build());
    }
}
