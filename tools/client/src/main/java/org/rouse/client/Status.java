package org.rouse.client;

import java.util.List;
import java.util.Map;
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
        List<Building> buildings) {

    /** A coordinator, with how many shards it holds and leads. */
    public record Coordinator(
            String name,
            boolean up,
            boolean leaving,
            int replicas,
            int leads,
            boolean safeToRestart,
            @Nullable String url,
            @Nullable String release) {}

    /** A building's shard. Without a leader, its numbers are all zero and {@code waitingFor} says why. {@code health} counts its devices. */
    public record Building(
            String name,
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
            List<Alarm> alarms) {}

    /** Something that needs a person. Only one that can be acknowledged has an {@code id}, or a count above one. */
    public record Alarm(
            String kind,
            String subject,
            String text,
            @Nullable String since,
            @Nullable String id,
            long count) {}
}
