package org.rouse.coordinator.peers;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.coordinator.proto.SeenWork;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;

/** The marks that pass between coordinators: how far this node's lone buildings have come, and how far it has seen other nodes' come. */
public final class WorkReports {
    private static final String PREFIX = "witness-";
    /** Nothing waits for the file, and an older copy only says less. */
    private static final long WRITE_EVERY_US = 5_000_000;

    private final Map<String, WorkMark> own = new ConcurrentSkipListMap<>();
    /** By node, and then by building. Only on the heartbeats' loop. */
    private final Map<String, Map<String, WorkMark>> seen = new TreeMap<>();

    private final DiskPast past;
    private final WorkFile file;

    public WorkReports(Disk disk, Loop loop, DiskPast past) {
        this.past = past;
        file = new WorkFile(
                disk,
                loop,
                PREFIX,
                WRITE_EVERY_US,
                () -> new WorkFile.Copy(allSeen().toByteString(), () -> {}));
    }

    /** Before the first heartbeat. It blocks. */
    public void load() throws IOException {
        for (SeenWork.OfNode node : SeenWork.parseFrom(file.load()).getNodesList()) {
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

    /** The latest marks that this witness may be given. Any thread may ask. */
    List<WorkMark> ownFor(String witness) {
        return own.values().stream()
                .map(mark -> forWitness(witness, mark))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Null unless this witness may be given it. Any thread may ask. */
    @Nullable
    WorkMark forWitness(String witness, WorkMark mark) {
        return past.forWitness(witness, mark);
    }

    /** Whatever tells a node that its line is up also tells it what has been seen of its work. */
    Gossip addTo(Gossip gossip, String peer) {
        Map<String, WorkMark> theirs = seen.getOrDefault(peer, Map.of());
        return own.isEmpty() && theirs.isEmpty()
                ? gossip
                : gossip.toBuilder()
                        .addAllOwnWork(ownFor(peer))
                        .addAllSeenWork(theirs.values())
                        .build();
    }

    void hear(String peer, Gossip gossip, long cluster) {
        if (gossip.hasHeartbeat() || gossip.hasNews() || gossip.getSeenWorkCount() > 0) {
            past.hear(
                    peer,
                    gossip.getSeenWorkList().stream()
                            .filter(mark -> mark.getCluster() == cluster)
                            .toList());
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
