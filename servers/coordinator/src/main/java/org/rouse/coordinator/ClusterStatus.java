package org.rouse.coordinator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.site.Place;

/** What one node could learn of the cluster. {@code siteVersion} is zero before the first site. A former building is among the
 * {@code buildings} while it has, or may have, an alarm to acknowledge. */
public record ClusterStatus(
        long siteVersion,
        int clusterVersion,
        @Nullable String catalogLeader,
        List<Node> coordinators,
        List<Building> buildings,
        List<String> formerBuildings,
        Margin margin) {

    /**
     * What the cluster can bear just now.
     *
     * @param replicas how many each shard is meant to have
     * @param failuresToSpare how many more coordinators may fail with every shard, and the catalog, going on
     * @param safeToRestart the coordinators of which any one may be restarted without stopping a shard
     * @param rooms the machine rooms that the cluster file names
     * @param sites the places that keep a shard or the catalog
     */
    public record Margin(
            int replicas, int failuresToSpare, List<String> safeToRestart, List<Room> rooms, List<Site> sites) {}

    /** How many more of one site's coordinators may fail, or null if it is out of reach. The data centres' name is empty. */
    public record Site(String name, @Nullable Integer failuresToSpare) {}

    /** A machine room, and what serves now and would stop if it were lost: these buildings, and perhaps the catalog. That is unknown for a room that is {@code outOfReach}. */
    public record Room(
            Place place, List<String> coordinators, List<String> stops, boolean stopsCatalog, boolean outOfReach) {}

    /** A coordinator, with how many shards it holds and leads. One that is {@code leaving} is being removed. Its URL and release are empty while it is down, but a node that is cut off gives the last URL that it knew. */
    public record Node(
            String name,
            Place place,
            boolean up,
            boolean slowDisk,
            boolean leaving,
            int replicas,
            int leads,
            String apiUrl,
            String release) {}

    /** A building's shard. If no leader answered, its status is missing and {@code waitingFor} says why. */
    public record Building(
            String name,
            String site,
            boolean moving,
            boolean outOfReach,
            List<String> members,
            @Nullable ShardStatus status,
            String waitingFor) {}
}
