package org.rouse.coordinator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.peers.NodeHeartbeats;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Seat;
import org.rouse.platform.Loop;
import org.rouse.site.Place;

/** Which other sites this node can reach. One is out of reach while none of its coordinators is heard. Any thread may ask. */
final class SiteReach {
    /** After its start a node has yet to connect to the others. */
    private static final long LISTENING_US = 2_000_000;

    private final String self;
    private final NodeHeartbeats peers;
    private final Loop loop;
    private final long listenedUs;
    private volatile Seating seating = new Seating(Map.of(), Map.of());

    private record Seating(Map<String, String> siteByNode, Map<String, List<String>> nodesBySite) {}

    SiteReach(String self, NodeHeartbeats peers, Loop loop) {
        this.self = self;
        this.peers = peers;
        this.loop = loop;
        listenedUs = loop.nowUs() + LISTENING_US;
    }

    void follow(Directory directory) {
        List<Seat> seats = directory.getCoordinatorsList();
        seating = new Seating(
                seats.stream().collect(Collectors.toMap(Seat::getNode, Seat::getSite)),
                seats.stream()
                        .collect(Collectors.groupingBy(
                                Seat::getSite, TreeMap::new, Collectors.mapping(Seat::getNode, Collectors.toList()))));
    }

    String ownSite() {
        return siteOf(self);
    }

    /** The data centres count as a site here. */
    List<String> sitesOutOfReach() {
        return seating.nodesBySite.keySet().stream().filter(this::isOutOfReach).toList();
    }

    /** The site that is out of reach and keeps the group from this node, or null if none does. */
    @Nullable
    String siteHiding(Group group) {
        String leader = group.leader();
        if (seating.nodesBySite.size() < 2 || (leader != null && peers.heartbeat(leader) != null)) {
            return null;
        }
        List<String> holders = group.placement().getHoldersList();
        List<String> hidden =
                holders.stream().map(this::siteOf).filter(this::isOutOfReach).toList();
        return 2 * hidden.size() >= holders.size() ? hidden.get(0) : null;
    }

    /** Why it is no use to wait for the group's leader, or empty. */
    String whyHidden(Group group) {
        String site = siteHiding(group);
        return site == null
                ? ""
                : (group.name().equals(Directories.CATALOG) ? "the catalog" : group.name()) + " is kept at "
                        + Place.describe(site) + ", which " + self
                        + " cannot reach; ask again when the line is back, or ask there";
    }

    private String siteOf(String node) {
        return seating.siteByNode.getOrDefault(node, Place.DATA_CENTRES);
    }

    private boolean isOutOfReach(String site) {
        return !site.equals(ownSite())
                && loop.nowUs() >= listenedUs
                && !peers.isWaking()
                && seating.nodesBySite.getOrDefault(site, List.of()).stream()
                        .allMatch(node -> peers.heartbeat(node) == null);
    }
}
