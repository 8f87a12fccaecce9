package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.messages.Release;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;

/** A gateway's session with one shard. It has no radio, and loses nothing. */
final class BenchCell {
    private final String name;

    /** If not, the gateway has the first epoch from another building, which need not run. */
    private final boolean isKeptHere;

    private final Loop loop;
    private final Consumer<byte[]> shard;
    private final Map<Integer, BenchDevice> devices = new LinkedHashMap<>();
    private final List<GatewayItem> outbox = new ArrayList<>();
    private Roster roster = Roster.getDefaultInstance();
    private long batch;

    BenchCell(String name, boolean isKeptHere, Loop loop, Consumer<byte[]> shard) {
        this.name = name;
        this.isKeptHere = isKeptHere;
        this.loop = loop;
        this.shard = shard;
    }

    BenchDevice add(DeviceSpec spec, BenchChassis chassis) {
        BenchDevice device = new BenchDevice(spec, chassis, loop, this::queue);
        devices.put(spec.getAddress(), device);
        return device;
    }

    void receive(ToGateway message) {
        if (message.hasRoster()) {
            roster = message.getRoster();
            batch = 0;
            send();
        }
        message.getBatch().getItemsList().forEach(item -> requireNonNull(devices.get(item.getDevice()))
                .take(item));
    }

    void beat() {
        devices.values().forEach(BenchDevice::beat);
        send();
    }

    private void queue(GatewayItem item) {
        if (outbox.isEmpty()) {
            loop.execute(() -> {
                if (!outbox.isEmpty()) {
                    send();
                }
            });
        }
        outbox.add(item);
    }

    /** The one leader has led since the clock began, so its own clock is this one. */
    private void send() {
        FromGateway.Builder message =
                FromGateway.newBuilder().setCell(name).setBoot(1).setBatch(++batch);
        message.setSession(roster.getSession())
                .setEpoch(isKeptHere ? roster.getEpoch() : 1)
                .setLeaderUs(loop.nowUs());
        message.setNewestVersion(Release.NEWEST_VERSION).addAllItems(outbox);
        outbox.clear();
        shard.accept(message.build().toByteArray());
    }
}
