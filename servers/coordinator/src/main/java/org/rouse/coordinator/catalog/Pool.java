package org.rouse.coordinator.catalog;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Seat;
import org.rouse.site.Place;

/** The coordinators among which one site's groups are placed, or those of the data centres, and which of them fail together. */
final class Pool {
    static final Pool EMPTY = new Pool(List.of(), Pool::room);

    private final Map<String, List<String>> roomByNode = new LinkedHashMap<>();
    private final Map<List<String>, Integer> sizeByRoom = new HashMap<>();
    private final List<String> nodes;

    private Pool(List<Seat> seats, Function<Seat, List<String>> room) {
        seats.forEach(seat -> roomByNode.put(seat.getNode(), room.apply(seat)));
        roomByNode.values().forEach(each -> sizeByRoom.merge(each, 1, Integer::sum));
        nodes = List.copyOf(roomByNode.keySet());
    }

    /** Data centres with fewer coordinators than the {@code usual} replicas borrow the sites', each site counting as one room. */
    static Map<String, Pool> bySite(Directory directory, int usual) {
        List<Seat> staying = directory.getCoordinatorsList().stream()
                .filter(seat -> !seat.getLeaving())
                .toList();
        Map<String, Pool> pools = new TreeMap<>();
        staying.stream()
                .collect(Collectors.groupingBy(Seat::getSite))
                .forEach((site, seats) -> pools.put(site, new Pool(seats, Pool::room)));
        if (pools.getOrDefault(Place.DATA_CENTRES, EMPTY).nodes.size() < usual) {
            boolean isOneSite = pools.size() == 1;
            pools.put(
                    Place.DATA_CENTRES,
                    new Pool(
                            staying,
                            seat -> isOneSite || seat.getSite().isEmpty() ? room(seat) : List.of(seat.getSite())));
        }
        return pools;
    }

    private static List<String> room(Seat seat) {
        return List.of(seat.getSite(), seat.getRoom(), seat.getRoom().isEmpty() ? seat.getNode() : "");
    }

    List<String> nodes() {
        return nodes;
    }

    boolean has(String node) {
        return roomByNode.containsKey(node);
    }

    /** How many of the members, other than the node itself, are in its room. */
    int neighbours(List<String> members, String node) {
        List<String> room = roomByNode.get(node);
        int count = 0;
        for (String member : members) {
            count += !member.equals(node) && Objects.equals(room, roomByNode.get(member)) ? 1 : 0;
        }
        return count;
    }

    /** The most members of one group that a room should hold: a minority, or else as few as the rooms allow. */
    int mostInARoom(int replicas) {
        int most = Math.max(1, (replicas - 1) / 2);
        while (most < replicas && seatsWithAtMost(most) < replicas) {
            most++;
        }
        return most;
    }

    boolean isCrowded(List<String> members, String member) {
        int neighbours = neighbours(members, member);
        return neighbours > 0 && neighbours >= mostInARoom(members.size());
    }

    /** Whether the taker could stand in for the giver without crowding its room. */
    boolean mayReplace(List<String> members, String giver, String taker) {
        return members.contains(giver)
                && !members.contains(taker)
                && !isCrowded(
                        members.stream()
                                .map(node -> node.equals(giver) ? taker : node)
                                .toList(),
                        taker);
    }

    private int seatsWithAtMost(int each) {
        return sizeByRoom.values().stream()
                .mapToInt(size -> Math.min(size, each))
                .sum();
    }
}
