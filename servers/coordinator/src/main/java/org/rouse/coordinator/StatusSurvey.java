package org.rouse.coordinator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.catalog.Places;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.site.Place;

/** Asks every shard's leader for its status, and adds what the heartbeats say. It runs on the node's first loop. */
final class StatusSurvey {
    private static final long LIMIT_US = 1_000_000;
    private static final long LOOK_AGAIN_US = 20_000;
    private static final Question STATUS = Question.newBuilder()
            .setShard(ShardRequest.newBuilder().setStatus(true))
            .build();

    private final HostedGroups hostedGroups;
    private final Directory directory;
    private final CompletableFuture<ClusterStatus> done;
    private final long dueUs;
    private final Map<String, ClusterStatus.Building> buildings = new TreeMap<>();

    private StatusSurvey(HostedGroups hostedGroups, CompletableFuture<ClusterStatus> done) {
        this.hostedGroups = hostedGroups;
        this.directory = hostedGroups.directory();
        this.done = done;
        dueUs = hostedGroups.loop().nowUs() + LIMIT_US;
    }

    static CompletableFuture<ClusterStatus> take(HostedGroups hostedGroups) {
        CompletableFuture<ClusterStatus> done = new CompletableFuture<>();
        hostedGroups.loop().execute(() -> new StatusSurvey(hostedGroups, done).ask());
        return done;
    }

    private void ask() {
        for (Placement shard : directory.getShardsList()) {
            String building = shard.getGroup();
            Group group = hostedGroups.group(building);
            if (group == null) {
                throw new IllegalStateException("the directory does not place " + building);
            }
            group.call(STATUS, LIMIT_US, result -> hostedGroups.loop().execute(() -> answered(group, result)));
        }
        finishIfAllAnswered();
    }

    private void answered(Group group, Result result) {
        ShardReply reply = CoordinatorNode.shardReply(result);
        // A building that is to leave a site which is out of reach is still there.
        String hiding = hostedGroups.siteHiding(group.name());
        buildings.put(
                group.name(),
                new ClusterStatus.Building(
                        group.name(),
                        hiding != null ? hiding : group.placement().getSite(),
                        group.placement().getHoldersCount() > group.placement().getWantedCount(),
                        hiding != null,
                        group.placement().getHoldersList(),
                        reply.hasStatus() ? reply.getStatus() : null,
                        reply.getUnavailable()));
        finishIfAllAnswered();
    }

    private void finishIfAllAnswered() {
        if (buildings.size() < directory.getShardsCount()) {
            return;
        }
        if (!hostedGroups.directory().getBuildingsList().equals(directory.getBuildingsList())) {
            new StatusSurvey(hostedGroups, done).ask();
            return;
        }
        Redundancy redundancy = new Redundancy(directory, hostedGroups::heartbeat);
        // A routine move of a leader is waited out, so that it does not read as a cluster with nothing to spare.
        // So is a newer directory that is on its way.
        boolean isAboutToChange = redundancy.mayBeChangingLeader()
                || (!hostedGroups.doubts().isCutOff()
                        && !hostedGroups.isAlone()
                        && hostedGroups.doubts().mayLackBuildings());
        if (isAboutToChange && hostedGroups.loop().nowUs() < dueUs) {
            hostedGroups.loop().after(LOOK_AGAIN_US, this::finishIfAllAnswered);
            return;
        }
        List<String> former = Directories.formerBuildings(directory);
        buildings.values().removeIf(building -> former.contains(building.name()) && isSettled(building));
        List<ClusterStatus.Node> nodes = new ArrayList<>();
        for (Seat seat : directory.getCoordinatorsList()) {
            String node = seat.getNode();
            if (node.equals(hostedGroups.self()) && Directories.hasLeft(directory, node)) {
                continue;
            }
            long replicas = buildings.values().stream()
                    .filter(building -> building.members().contains(node))
                    .count();
            long leads = buildings.values().stream()
                    .filter(building -> building.status() != null
                            && building.status().getLeader().equals(node))
                    .count();
            Heartbeat beat = hostedGroups.heartbeat(node);
            nodes.add(new ClusterStatus.Node(
                    node,
                    Places.of(seat),
                    beat != null && !beat.getDiskHangs(),
                    beat != null && beat.getSlowSyncMs() > 0,
                    seat.getLeaving(),
                    (int) replicas,
                    (int) leads,
                    beat != null
                            ? beat.getApiUrl()
                            : hostedGroups.doubts().isCutOff()
                                    ? hostedGroups.peers().lastApiUrl(node)
                                    : "",
                    beat == null ? "" : beat.getRelease()));
        }
        done.complete(new ClusterStatus(
                directory.getSiteVersion(),
                hostedGroups.clusterVersion(),
                catalogLeader(),
                nodes,
                List.copyOf(buildings.values()),
                former,
                margin(redundancy)));
    }

    private static boolean isSettled(ClusterStatus.Building building) {
        return building.status() != null
                && building.status().getAlarmsList().stream().allMatch(alarm -> alarm.getId() == 0);
    }

    private ClusterStatus.Margin margin(Redundancy redundancy) {
        boolean canConnect = !hostedGroups.alarms().hasAnExpiredCoordinator();
        return new ClusterStatus.Margin(
                directory.getCatalog().getWantedCount(),
                redundancy.failuresToSpare(group -> true),
                directory.getCoordinatorsList().stream()
                        .map(Seat::getNode)
                        .filter(node -> canConnect && redundancy.isSafeToRestart(node))
                        .toList(),
                rooms(redundancy),
                sites(redundancy));
    }

    private List<ClusterStatus.Site> sites(Redundancy redundancy) {
        Set<String> heard = sitesHeard();
        return Directories.placements(directory).stream()
                .map(Placement::getSite)
                .distinct()
                .sorted()
                .map(site -> new ClusterStatus.Site(
                        site,
                        heard.contains(site)
                                ? redundancy.failuresToSpare(
                                        group -> group.getSite().equals(site))
                                : null))
                .toList();
    }

    private Set<String> sitesHeard() {
        return directory.getCoordinatorsList().stream()
                .filter(seat -> hostedGroups.heartbeat(seat.getNode()) != null)
                .map(seat -> Places.of(seat).site())
                .collect(Collectors.toSet());
    }

    private List<ClusterStatus.Room> rooms(Redundancy redundancy) {
        Map<Place, List<String>> nodesByRoom = new LinkedHashMap<>();
        directory.getCoordinatorsList().stream()
                .filter(seat -> !seat.getRoom().isEmpty())
                .forEach(seat -> nodesByRoom
                        .computeIfAbsent(Places.of(seat), room -> new ArrayList<>())
                        .add(seat.getNode()));
        Set<String> heard = sitesHeard();
        List<ClusterStatus.Room> rooms = new ArrayList<>();
        nodesByRoom.forEach((room, nodes) -> {
            List<String> stops = redundancy.stoppedWithout(nodes);
            rooms.add(new ClusterStatus.Room(
                    room,
                    nodes,
                    stops.stream().filter(buildings::containsKey).sorted().toList(),
                    stops.contains(Directories.CATALOG),
                    !heard.contains(room.site())));
        });
        return rooms;
    }

    private @Nullable String catalogLeader() {
        Group catalog = hostedGroups.group(Directories.CATALOG);
        String leader = catalog == null ? null : catalog.leader();
        Heartbeat beat = leader == null ? null : hostedGroups.heartbeat(leader);
        boolean leads = beat != null
                && beat.getLeadsList().stream().anyMatch(lead -> lead.getGroup().equals(Directories.CATALOG));
        return leads ? leader : null;
    }
}
