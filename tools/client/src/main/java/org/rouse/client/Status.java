package org.rouse.client;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster as one {@code node} saw it. {@code siteVersion} is zero before the first site. */
public record Status(
        String node,
        long siteVersion,
        int clusterVersion,
        @Nullable String catalogLeader,
        int replicas,
        int failuresToSpare,
        List<Coordinator> coordinators,
        @Nullable List<Site> sites,
        List<Room> rooms,
        List<Building> buildings,
        @Nullable List<String> formerBuildings) {

    /** The buildings of the site, and those that only an earlier site had, but for any that are out of reach. */
    public List<String> buildingsWithHistory() {
        Set<String> hidden = buildings.stream()
                .filter(Building::isUnseen)
                .map(Building::name)
                .collect(Collectors.toSet());
        return Stream.concat(
                        buildings.stream().map(Building::name),
                        formerBuildings == null ? Stream.empty() : formerBuildings.stream())
                .distinct()
                .filter(name -> !hidden.contains(name))
                .toList();
    }

    /** The site's, or UTC if no building has said. */
    public ZoneId zone() {
        return buildings.stream()
                .map(Building::timeZone)
                .filter(Objects::nonNull)
                .findFirst()
                .map(ZoneId::of)
                .orElse(ZoneOffset.UTC);
    }

    /** Whether no other coordinator could have more to say. A site that is out of this one's reach may not be out of the client's. */
    boolean isWhole() {
        return catalogLeader != null && leaderless() == 0;
    }

    /** The better informed of the two, with the buildings that only the other could reach. */
    Status with(Status other) {
        boolean isWorse = Comparator.comparingLong(Status::siteVersion)
                        .thenComparing(status -> status.catalogLeader != null)
                        .thenComparingLong(status -> -status.leaderless())
                        .compare(this, other)
                < 0;
        return isWorse ? other.filledFrom(this) : filledFrom(other);
    }

    private Status filledFrom(Status other) {
        List<Building> filled = buildings.stream()
                .map(own -> own.leader != null
                        ? own
                        : other.buildings.stream()
                                .filter(theirs -> theirs.name.equals(own.name) && theirs.leader != null)
                                .findAny()
                                .map(theirs -> own.outOfReach ? theirs.asOutOfReach() : theirs)
                                .orElse(own))
                .toList();
        return new Status(
                node,
                siteVersion,
                clusterVersion,
                catalogLeader,
                replicas,
                failuresToSpare,
                coordinators,
                sites,
                rooms,
                filled,
                formerBuildings);
    }

    long leaderless() {
        return buildings.stream().filter(building -> building.leader == null).count();
    }

    /** How many more of one site's coordinators may fail, or null if it is out of reach. The data centres have no name. */
    public record Site(@Nullable String name, @Nullable Integer failuresToSpare) {}

    /** A machine room, and what serves now and would stop if it were lost. That is null if its site is out of reach. */
    public record Room(
            @Nullable String site,
            String room,
            List<String> coordinators,
            @Nullable List<String> lossStops,
            @Nullable Boolean lossStopsCatalog) {}

    /** A coordinator, with how many shards it holds and leads. One in the data centres has no {@code site}. */
    public record Coordinator(
            String name,
            @Nullable String site,
            @Nullable String room,
            boolean up,
            boolean slowDisk,
            boolean leaving,
            int replicas,
            int leads,
            boolean safeToRestart,
            @Nullable String url,
            @Nullable String release) {}

    /** A building's shard. Without a leader, its numbers are all zero and {@code waitingFor} says why. {@code health} counts its devices. */
    public record Building(
            String name,
            @Nullable String site,
            boolean moving,
            boolean outOfReach,
            List<String> members,
            @Nullable String leader,
            @Nullable String waitingFor,
            long term,
            long siteVersion,
            int devices,
            int joined,
            int cells,
            int cellsServed,
            int rules,
            int undecided,
            int pendingParts,
            long committed,
            long aborted,
            @Nullable Map<String, Integer> health,
            @Nullable Map<String, String> gatewayReleases,
            @Nullable Map<String, Integer> radioVersions,
            @Nullable String timeZone,
            List<Alarm> alarms,
            List<Shelving> shelvings,
            List<String> routes,
            @Nullable List<BlockedRule> blockedRules) {

        /** One that is out of reach has a leader here if the client has asked the other side of the line. */
        public boolean isUnseen() {
            return outOfReach && leader == null;
        }

        private Building asOutOfReach() {
            return new Building(
                    name,
                    site,
                    moving,
                    true,
                    members,
                    leader,
                    waitingFor,
                    term,
                    siteVersion,
                    devices,
                    joined,
                    cells,
                    cellsServed,
                    rules,
                    undecided,
                    pendingParts,
                    committed,
                    aborted,
                    health,
                    gatewayReleases,
                    radioVersions,
                    timeZone,
                    alarms,
                    shelvings,
                    routes,
                    blockedRules);
        }
    }

    /** A rule or loop that is due and cannot commit. */
    public record BlockedRule(
            String rule, String cause, @Nullable String since) {}

    /** An alarm calls nobody for a while, even if it closes and opens again. The id is the one that it had when it was shelved. */
    public record Shelving(
            String id,
            String kind,
            String subject,
            String by,
            String why,
            @Nullable String until) {}

    /**
     * Something that needs a person. One that {@code clearsItself} has no {@code id} while the cluster is being upgraded.
     *
     * @param active whether its cause lasts; release 0.3.0 does not say
     * @param unconfirmed nothing shows at present whether its cause lasts
     * @param escalatedTo the route that it has also gone to, since nobody acknowledged it in time
     * @param latestText what its rule last gave in the same match, if that is another text
     * @param raisedAt when its cause last began
     * @param alsoRoutes of one about a whole cell or building, the other routes of its devices' alarms
     */
    public record Alarm(
            String kind,
            String subject,
            String text,
            @Nullable String since,
            @Nullable String id,
            long count,
            boolean clearsItself,
            @Nullable Boolean active,
            boolean unconfirmed,
            boolean acknowledged,
            @Nullable String acknowledgedBy,
            @Nullable String acknowledgedAt,
            @Nullable String severity,
            @Nullable String route,
            @Nullable String escalatedTo,
            @Nullable String latestText,
            @Nullable String raisedAt,
            @Nullable Shelving shelved,
            List<String> alsoRoutes) {}
}
