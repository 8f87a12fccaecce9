package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;

/**
 * How many coordinators the cluster could lose just now, going by what each group's leader says of its voters. A voter with a slow disk
 * keeps its group alive, but is no spare.
 */
public final class Redundancy {
    /** The groups with no leader, or with one that vouches for no majority. */
    private final List<Placement> stalled = new ArrayList<>();

    private final List<Voters> led = new ArrayList<>();
    private final Map<String, Heartbeat> staying = new HashMap<>();
    private final boolean isAnyLinkCut;
    private final boolean changingLeader;

    /** The nodes that are up, in groups that have no more up than they need. */
    private final Set<String> lastUp = new HashSet<>();

    /** {@code whole} are those of the ready that have all of the history too, and {@code slowSyncMs} is 0 for each whose disk is not slow. */
    private record Voters(
            Placement group, int majority, List<String> ready, List<String> whole, Map<String, Integer> slowSyncMs) {
        boolean needs(String node) {
            List<String> keepers = whole.isEmpty() ? ready : whole;
            return (ready.contains(node) && spare() < 1)
                    || syncMsOfAMajority(voter -> !voter.equals(node)) > 2 * syncMsOfAMajority(voter -> true)
                    || (keepers.contains(node) && whole.size() <= majority);
        }

        int spare() {
            return ready.size() - majority;
        }

        int quickSpare() {
            return Math.max(0, Collections.frequency(slowSyncMs.values(), 0) - majority);
        }

        private long syncMsOfAMajority(Predicate<String> among) {
            return ready.stream()
                    .filter(among)
                    .mapToLong(voter -> requireNonNull(slowSyncMs.get(voter)))
                    .sorted()
                    .skip(majority - 1L)
                    .findFirst()
                    .orElse(0);
        }
    }

    /** {@code heartbeats} gives null for a node that is down. */
    public Redundancy(Directory directory, Function<String, @Nullable Heartbeat> heartbeats) {
        Map<String, Lead> leads = new HashMap<>();
        for (Seat seat : directory.getCoordinatorsList()) {
            Heartbeat beat = heartbeats.apply(seat.getNode());
            if (beat != null) {
                beat.getLeadsList()
                        .forEach(lead -> leads.merge(
                                lead.getGroup(), lead, BinaryOperator.maxBy(Comparator.comparingLong(Lead::getTerm))));
                if (!beat.getStopping() && !beat.getDiskHangs()) {
                    staying.put(seat.getNode(), beat);
                }
            }
        }
        for (Placement group : Directories.placements(directory)) {
            List<String> up =
                    group.getWantedList().stream().filter(staying::containsKey).toList();
            if (up.size() == group.getWantedCount() / 2 + 1) {
                lastUp.addAll(up);
            }
            Lead lead = leads.get(group.getGroup());
            Voters voters = lead == null ? null : voters(group, lead, staying);
            if (voters == null || voters.spare() < 0) {
                stalled.add(group);
            } else {
                led.add(voters);
            }
        }
        isAnyLinkCut = staying.values().stream().anyMatch(beat -> beat.getRelayedCount() > 0);
        changingLeader = stalled.stream()
                        .anyMatch(group -> group.getHoldersList().stream().anyMatch(staying::containsKey))
                || leads.values().stream().anyMatch(Lead::getCounting);
    }

    private static Voters voters(Placement group, Lead lead, Map<String, Heartbeat> staying) {
        List<String> ready =
                lead.getReadyList().stream().filter(staying::containsKey).toList();
        List<String> whole = ready.stream()
                .filter(node ->
                        !requireNonNull(staying.get(node)).getCopyingList().contains(lead.getGroup()))
                .toList();
        Map<String, Integer> slowSyncMs = new HashMap<>();
        ready.forEach(
                node -> slowSyncMs.put(node, requireNonNull(staying.get(node)).getSlowSyncMs()));
        return new Voters(group, lead.getVotersCount() / 2 + 1, ready, whole, slowSyncMs);
    }

    /** Whether the figures may be too low only because a group is between two leaders. */
    boolean mayBeChangingLeader() {
        return changingLeader;
    }

    /** With these groups going on, whichever nodes the failures hit. */
    int failuresToSpare(Predicate<Placement> groups) {
        List<Voters> such =
                led.stream().filter(voters -> groups.test(voters.group)).toList();
        return stalled.stream().noneMatch(groups)
                        && staying.keySet().stream().noneMatch(node -> isTheOnlyBridge(node, such))
                ? such.stream().mapToInt(Voters::quickSpare).min().orElse(0)
                : 0;
    }

    /** The groups that have a majority, and would have none without these nodes. */
    List<String> stoppedWithout(Collection<String> nodes) {
        return led.stream()
                .filter(voters -> voters.ready.stream().filter(nodes::contains).count() > voters.spare())
                .map(voters -> voters.group.getGroup())
                .toList();
    }

    /** Whether some group that has a majority would have none without this node. */
    public boolean isNeededForAMajority(String node) {
        return lastUp.contains(node)
                || (!changingLeader
                        && led.stream().anyMatch(voters -> voters.ready.contains(node) && voters.spare() < 1));
    }

    /** A restart counts as a failure, because the node votes again only after a majority of the others has let it in. It may also come back with an empty disk. */
    boolean isSafeToRestart(String node) {
        return stalled.stream().noneMatch(group -> group.getHoldersList().contains(node))
                && led.stream().noneMatch(voters -> voters.needs(node))
                && !isTheOnlyBridge(node, led);
    }

    /** Whether some group would be left with no voter that reaches a majority. */
    private boolean isTheOnlyBridge(String node, List<Voters> groups) {
        return isAnyLinkCut
                && groups.stream().anyMatch(voters -> {
                    List<String> rest = voters.ready.stream()
                            .filter(voter -> !voter.equals(node))
                            .toList();
                    return rest.stream()
                            .noneMatch(heir -> rest.stream()
                                            .filter(other -> canTalkWithout(node, heir, other))
                                            .count()
                                    >= voters.majority);
                });
    }

    /** A message passes through at most one relay. */
    private boolean canTalkWithout(String absent, String one, String other) {
        return areLinked(one, other)
                || staying.keySet().stream()
                        .anyMatch(relay -> !relay.equals(absent) && areLinked(one, relay) && areLinked(relay, other));
    }

    private boolean areLinked(String one, String other) {
        return !requireNonNull(staying.get(one)).getRelayedList().contains(other)
                && !requireNonNull(staying.get(other)).getRelayedList().contains(one);
    }
}
