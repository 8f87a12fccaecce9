package org.rouse.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.peers.NodeHeartbeats;
import org.rouse.coordinator.peers.PeerSurvey;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Leaderless;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One order to force recovery. It runs on the node's first loop. A group is forced only if, all through a watch, no node led it
 * and its members that are up were too few to elect one. It then goes on from the newest log among them, wherever that is.
 */
final class ForcedRecovery {
    static final Comparator<Leaderless> BY_LOG =
            Comparator.comparingLong(Leaderless::getLastTerm).thenComparingLong(Leaderless::getLastIndex);

    private static final Logger LOG = LoggerFactory.getLogger(ForcedRecovery.class);
    private static final long LOOK_US = 100_000;
    private static final int LOOKS = 30;
    private static final int MOST_LOOKS_FOR_LEADERS = 300;

    private final HostedGroups hostedGroups;
    private final NodeHeartbeats peers;
    private final CompletableFuture<List<String>> done;
    private final List<Group> candidates;
    /** The node that each was left to. */
    private final Map<Group, String> forced = new LinkedHashMap<>();

    private ForcedRecovery(HostedGroups hostedGroups, CompletableFuture<List<String>> done) {
        this.hostedGroups = hostedGroups;
        this.done = done;
        peers = hostedGroups.peers();
        candidates = new ArrayList<>(hostedGroups.groups());
    }

    /** Gives the groups that were forced and have a leader again. */
    static CompletableFuture<List<String>> order(HostedGroups hostedGroups) {
        CompletableFuture<List<String>> done = new CompletableFuture<>();
        hostedGroups.loop().execute(() -> new ForcedRecovery(hostedGroups, done).watch(LOOKS));
        return done;
    }

    private void watch(int looksLeft) {
        PeerSurvey census = peers.census();
        candidates.removeIf(group -> !group.isLeaderless() || census.isLed(group.name()));
        if (looksLeft > 0 && !candidates.isEmpty()) {
            hostedGroups.loop().after(LOOK_US, () -> watch(looksLeft - 1));
            return;
        }
        candidates.forEach(group -> force(group, census));
        awaitLeaders(MOST_LOOKS_FOR_LEADERS);
    }

    private void force(Group group, PeerSurvey census) {
        SortedMap<String, Leaderless> replicas = census.leaderless(group.name());
        replicas.put(hostedGroups.self(), group.logEnd());
        // Of equal logs the first by name is taken, so two survivors that are both given the order agree.
        Map.Entry<String, Leaderless> newest = replicas.entrySet().stream()
                .max(Map.Entry.comparingByValue(BY_LOG))
                .orElseThrow();
        String objection = objection(group, census, replicas, newest.getValue());
        if (!objection.isEmpty()) {
            LOG.warn("{} is not forced, because {}.", group.name(), objection);
            return;
        }
        forced.put(group, newest.getKey());
        if (newest.getKey().equals(hostedGroups.self())) {
            group.forceRecovery();
        } else {
            LOG.warn("{} is left to {} to force, whose log is no older.", group.name(), newest.getKey());
            peers.askToForce(newest.getKey(), group.name());
        }
    }

    private String objection(Group group, PeerSurvey census, Map<String, Leaderless> replicas, Leaderless newest) {
        if (!peers.whyApart().isEmpty()) {
            return peers.whyApart();
        }
        if (census.isBehind()) {
            return "this node has yet to catch up with the directory";
        }
        List<String> holders = group.placement().getHoldersList();
        for (String holder : holders) {
            Heartbeat beat = census.kin().get(holder);
            if (beat != null && !replicas.containsKey(holder)) {
                return holder + " is up, and either has a leader or is still reading its log";
            }
        }
        if (newest.getLastIndex() == 0) {
            boolean allLost =
                    replicas.keySet().containsAll(holders) && !group.name().equals(Directories.CATALOG);
            return allLost ? "" : "no member that is up has a copy";
        }
        int voters = newest.getVotersCount();
        List<Leaderless> up = newest.getVotersList().stream()
                .filter(replicas::containsKey)
                .map(replicas::get)
                .toList();
        boolean hasHope = up.size() >= Math.min(voters, voters / 2 + 2)
                || up.stream().filter(Leaderless::getRejoined).count() > voters / 2;
        return voters > 1 && hasHope ? "enough of its members are up to elect a leader" : "";
    }

    private void awaitLeaders(int looksLeft) {
        PeerSurvey census = peers.census();
        List<String> led = forced.keySet().stream()
                .filter(group -> group.lead() != null || census.isLed(group.name()))
                .map(Group::name)
                .toList();
        if (led.size() < forced.size() && looksLeft > 0) {
            hostedGroups.loop().after(LOOK_US, () -> awaitLeaders(looksLeft - 1));
            return;
        }
        forced.forEach((group, node) -> {
            if (!led.contains(group.name())) {
                LOG.warn("{} was to be forced on {}, and has no leader yet.", group.name(), node);
            }
        });
        done.complete(led);
    }
}
