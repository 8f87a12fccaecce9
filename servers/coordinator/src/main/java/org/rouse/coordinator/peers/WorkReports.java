package org.rouse.coordinator.peers;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.WorkMark;

/** The marks that pass between coordinators: how far this node's lone buildings have come, and how far it has seen other nodes' come. */
public final class WorkReports {
    private final Map<String, WorkMark> own = new ConcurrentSkipListMap<>();
    /** By node, and then by building. Only on the heartbeats' loop. */
    private final Map<String, Map<String, WorkMark>> seen = new HashMap<>();

    private final BiConsumer<String, WorkMark> onWord;

    /** {@code onWord} is given a coordinator, and what that has seen of this node's work. */
    public WorkReports(BiConsumer<String, WorkMark> onWord) {
        this.onWord = onWord;
    }

    /** Any thread may call it. */
    public void reached(WorkMark mark) {
        own.put(mark.getBuilding(), mark);
    }

    /** Any thread may call it. */
    public void withdraw(String building) {
        own.remove(building);
    }

    /** Any thread may ask. */
    Collection<WorkMark> own() {
        return own.values();
    }

    /** Whatever tells a node that its line is up also tells it what has been seen of its work. */
    Gossip addTo(Gossip gossip, String peer) {
        Map<String, WorkMark> theirs = seen.getOrDefault(peer, Map.of());
        return own.isEmpty() && theirs.isEmpty()
                ? gossip
                : gossip.toBuilder()
                        .addAllOwnWork(List.copyOf(own.values()))
                        .addAllSeenWork(theirs.values())
                        .build();
    }

    void hear(String peer, Gossip gossip, long cluster) {
        for (WorkMark mark : gossip.getSeenWorkList()) {
            if (mark.getCluster() == cluster) {
                onWord.accept(peer, mark);
            }
        }
        for (WorkMark mark : gossip.getOwnWorkList()) {
            if (mark.getCluster() == cluster) {
                seen.computeIfAbsent(peer, first -> new TreeMap<>())
                        .merge(mark.getBuilding(), mark, (kept, told) -> WorkMarks.replaces(told, kept) ? told : kept);
            }
        }
    }
}
