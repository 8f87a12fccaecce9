package org.rouse.coordinator.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;

/**
 * Decides where each group should live and who should lead it. The counts of replicas, and of leaders, end up within
 * one of each other on all nodes; once loads have been measured, {@link LeadsByLoad} places the leaders. A placement that is already even is left as it is, since every move costs a snapshot
 * and every change of leader aborts what is undecided.
 */
final class Balancer {
    private final List<String> nodes;
    private final int replicas;
    private final boolean countsLeads;
    private final Predicate<String> mayFill;
    private final Predicate<String> isUp;
    private final List<List<String>> shards = new ArrayList<>();
    private final Map<String, Integer> held = new HashMap<>();
    private final Map<String, Integer> led = new HashMap<>();

    private Balancer(
            List<String> nodes, int replicas, boolean countsLeads, Predicate<String> mayFill, Predicate<String> isUp) {
        this.mayFill = mayFill;
        this.isUp = isUp;
        this.countsLeads = countsLeads;
        this.nodes = nodes;
        this.replicas = replicas;
    }

    /** A shard that has no founders yet is given them, up or not. No replica is moved to a node that is down. */
    static Directory balance(Directory directory, Predicate<String> isUp) {
        return balance(directory, directory.getCatalog().getWantedCount(), node -> true, isUp);
    }

    /** A node that is down is the first to be dropped, and is given nothing that another could take. */
    static Directory balance(Directory directory, int replicas, Predicate<String> isUp) {
        return balance(directory, replicas, isUp, isUp);
    }

    private static Directory balance(
            Directory directory, int replicas, Predicate<String> mayFill, Predicate<String> isUp) {
        boolean measured = directory.getShardsList().stream().anyMatch(shard -> shard.getLoad() > 0);
        Balancer balancer = new Balancer(
                directory.getCoordinatorsList().stream()
                        .filter(seat -> !seat.getLeaving())
                        .map(Seat::getNode)
                        .toList(),
                replicas,
                !measured,
                mayFill,
                isUp);
        directory.getShardsList().forEach(shard -> balancer.shards.add(balancer.staying(shard)));
        balancer.spread();
        List<String> catalog = balancer.staying(directory.getCatalog());
        balancer.fill(catalog);
        Directory.Builder next = directory.toBuilder().setCatalog(placed(directory.getCatalog(), catalog));
        for (int i = 0; i < directory.getShardsCount(); i++) {
            next.setShards(i, placed(directory.getShards(i), balancer.shards.get(i)));
        }
        return measured ? LeadsByLoad.spread(next.build()) : next.build();
    }

    /**
     * A group that is shrinking may have chosen a node whose death had yet to show. It then keeps another in its place. A newcomer
     * that has yet to be heard is not dead.
     */
    static Directory keepingTheLiving(Directory directory, Predicate<String> isUp, Predicate<String> wasEverUp) {
        List<String> living = directory.getCoordinatorsList().stream()
                .filter(seat -> !seat.getLeaving() && isUp.test(seat.getNode()))
                .map(Seat::getNode)
                .toList();
        Directory.Builder next = directory.toBuilder().setCatalog(keeping(directory.getCatalog(), living, wasEverUp));
        for (int i = 0; i < directory.getShardsCount(); i++) {
            next.setShards(i, keeping(directory.getShards(i), living, wasEverUp));
        }
        return next.build();
    }

    private static Placement keeping(Placement group, List<String> living, Predicate<String> wasEverUp) {
        List<String> kept = group.getHoldersList().stream()
                .sorted(Comparator.comparing(node -> !group.getWantedList().contains(node)))
                .filter(living::contains)
                .limit(group.getWantedCount())
                .toList();
        // With one holder too many, a replica is moving, perhaps to a node that has yet to be started.
        boolean shrinks = group.getHoldersCount() > group.getWantedCount() + 1
                && group.getWantedList().stream().allMatch(wasEverUp);
        return shrinks && kept.size() == group.getWantedCount() && !living.containsAll(group.getWantedList())
                ? placed(group, kept)
                : group;
    }

    private static Placement placed(Placement before, List<String> wanted) {
        return before.toBuilder()
                .addAllFounders(before.getFoundersCount() == 0 ? wanted : List.of())
                .clearWanted()
                .addAllWanted(wanted)
                .clearHolders()
                .addAllHolders(Stream.concat(wanted.stream(), before.getHoldersList().stream())
                        .distinct()
                        .toList())
                .build();
    }

    private List<String> staying(Placement placement) {
        List<String> members = new ArrayList<>(placement.getWantedList());
        members.retainAll(nodes);
        return members;
    }

    private void spread() {
        shards.forEach(members -> count(members, 1));
        for (List<String> members : shards) {
            boolean isNew = members.isEmpty();
            count(members, -1);
            fill(members);
            if (isNew) {
                members.sort(Comparator.comparingInt(this::led));
            }
            count(members, 1);
        }
        boolean moved = true;
        while (moved) {
            moved = moveReplica()
                    || (countsLeads
                            && nodes.stream()
                                    .sorted(Comparator.comparingInt(node -> -led(node)))
                                    .anyMatch(this::passLeadOn));
        }
    }

    /** To the number of replicas, up or down. The leader stays, if it is up. */
    private void fill(List<String> members) {
        while (members.size() > replicas) {
            members.remove(members.stream()
                    .filter(isUp.negate())
                    .findFirst()
                    .orElseGet(() ->
                            Collections.max(members.subList(1, members.size()), Comparator.comparingInt(this::held))));
        }
        while (members.size() < replicas) {
            members.add(nodes.stream()
                    .filter(node -> !members.contains(node))
                    .min(Comparator.comparing((String node) -> !mayFill.test(node))
                            .thenComparingInt(this::held)
                            .thenComparingInt(this::led))
                    .orElseThrow());
        }
    }

    private boolean moveReplica() {
        Comparator<String> load = Comparator.comparingInt(this::held).thenComparingInt(this::led);
        String fullest = Collections.max(nodes, load);
        String emptiest = nodes.stream().filter(isUp).min(load).orElse(fullest);
        if (held(fullest) - held(emptiest) < 2) {
            return false;
        }
        String busiest = Collections.max(nodes, Comparator.comparingInt(this::led));
        Predicate<List<String>> shedsLead =
                shard -> led(busiest) - led(emptiest) >= 2 && led(shard.get(0)) == led(busiest);
        // Best is a shard whose leadership has to move anyway, and otherwise one whose leader stays where it is.
        List<String> members = shards.stream()
                .filter(shard -> shard.contains(fullest) && !shard.contains(emptiest))
                .max(Comparator.comparing(shedsLead::test)
                        .thenComparing(shard -> !shard.get(0).equals(fullest)))
                .orElseThrow();
        boolean takesLead = shedsLead.test(members);
        count(members, -1);
        members.set(members.indexOf(fullest), emptiest);
        if (takesLead) {
            Collections.swap(members, 0, members.indexOf(emptiest));
        }
        count(members, 1);
        return true;
    }

    // A node may share no shard with one that leads too few, so look for the shortest chain of hand-overs between them.
    private boolean passLeadOn(String from) {
        Map<String, List<String>> reachedThrough = new HashMap<>();
        Deque<String> frontier = new ArrayDeque<>(List.of(from));
        while (!frontier.isEmpty()) {
            String node = frontier.remove();
            if (led(from) - led(node) >= 2) {
                for (List<String> shard = reachedThrough.get(node); shard != null; shard = reachedThrough.get(node)) {
                    String giver = shard.get(0);
                    count(shard, -1);
                    Collections.swap(shard, 0, shard.indexOf(node));
                    count(shard, 1);
                    node = giver;
                }
                return true;
            }
            for (List<String> shard : shards) {
                if (shard.get(0).equals(node)) {
                    for (String member : shard) {
                        if (!member.equals(from) && reachedThrough.putIfAbsent(member, shard) == null) {
                            frontier.add(member);
                        }
                    }
                }
            }
        }
        return false;
    }

    private void count(List<String> members, int change) {
        members.forEach(node -> held.merge(node, change, Integer::sum));
        if (!members.isEmpty()) {
            led.merge(members.get(0), change, Integer::sum);
        }
    }

    private int held(String node) {
        return held.getOrDefault(node, 0);
    }

    private int led(String node) {
        return led.getOrDefault(node, 0);
    }
}
