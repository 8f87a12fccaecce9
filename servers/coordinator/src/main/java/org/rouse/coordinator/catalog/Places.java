package org.rouse.coordinator.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.site.Place;
import org.rouse.site.Residence;
import org.rouse.site.SiteFiles;

/** Where the directory says that coordinators stand and buildings are kept, and the changes to that. */
public final class Places {

    private static final int USUAL_AT_A_SITE = 3;

    private Places() {}

    public static Place of(Seat seat) {
        return new Place(seat.getSite(), seat.getRoom());
    }

    public static Place of(Directory directory, String node) {
        return directory.getCoordinatorsList().stream()
                .filter(seat -> seat.getNode().equals(node))
                .map(Places::of)
                .findFirst()
                .orElse(Place.UNSTATED);
    }

    /** The place as the directory already spells its site and room, since files may differ in letter case. */
    public static Place respelt(Directory directory, Place place) {
        return new Place(
                respelt(directory, Seat::getSite, place.site()), respelt(directory, Seat::getRoom, place.room()));
    }

    private static String respelt(Directory directory, Function<Seat, String> column, String name) {
        String folded = Spelling.folded(name);
        return directory.getCoordinatorsList().stream()
                .map(column)
                .filter(known -> Spelling.folded(known).equals(folded))
                .findFirst()
                .orElse(name);
    }

    /** How many members the group should have, in a cluster whose usual number is {@code usual}. */
    static int replicas(Placement group, int usual) {
        return group.getReplicas() != 0 ? group.getReplicas() : group.getSite().isEmpty() ? usual : USUAL_AT_A_SITE;
    }

    /** It moves no replica. */
    static Directory withPlace(Directory directory, String node, Place given) {

        Place place = respelt(directory, given);
        Directory.Builder next = directory.toBuilder();
        next.getCoordinatorsBuilder(Directories.requireSeat(directory, node))
                .setSite(place.site())
                .setRoom(place.room());
        return next.build();
    }

    static Map<String, Residence> residences(Directory directory) {
        return directory.getShardsList().stream()
                .collect(Collectors.toMap(
                        Placement::getGroup, shard -> new Residence(shard.getSite(), shard.getReplicas())));
    }

    /** It moves no replica. A former building that still issues a cell's epochs goes where that cell's buildings are. */
    static Directory withResidences(Directory directory, Map<String, Residence> stated) {
        Map<String, Residence> residences = new HashMap<>(stated);
        Set<String> present = Set.copyOf(directory.getBuildingsList());
        for (GatewayDirectory.Cell cell : directory.getCellsList()) {
            if (!present.contains(cell.getSpec().getKeeper())) {
                cell.getBuildingsList().stream()
                        .map(stated::get)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .ifPresent(residence ->
                                residences.putIfAbsent(cell.getSpec().getKeeper(), residence));
            }
        }
        Directory.Builder next = directory.toBuilder();
        for (Placement.Builder shard : next.getShardsBuilderList()) {
            Residence residence = residences.getOrDefault(shard.getGroup(), Residence.USUAL);
            shard.setSite(respelt(directory, Seat::getSite, residence.site())).setReplicas(residence.replicas());
        }
        return next.build();
    }

    /** Why this cluster cannot keep the buildings where buildings.csv says. */
    static List<String> objections(Directory directory, Map<String, Residence> residences) {

        Directory.Builder listed = directory.toBuilder().clearShards().clearCells();
        residences.keySet().forEach(building -> listed.addShardsBuilder().setGroup(building));
        return shortages(
                        withResidences(listed.build(), residences),
                        directory.getCatalog().getWantedCount())
                .stream()
                .map(shortage -> SiteFiles.BUILDINGS + ": " + shortage
                        + " Give coordinators that site in the cluster file, or change the row")
                .toList();
    }

    /** A sentence for each site that has too few coordinators for one of its buildings. */
    static List<String> shortages(Directory directory, int usual) {
        Map<String, String> bySite = new TreeMap<>();
        Map<String, Pool> pools = Pool.bySite(directory, usual);
        for (Placement shard : directory.getShardsList()) {
            String site = shard.getSite();
            int there = pools.getOrDefault(site, Pool.EMPTY).nodes().size();
            int needed = replicas(shard, usual);
            if (there < needed && !bySite.containsKey(site)) {
                String hint = there == 0
                        ? Names.suggestion(
                                site,
                                pools.keySet().stream()
                                        .filter(name -> !name.isEmpty())
                                        .toList())
                        : "";
                bySite.put(
                        site,
                        shard.getGroup() + " needs " + needed + (needed == 1 ? " coordinator at " : " coordinators at ")
                                + Place.describe(site) + ", and would have " + there + (hint.isEmpty() ? "." : hint));
            }
        }
        return List.copyOf(bySite.values());
    }

    /** Whether some group has a member at another site than its own, or more in one room than it need have. */
    static boolean isAnyMisplaced(Directory directory) {
        Map<String, Pool> pools = Pool.bySite(directory, directory.getCatalog().getWantedCount());
        return Directories.placements(directory).stream().anyMatch(group -> {
            Pool pool = pools.getOrDefault(group.getSite(), Pool.EMPTY);
            List<String> members = group.getWantedList();
            return members.stream().anyMatch(node -> !pool.has(node) || pool.isCrowded(members, node));
        });
    }
}
