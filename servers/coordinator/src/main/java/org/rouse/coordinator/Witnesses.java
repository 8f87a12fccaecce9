package org.rouse.coordinator;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.rouse.coordinator.catalog.Places;
import org.rouse.coordinator.peers.PeerSurvey;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Seat;

/**
 * The coordinators that remember, for a group's only member, whether the group has gained others: those of its site, or all for a
 * group of no site. The member takes in no other until most of the other witnesses have that news on disk, and after a start it leads
 * only on word from most witnesses. The two sets share a node other than the member, so an earlier disk always meets the news.
 *
 * <p>A site's only coordinator has none. It goes by its line, or else by {@link org.rouse.coordinator.peers.Testimony}.
 */
record Witnesses(Group.Node node, PeerSurvey census) {

    /** By the cluster file, since the directory may be as old as the disk. They include this node. */
    List<String> listedFor(String site) {
        Directory own = census.own();
        return node.listed().stream()
                .filter(peer -> !own.getRemovedList().contains(peer))
                .filter(peer -> site.isEmpty()
                        || Places.of(own, peer).site().equals(site)
                        || Places.respelt(own, node.places().of(peer)).site().equals(site))
                .sorted()
                .toList();
    }

    /** The same, without those that say that they have no directory, and so can know nothing. */
    List<String> rememberingFor(String site) {
        return listedFor(site).stream()
                .filter(peer -> {
                    Heartbeat beat = census.others().get(peer);
                    return beat == null
                            || beat.getDirectoryVersion() > 0
                            || census.own().getVersion() == 0;
                })
                .toList();
    }

    /** False just for a site's only coordinator. */
    boolean areOthersAt(String site) {
        return site.isEmpty() || rememberingFor(site).size() > 1;
    }

    /** Whether enough have a directory of this version. An earlier disk may keep the group at this node's site or at none. */
    boolean haveHeardOf(long directoryVersion) {
        String site = Places.of(census.own(), node.transport().self()).site();
        return mostHave(directoryVersion, seat -> true)
                && (site.isEmpty()
                        || mostHave(directoryVersion, seat -> seat.getSite().equals(site)));
    }

    private boolean mostHave(long directoryVersion, Predicate<Seat> counts) {
        List<String> others = census.own().getCoordinatorsList().stream()
                .filter(counts)
                .map(Seat::getNode)
                .filter(peer -> !peer.equals(node.transport().self()))
                .toList();
        node.peers().visit(others);
        Map<String, Heartbeat> heard = census.kin();
        long informed = others.stream()
                .filter(peer ->
                        heard.getOrDefault(peer, Heartbeat.getDefaultInstance()).getDirectoryVersion()
                                >= directoryVersion)
                .count();
        return others.isEmpty() || informed > others.size() / 2;
    }
}
