package org.rouse.coordinator.peers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.HubCursor;
import org.rouse.coordinator.proto.HubNews;

/**
 * What the catalog's leader, which hears every coordinator, tells each of the rest. It tells only what has changed since it was last
 * asked, and leaves out what changes all the time, so a calm cluster's answers are empty whatever its size.
 */
final class HeartbeatHub {
    /** Free space is told to within about one part in 128. */
    private static final int SPACE_BITS = 8;

    private final String self;
    private final long life;
    private final NavigableMap<Long, HubNews.Item> bySerial = new TreeMap<>();
    private final Map<String, Long> serials = new HashMap<>();
    private long serial;

    /** {@code life} must differ at each start. */
    HeartbeatHub(String self, long life) {
        this.self = self;
        this.life = life;
    }

    /** Takes the heartbeats of all the nodes that are heard at first hand. */
    void follow(Map<String, Heartbeat> up) {
        up.forEach((node, beat) -> note(HubNews.Item.newBuilder().setNode(node).setHeartbeat(steady(node, beat))));
        for (String node : List.copyOf(serials.keySet())) {
            if (!up.containsKey(node)) {
                note(HubNews.Item.newBuilder().setNode(node));
            }
        }
    }

    HubNews after(HubCursor known) {
        return HubNews.newBuilder()
                .setCursor(HubCursor.newBuilder().setLife(life).setSerial(serial))
                .addAllItems(bySerial.tailMap(known.getLife() == life ? known.getSerial() : 0, false)
                        .values())
                .build();
    }

    private void note(HubNews.Item.Builder builder) {
        HubNews.Item item = builder.build();
        long before = serials.getOrDefault(item.getNode(), 0L);
        if (!item.equals(bySerial.get(before))) {
            bySerial.remove(before);
            bySerial.put(++serial, item);
            serials.put(item.getNode(), serial);
        }
    }

    /** A new directory would change every node's, and the hub's own is enough to tell of it. */
    private Heartbeat.Builder steady(String node, Heartbeat beat) {
        long stepMib = Math.max(1, Long.highestOneBit(beat.getDiskFreeMib()) >> (SPACE_BITS - 1));
        Heartbeat.Builder steady = beat.toBuilder()
                .clearRoundTripUs()
                .clearLagging()
                .clearBusy()
                .clearWaitAsHeirUs()
                .setDiskFreeMib(beat.getDiskFreeMib() / stepMib * stepMib);
        steady.getLeadsBuilderList().forEach(lead -> lead.clearLoad().clearSettledIn());
        return node.equals(self) ? steady : steady.clearDirectoryVersion().clearBuildings();
    }
}
