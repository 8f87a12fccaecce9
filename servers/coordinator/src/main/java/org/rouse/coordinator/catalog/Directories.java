package org.rouse.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.coordinator.plans.CompiledSite;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.DirectoryOrBuilder;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.rules.Names;
import org.rouse.site.Place;
import org.rouse.site.Residence;

/** Every change that can be made to a directory, as a function. One that is not allowed throws {@link Objection}. */
public final class Directories {
    /** No building can have this name. */
    public static final String CATALOG = "(catalog)";

    static final int MOST_COORDINATORS = 1_000;
    private static final Pattern COORDINATOR = Pattern.compile("coordinator-[1-9][0-9]{0,3}");

    private static final int AWAITS_LEAVERS_VERSION = 7;

    private Directories() {}

    /** Version zero, which every node can work out for itself. */
    public static Directory founding(List<String> founders, int replicas, StoredToken firstToken) {
        List<String> members = founders.subList(0, replicas);
        Directory.Builder directory = Directory.newBuilder().addTokens(firstToken);
        founders.forEach(node -> directory.addCoordinatorsBuilder().setNode(node));
        directory
                .getCatalogBuilder()
                .setGroup(CATALOG)
                .addAllFounders(members)
                .addAllWanted(members)
                .addAllHolders(members);
        return directory.build();
    }

    public static boolean isCoordinatorName(String node) {
        return COORDINATOR.matcher(node).matches();
    }

    /** The catalog's placement, then the shards'. */
    public static List<Placement> placements(Directory directory) {
        return Stream.concat(Stream.of(directory.getCatalog()), directory.getShardsList().stream())
                .toList();
    }

    public static List<String> formerBuildings(Directory directory) {
        return directory.getShardsList().stream()
                .map(Placement::getGroup)
                .filter(group -> !directory.getBuildingsList().contains(group))
                .toList();
    }

    static Directory withSite(
            Directory directory,
            long version,
            Set<String> buildings,
            Map<String, Residence> residences,
            CompiledSite site,
            Predicate<String> isUp) {
        Directory.Builder next = directory.toBuilder()
                .setSiteVersion(version)
                .clearBuildings()
                .addAllBuildings(buildings)
                .putAllCertificates(Certificates.ofLeavers(directory, site.cells()))
                .clearCells()
                .addAllCells(site.cells());
        Set<String> placed =
                directory.getShardsList().stream().map(Placement::getGroup).collect(Collectors.toSet());
        for (StoredPlan plan : site.changedPlans()) {
            if (!placed.contains(plan.getBuilding())) {
                next.addShardsBuilder().setGroup(plan.getBuilding());
            }
        }
        Directory housed = Places.withResidences(next.build(), residences);
        Directory.Builder balanced = Balancer.balance(housed, isUp).toBuilder();
        // A node that is down is mostly back soon, so it keeps its share unless a new shard could not begin.
        if (balanced.getShardsList().stream()
                .skip(directory.getShardsCount())
                .anyMatch(shard ->
                        shard.getFoundersList().stream().filter(isUp).count() <= shard.getFoundersCount() / 2)) {
            balanced = Balancer.balance(housed, directory.getCatalog().getWantedCount(), isUp).toBuilder();
        }
        for (int i = directory.getShardsCount(); i < balanced.getShardsCount(); i++) {
            balanced.setShards(i, foundedByTheLiving(balanced.getShards(i), isUp));
        }
        return balanced.build();
    }

    /** A founding takes more than a majority of the founders, so a majority that is short of that begins by itself. */
    static Placement foundedByTheLiving(Placement shard, Predicate<String> isUp) {
        List<String> up = shard.getFoundersList().stream().filter(isUp).toList();
        return up.size() == shard.getFoundersCount() / 2 + 1
                ? shard.toBuilder().clearFounders().addAllFounders(up).build()
                : shard;
    }

    static Directory withCoordinator(Directory directory, String node, Place place, Predicate<String> isUp) {
        if (!isCoordinatorName(node)) {
            throw new Objection(Names.quoted(node) + " cannot name a coordinator; use a name like coordinator-4");
        }
        Seat seat = Seat.newBuilder().setNode(node).build();
        // Nobody has heard a newcomer yet.
        Predicate<String> mayGain = isUp.or(node::equals);
        int index = seatOf(directory, node);
        if (index >= 0) {
            return Balancer.balance(
                    directory.toBuilder()
                            .setCoordinators(
                                    index,
                                    directory.getCoordinators(index).toBuilder().clearLeaving())
                            .build(),
                    mayGain);
        }
        if (directory.getCoordinatorsCount() >= MOST_COORDINATORS) {
            throw new Objection("a cluster has at most " + MOST_COORDINATORS + " coordinators; remove one first");
        }
        List<String> removed = directory.getRemovedList().stream()
                .filter(other -> !other.equals(node))
                .toList();
        return Balancer.balance(
                Places.withPlace(
                        directory.toBuilder()
                                .addCoordinators(seat)
                                .clearRemoved()
                                .addAllRemoved(removed)
                                .build(),
                        node,
                        place),
                mayGain);
    }

    static Directory withPlace(Directory directory, Seat seat, Predicate<String> isUp) {
        return Balancer.balance(Places.withPlace(directory, seat.getNode(), Places.of(seat)), isUp);
    }

    static int requireSeat(Directory directory, String node) {
        int index = seatOf(directory, node);
        if (index < 0) {
            throw new Objection(Names.quoted(node) + " is not one of this cluster's coordinators");
        }
        return index;
    }

    static Directory withLeaving(Directory directory, String node, Predicate<String> isUp) {
        int index = requireSeat(directory, node);
        Directory.Builder next = directory.toBuilder();
        next.getCoordinatorsBuilder(index).setLeaving(true).setAwaited(isAwaited(directory, node, isUp));
        int replicas = directory.getCatalog().getWantedCount();
        if (staying(next, directory) < replicas) {
            throw new Objection(
                    "each shard has " + replicas + " replicas, so add another coordinator before removing " + node);
        }
        return Balancer.balance(next.build(), replicas, isUp);
    }

    /** A leaving node that was down has come back, so it is not dead. */
    static Directory awaitingTheLiving(Directory directory, Predicate<String> isUp) {
        Directory.Builder next = directory.toBuilder();
        for (Seat.Builder seat : next.getCoordinatorsBuilderList()) {
            if (seat.getLeaving() && isAwaited(directory, seat.getNode(), isUp)) {
                seat.setAwaited(true);
            }
        }
        return next.build();
    }

    private static boolean isAwaited(Directory directory, String node, Predicate<String> isUp) {
        return ClusterVersions.of(directory) >= AWAITS_LEAVERS_VERSION && isUp.test(node);
    }

    static Directory withReplicas(Directory directory, int replicas, Predicate<String> isUp) {
        if (replicas != 3 && replicas != 5) {
            throw new Objection("a shard has 3 or 5 replicas, not " + Integer.toUnsignedString(replicas));
        }
        long staying = staying(directory, directory);
        if (staying < replicas) {
            throw new Objection(replicas + " replicas need as many coordinators, and the cluster has " + staying
                    + (directory.getCoordinatorsList().stream()
                                    .anyMatch(seat -> !seat.getSite().isEmpty())
                            ? " for the buildings of no site"
                            : "")
                    + "; add more first");
        }
        return Balancer.balance(directory, replicas, isUp);
    }

    /** How many stay of those that kept the catalog and the buildings of no site {@code before}. */
    private static long staying(DirectoryOrBuilder directory, Directory before) {
        Pool pool =
                Pool.bySite(before, before.getCatalog().getWantedCount()).getOrDefault(Place.DATA_CENTRES, Pool.EMPTY);
        return directory.getCoordinatorsList().stream()
                .filter(seat -> !seat.getLeaving() && pool.has(seat.getNode()))
                .count();
    }

    /** Lets former members drop their replicas of the groups that have moved on. */
    static Directory withMovesDone(Directory directory, Predicate<Placement> hasMoved) {
        Directory.Builder next = directory.toBuilder().setCatalog(moved(directory.getCatalog(), hasMoved));
        for (int i = 0; i < directory.getShardsCount(); i++) {
            next.setShards(i, moved(directory.getShards(i), hasMoved));
        }
        return next.build();
    }

    /** Whether the node is leaving and holds nothing. That is the last that it hears, since nobody speaks to a former member. */
    public static boolean hasLeft(Directory directory, String node) {
        return directory.getCoordinatorsList().stream()
                        .anyMatch(seat -> seat.getLeaving() && seat.getNode().equals(node))
                && placements(directory).stream()
                        .noneMatch(group -> group.getHoldersList().contains(node));
    }

    /** Forgets the leaving nodes that hold nothing, once they need no more news. */
    static Directory withoutLeavers(Directory directory, Predicate<String> isInformed) {
        List<Seat> seats = directory.getCoordinatorsList().stream()
                .filter(seat -> !hasLeft(directory, seat.getNode()) || !isInformed.test(seat.getNode()))
                .toList();
        List<String> removed = directory.getCoordinatorsList().stream()
                .filter(seat -> !seats.contains(seat))
                .map(Seat::getNode)
                .toList();
        return directory.toBuilder()
                .addAllRemoved(removed)
                .clearCoordinators()
                .addAllCoordinators(seats)
                .build();
    }

    private static Placement moved(Placement group, Predicate<Placement> hasMoved) {
        if (group.getHoldersCount() == group.getWantedCount() || !hasMoved.test(group)) {
            return group;
        }
        return group.toBuilder()
                .addAllDeparted(group.getFoundersList().stream()
                        .filter(node -> !group.getWantedList().contains(node)
                                && !group.getDepartedList().contains(node))
                        .toList())
                .clearHolders()
                .addAllHolders(group.getWantedList())
                .build();
    }

    private static int seatOf(Directory directory, String node) {
        return directory.getCoordinatorsList().stream()
                .map(Seat::getNode)
                .toList()
                .indexOf(node);
    }

    /** Says why a change is not allowed, and what to do instead. */
    static final class Objection extends RuntimeException {
        private static final long serialVersionUID = 1;

        Objection(String why) {
            super(why);
        }
    }
}
