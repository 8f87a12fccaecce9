package org.rouse.coordinator.peers;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.HubCursor;
import org.rouse.coordinator.proto.HubNews;
import org.rouse.coordinator.proto.Lead;

/** The heartbeats that a {@link HeartbeatHub} has passed on. Each stands for as long as that hub answers. Any thread may read them. */
final class RelayedHeartbeats {
    /** Long enough for the catalog's next leader to have heard everybody, and to have said so. */
    private static final long STANDS_US = 3_000_000;

    private final Map<String, Told> byNode = new ConcurrentSkipListMap<>();
    private final Map<Long, Long> answeredUsByLife = new ConcurrentHashMap<>();
    private HubCursor cursor = HubCursor.getDefaultInstance();

    private record Told(Heartbeat heartbeat, long hubsLife) {}

    HubCursor cursor() {
        return cursor;
    }

    /** How long ago a hub last answered. */
    long ageUs(long nowUs) {
        return nowUs - answeredUs(cursor.getLife());
    }

    void take(HubNews news, long nowUs) {
        if (news.getCursor().getLife() != cursor.getLife() && news.getSince() > 0) {
            // It answers a question from before another hub was heard, and amends what that one may have replaced.
            return;
        }
        cursor = news.getCursor();
        long life = cursor.getLife();
        answeredUsByLife.put(life, nowUs);
        answeredUsByLife.values().removeIf(atUs -> nowUs - atUs >= STANDS_US);
        for (HubNews.Item item : news.getItemsList()) {
            if (item.hasHeartbeat()) {
                byNode.put(item.getNode(), new Told(item.getAmendsLeads() ? amended(item) : item.getHeartbeat(), life));
            } else {
                // A new hub may only have yet to hear the node.
                byNode.computeIfPresent(item.getNode(), (node, told) -> told.hubsLife == life ? null : told);
            }
        }
    }

    @Nullable
    Heartbeat of(String node, long nowUs) {
        Told told = byNode.get(node);
        return told != null && nowUs - answeredUs(told.hubsLife) < STANDS_US ? told.heartbeat : null;
    }

    void forEach(long nowUs, BiConsumer<String, Heartbeat> action) {
        for (String node : byNode.keySet()) {
            Heartbeat beat = of(node, nowUs);
            if (beat != null) {
                action.accept(node, beat);
            }
        }
    }

    private Heartbeat amended(HubNews.Item item) {
        Told before = byNode.get(item.getNode());
        Map<String, Lead> leads = new TreeMap<>();
        if (before != null) {
            before.heartbeat.getLeadsList().forEach(lead -> leads.put(lead.getGroup(), lead));
        }
        item.getHeartbeat().getLeadsList().forEach(lead -> leads.put(lead.getGroup(), lead));
        leads.values().removeIf(lead -> lead.getTerm() == 0);
        return item.getHeartbeat().toBuilder()
                .clearLeads()
                .addAllLeads(leads.values())
                .build();
    }

    private long answeredUs(long life) {
        return answeredUsByLife.getOrDefault(life, Long.MIN_VALUE / 2);
    }
}
