package org.rouse.coordinator.peers;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rouse.coordinator.catalog.ClusterIds;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Leaderless;

/**
 * What the other nodes that are up say at one moment, of whichever cluster they are.
 *
 * @param own this node's directory
 * @param mark that of this node's disk, or zero
 * @param hasListened whether this node has run for long enough to have heard each that sends to it
 */
public record PeerSurvey(Directory own, long mark, SortedMap<String, Heartbeat> others, boolean hasListened) {
    /** A node without a directory is of no cluster yet, and so foreign to none. */
    static boolean isForeign(Directory own, long mark, Heartbeat beat) {
        return own.getVersion() > 0
                && beat.getDirectoryVersion() > 0
                && !ClusterIds.of(own, mark).isKin(ClusterIds.of(beat));
    }

    public SortedMap<String, Heartbeat> kin() {
        SortedMap<String, Heartbeat> kin = new TreeMap<>(others);
        kin.values().removeIf(beat -> isForeign(own, mark, beat));
        return kin;
    }

    public boolean isBehind() {
        return kin().values().stream().anyMatch(beat -> beat.getDirectoryVersion() > own.getVersion());
    }

    public boolean isLed(String group) {
        return kin().values().stream()
                .flatMap(beat -> beat.getLeadsList().stream())
                .anyMatch(lead -> lead.getGroup().equals(group));
    }

    /** By node. */
    public SortedMap<String, Leaderless> leaderless(String group) {
        SortedMap<String, Leaderless> found = new TreeMap<>();
        kin().forEach((node, beat) -> beat.getLeaderlessList().stream()
                .filter(replica -> replica.getGroup().equals(group))
                .forEach(replica -> found.put(node, replica)));
        return found;
    }

    /** The coordinators of this node's directory that now belong to another cluster. */
    List<String> foreigners() {
        return own.getCoordinatorsList().stream()
                .map(seat -> seat.getNode())
                .filter(node -> others.containsKey(node) && isForeign(own, mark, others.get(node)))
                .toList();
    }

    boolean isOutnumbered() {
        return foreigners().size() > members(ClusterIds.of(own, mark));
    }

    /** For a node without a directory: whether to take this node's. It goes by a leader, or else by the greater number. */
    boolean isWorthJoining(Heartbeat beat) {
        if (beat.getApart()) {
            return false;
        }
        return beat.getLeadsCount() > 0
                || (hasListened
                        && others.values().stream()
                                .allMatch(other -> members(ClusterIds.of(other)) <= members(ClusterIds.of(beat))));
    }

    private long members(ClusterIds cluster) {
        return others.values().stream()
                .filter(beat -> beat.getDirectoryVersion() > 0 && cluster.isKin(ClusterIds.of(beat)))
                .count();
    }
}
