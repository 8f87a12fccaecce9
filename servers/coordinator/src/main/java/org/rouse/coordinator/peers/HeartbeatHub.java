package org.rouse.coordinator.peers;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.HubCursor;
import org.rouse.coordinator.proto.HubNews;
import org.rouse.coordinator.proto.Lead;

/**
 * What the catalog's leader, which hears every coordinator, tells each of the rest. It tells only what has changed since it was last
 * asked, and leaves out what changes all the time, so a calm cluster's answers are empty whatever its size.
 */
final class HeartbeatHub {
    /** A date is passed on as the start of a span of this length that it lies in, so that it is seldom news. */
    static final long DATE_STEP_S = 600;

    /** A clock that is further than this from the hub's is told to within as much. */
    private static final long WRONG_DATE_S = 15;

    /** Free space is told to within about one part in 128. */
    private static final int SPACE_BITS = 8;

    private final String self;
    private final long life;
    private final NavigableMap<Long, NodeNews> bySerial = new TreeMap<>();
    private final Map<String, NodeNews> byNode = new HashMap<>();
    private long serial;

    /** {@code life} must differ at each start. */
    HeartbeatHub(String self, long life) {
        this.self = self;
        this.life = life;
    }

    /** Takes the heartbeats of all the nodes that are heard at first hand. */
    void follow(Map<String, Heartbeat> up) {
        long ownS = up.getOrDefault(self, Heartbeat.getDefaultInstance()).getWallS();
        up.forEach((node, beat) -> note(HubNews.Item.newBuilder()
                .setNode(node)
                .setHeartbeat(steady(node, beat).setWallS(told(beat.getWallS(), ownS)))));
        for (String node : List.copyOf(byNode.keySet())) {
            if (!up.containsKey(node)) {
                note(HubNews.Item.newBuilder().setNode(node));
            }
        }
    }

    HubNews after(HubCursor known) {
        long since = known.getLife() == life ? known.getSerial() : 0;
        HubNews.Builder news = HubNews.newBuilder()
                .setSince(since)
                .setCursor(HubCursor.newBuilder().setLife(life).setSerial(serial));
        bySerial.tailMap(since, false).values().forEach(node -> news.addItems(node.since(since)));
        return news.build();
    }

    private void note(HubNews.Item.Builder builder) {
        HubNews.Item item = builder.build();
        NodeNews node = byNode.computeIfAbsent(item.getNode(), first -> new NodeNews());
        if (!item.equals(node.whole)) {
            bySerial.remove(node.changedIn);
            node.change(item, ++serial);
            bySerial.put(serial, node);
        }
    }

    /** The span of a wrong clock lies on the side away from the hub's date, so that all of it shows the error. */
    private static long told(long wallS, long ownS) {
        if (wallS == 0 || ownS == 0 || Math.abs(wallS - ownS) <= WRONG_DATE_S) {
            return wallS / DATE_STEP_S * DATE_STEP_S;
        }
        long roundedS = wallS / WRONG_DATE_S * WRONG_DATE_S;
        return wallS > ownS ? roundedS : roundedS + WRONG_DATE_S - DATE_STEP_S;
    }

    /** A new directory would change every node's, and the hub's own is enough to tell of it. */
    private Heartbeat.Builder steady(String node, Heartbeat beat) {
        long stepMib = Math.max(1, Long.highestOneBit(beat.getDiskFreeMib()) >> (SPACE_BITS - 1));
        Heartbeat.Builder steady = beat.toBuilder()
                .clearRoundTripUs()
                .clearLagging()
                .clearBusy()
                .clearWaitAsHeirUs()
                .clearMeanWaitMs()
                .setDiskFreeMib(beat.getDiskFreeMib() / stepMib * stepMib);
        steady.getLeadsBuilderList().forEach(lead -> lead.clearLoad().clearSettledIn());
        return node.equals(self) ? steady : steady.clearDirectoryVersion().clearBuildings();
    }

    /** One node's heartbeat, and when each of its leads changed. A data centre's node has hundreds, of which some change all the time. */
    private static final class NodeNews {
        private final Map<String, Lead> leads = new TreeMap<>();
        private final Map<String, Long> leadChangedIn = new HashMap<>();
        HubNews.Item whole = HubNews.Item.getDefaultInstance();
        long changedIn;
        private long cameUpIn;

        void change(HubNews.Item item, long serial) {
            cameUpIn = whole.hasHeartbeat() ? cameUpIn : serial;
            whole = item;
            changedIn = serial;
            Set<String> ended = new HashSet<>(leads.keySet());
            for (Lead lead : item.getHeartbeat().getLeadsList()) {
                ended.remove(lead.getGroup());
                note(lead);
            }
            ended.forEach(group -> note(Lead.newBuilder().setGroup(group).build()));
        }

        HubNews.Item since(long serial) {
            if (serial < cameUpIn || !whole.hasHeartbeat()) {
                return whole;
            }
            HubNews.Item.Builder item = whole.toBuilder().setAmendsLeads(true);
            Heartbeat.Builder beat = item.getHeartbeatBuilder().clearLeads();
            leads.values().stream()
                    .filter(lead -> leadChangedIn.getOrDefault(lead.getGroup(), 0L) > serial)
                    .forEach(beat::addLeads);
            return item.build();
        }

        private void note(Lead lead) {
            if (!lead.equals(leads.put(lead.getGroup(), lead))) {
                leadChangedIn.put(lead.getGroup(), changedIn);
            }
        }
    }
}
