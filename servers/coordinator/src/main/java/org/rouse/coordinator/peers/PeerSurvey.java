package org.rouse.coordinator.peers;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.rouse.coordinator.catalog.ClusterIds;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.messages.Release;

/**
 * What the other nodes that are up say at one moment, of whichever cluster they are.
 *
 * @param own this node's directory
 * @param mark that of this node's disk, or zero
 * @param hasListened whether this node has run for long enough to have heard each that sends to it
 */
public record PeerSurvey(Directory own, long mark, SortedMap<String, Heartbeat> others, boolean hasListened) {
    /** Whether the node is of another cluster, or too old to work with. A node without a directory is of no cluster yet. */
    static boolean isForeign(Directory own, long mark, Heartbeat beat) {
        return isOutdated(beat)
                || (own.getVersion() > 0
                        && beat.getDirectoryVersion() > 0
                        && !ClusterIds.of(own, mark).isKin(ClusterIds.of(beat)));
    }

    private static boolean isOutdated(Heartbeat beat) {
        return !Release.worksBeside(beat.getNewestVersion());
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

    /** Whether any replica of the group that has entries and no leader passes the test. */
    public boolean anyLeaderlessLog(String group, Predicate<Leaderless> test) {
        for (Heartbeat beat : kin().values()) {
            for (Leaderless replica : beat.getLeaderlessList()) {
                if (replica.getLastIndex() > 0 && replica.getGroup().equals(group) && test.test(replica)) {
                    return true;
                }
            }
        }
        return false;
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
        return seated(beat -> isForeign(own, mark, beat) && !isOutdated(beat));
    }

    /** Those that run too old a release. */
    List<String> outdated() {
        return seated(PeerSurvey::isOutdated);
    }

    boolean isOutnumberedBy(List<String> outsiders) {
        return outsiders.size() > members(ClusterIds.of(own, mark));
    }

    private List<String> seated(Predicate<Heartbeat> test) {
        return own.getCoordinatorsList().stream()
                .map(seat -> seat.getNode())
                .filter(node -> others.containsKey(node) && test.test(others.get(node)))
                .toList();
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
                .filter(beat ->
                        beat.getDirectoryVersion() > 0 && !isOutdated(beat) && cluster.isKin(ClusterIds.of(beat)))
                .count();
    }
}
