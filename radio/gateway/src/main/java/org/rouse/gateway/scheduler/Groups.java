package org.rouse.gateway.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.gateway.cell.Peer;
import org.rouse.messages.proto.PointSpec;

/** The cell's wake groups. Each is the devices that some rule has in the cell. */
final class Groups {
    /** Answers to one call are spread over at most this many turns. */
    private static final int TURNS = 6;

    /** Actuators answer every call of their room. A sensor that is in many of its groups is usually the reporter. */
    private static final Comparator<Peer> BY_TURN = Comparator.<Peer, Boolean>comparing(peer ->
                    peer.spec().getPointsList().stream().noneMatch(point -> point.getRole() == PointSpec.Role.ACTUATOR))
            .thenComparingInt(peer -> peer.spec().getGroupsCount())
            .thenComparingInt(Peer::address);

    private final Map<Integer, Set<Contact>> members = new HashMap<>();
    private final Map<Integer, List<Integer>> memberships = new HashMap<>();

    private final Map<Integer, Integer> places = new HashMap<>();

    void enter(Contact contact) {
        List<Integer> groups = contact.peer.hearsCalls() ? contact.peer.spec().getGroupsList() : List.of();
        List<Integer> earlier = memberships.put(contact.peer.address(), groups);
        if (!groups.equals(earlier)) {
            places.clear();
            members.values().forEach(group -> group.remove(contact));
            groups.forEach(group -> members.computeIfAbsent(group, none -> new LinkedHashSet<>())
                    .add(contact));
        }
    }

    Set<Contact> members(int group) {
        return members.getOrDefault(group, Set.of());
    }

    boolean isInAny(Peer peer) {
        return peer.spec().getGroupsCount() > 0;
    }

    /** Whether some rule has it and so many others in this cell that they cannot all answer one call. */
    boolean isInCrowd(Peer peer) {
        return largest(peer).size() >= Contact.WIDE;
    }

    /** Its turn among those that a call for its room wakes, from 0. */
    int placeOf(Peer peer) {
        return places.computeIfAbsent(
                peer.address(),
                address -> (int) largest(peer).stream()
                                .filter(other -> BY_TURN.compare(other.peer, peer) < 0)
                                .count()
                        % TURNS);
    }

    private Set<Contact> largest(Peer peer) {
        Set<Contact> largest = Set.of();
        for (int group : peer.spec().getGroupsList()) {
            largest = members(group).size() > largest.size() ? members(group) : largest;
        }
        return largest;
    }
}
