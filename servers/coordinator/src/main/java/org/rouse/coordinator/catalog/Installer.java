package org.rouse.coordinator.catalog;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.PlacementOrBuilder;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.platform.Loop;

/**
 * Brings each shard up to its plan. A new leader first asks which version a shard has, so that a change of the catalog's
 * leader sends no plans. A shard that does not answer is asked again at the next {@link #push}.
 *
 * <p>A plan holds up a loop of each of its shard's members, and an edit of a template changes every building's. So each node is given only a
 * few at a time, or its rules and Raft's heartbeats would wait for them all.
 */
final class Installer {
    /** Of packed plans. It is about one building of 3,000 devices. */
    private static final int BYTES_AT_ONCE = 32 << 10;

    /** A shard that takes longer is waiting for something, and holds up no other. */
    private static final long TURN_US = 1_000_000;

    private final Loop loop;
    private final Map<String, Turn> turns = new HashMap<>();
    private final CatalogState state;
    private final CatalogHost host;
    private final ShardVersions installed;
    private final Set<String> asking = new HashSet<>();
    /** Why each building has turned its plan down, for an internal error. */
    private final Map<String, Failure> failures = new HashMap<>();

    private boolean stopped;

    private record Turn(List<String> nodes, int bytes, long endsUs) {}

    private record Failure(long version, String why) {}

    Installer(CatalogState state, CatalogHost host, Loop loop) {
        this.loop = loop;
        this.state = state;
        this.host = host;
        installed = new ShardVersions(host);
    }

    void stop() {
        stopped = true;
    }

    void push() {
        turns.values().removeIf(turn -> turn.endsUs <= loop.nowUs());
        for (StoredPlan plan : state.plans()) {
            String building = plan.getBuilding();
            if (installed.of(building) < plan.getVersion()
                    && host.siteHiding(building) == null
                    && !asking.contains(building)
                    && takesATurn(plan)) {
                asking.add(building);
                ask(plan.toBuilder().clearPlan().build(), plan);
            }
        }
    }

    /** A shard whose version is unknown, as a new one or one with a new leader, is asked at once. */
    private boolean takesATurn(StoredPlan plan) {
        if (installed.of(plan.getBuilding()) == 0) {
            return true;
        }
        Turn turn = new Turn(host.members(plan.getBuilding()), plan.getPlan().size(), loop.nowUs() + TURN_US);
        for (String node : turn.nodes) {
            int bytes = turns.values().stream()
                    .filter(other -> other.nodes.contains(node))
                    .mapToInt(Turn::bytes)
                    .sum();
            if (bytes > 0 && bytes + turn.bytes > BYTES_AT_ONCE) {
                return false;
            }
        }
        turns.put(plan.getBuilding(), turn);
        return true;
    }

    /** Whether no shard still lacks a plan of this version of the site or an earlier one, unless it cannot install it or is out of reach. */
    boolean hasInstalled(long siteVersion) {
        return state.plans().stream()
                .allMatch(plan -> installed.of(plan.getBuilding()) >= Math.min(siteVersion, plan.getVersion())
                        || failure(plan) != null
                        || host.siteHiding(plan.getBuilding()) != null);
    }

    List<String> sitesBehind() {
        Map<String, Long> noted = state.directory().getShardsList().stream()
                .collect(Collectors.toMap(Placement::getGroup, Placement::getInstalled));
        Stream<String> lacking = state.plans().stream()
                .filter(plan -> Math.max(installed.of(plan.getBuilding()), noted.getOrDefault(plan.getBuilding(), 0L))
                        < plan.getVersion())
                .map(plan -> host.siteHiding(plan.getBuilding()));
        List<String> outOfReach = host.sitesOutOfReach();
        // A move changes no plan, and needs the sites at both of its ends.
        Stream<String> moving = state.directory().getShardsList().stream()
                .filter(shard -> shard.getHoldersCount() > shard.getWantedCount())
                .map(shard ->
                        outOfReach.contains(shard.getSite()) ? shard.getSite() : host.siteHiding(shard.getGroup()));
        return Stream.concat(lacking, moving)
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .toList();
    }

    /** Notes what the sites have installed, once no answer is awaited, so that an edit costs one more change. */
    Directory withInstalls(Directory directory) {
        Predicate<PlacementOrBuilder> isNews =
                shard -> !shard.getSite().isEmpty() && installed.of(shard.getGroup()) > shard.getInstalled();
        if (directory.getShardsList().stream().noneMatch(isNews) || !hasInstalled(directory.getSiteVersion())) {
            return directory;
        }
        Directory.Builder next = directory.toBuilder();
        next.getShardsBuilderList().stream()
                .filter(isNews)
                .forEach(shard -> shard.setInstalled(installed.of(shard.getGroup())));
        return next.build();
    }

    List<String> failures() {
        return state.plans().stream()
                .map(this::failure)
                .filter(Objects::nonNull)
                .toList();
    }

    private @Nullable String failure(StoredPlan plan) {
        Failure failure = failures.get(plan.getBuilding());
        return failure == null || failure.version != plan.getVersion()
                ? null
                : "the site is stored, but " + plan.getBuilding() + " goes on with the one before: " + failure.why;
    }

    private void ask(StoredPlan sent, StoredPlan plan) {
        LongConsumer note = installed.asking(plan.getBuilding());
        host.call(
                plan.getBuilding(),
                Question.newBuilder()
                        .setInstall(sent)
                        .setInANewEpoch(state.directory().getReplacesALostCluster() && plan.getVersion() > 1)
                        .build(),
                result -> answered(sent, plan, note, result));
    }

    private void answered(StoredPlan sent, StoredPlan plan, LongConsumer note, Result result) {
        if (result.getCatalog().getMistakesCount() > 0) {
            failures.put(
                    plan.getBuilding(),
                    new Failure(plan.getVersion(), result.getCatalog().getMistakes(0)));
        } else if (result.hasInstalled()) {
            failures.remove(plan.getBuilding());
            note.accept(result.getInstalled());
            if (!stopped
                    && result.getInstalled() < plan.getVersion()
                    && sent.getPlan().isEmpty()) {
                ask(plan, plan);
                return;
            }
        }
        asking.remove(plan.getBuilding());
        turns.remove(plan.getBuilding());
    }
}
