package org.rouse.coordinator.peers;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.coordinator.proto.SeenWork;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;

/** The marks that pass between coordinators: how far this node's lone buildings have come, and how far it has seen other nodes' come. */
public final class WorkReports {
    private final Map<String, WorkMark> own = new ConcurrentSkipListMap<>();
    /** By node, and then by building. Only on the heartbeats' loop. */
    private final Map<String, Map<String, WorkMark>> seen = new TreeMap<>();

    private final BiConsumer<String, WorkMark> onWord;
    private final WorkFile file;

    /** {@code onWord} is given a coordinator, and what that has seen of this node's work. */
    public WorkReports(Disk disk, Loop loop, BiConsumer<String, WorkMark> onWord) {
        this.onWord = onWord;
        file = new WorkFile(disk, loop, this::allSeen);
    }

    /** Before the first heartbeat. It blocks. */
    public void load() throws IOException {
        for (SeenWork.OfNode node : file.load().getNodesList()) {
            node.getMarksList().forEach(mark -> seenOf(node.getNode()).put(mark.getBuilding(), mark));
        }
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
            if (mark.getCluster() == cluster
                    && WorkMarks.replaces(mark, seenOf(peer).get(mark.getBuilding()))) {
                seenOf(peer).put(mark.getBuilding(), mark);
                file.changed();
            }
        }
    }

    private Map<String, WorkMark> seenOf(String peer) {
        return seen.computeIfAbsent(peer, first -> new TreeMap<>());
    }

    private SeenWork allSeen() {
        SeenWork.Builder all = SeenWork.newBuilder();
        seen.forEach((peer, marks) -> all.addNodesBuilder().setNode(peer).addAllMarks(marks.values()));
        return all.build();
    }
}
