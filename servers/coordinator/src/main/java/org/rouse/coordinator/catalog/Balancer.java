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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.site.Place;

/**
 * Decides where each group should live and who should lead it, for one {@link Pool} at a time. No room gets a majority of a group
 * if that can be avoided. As far as that allows, the counts of replicas, and of leaders, end up within
 * one of each other on all of the pool's nodes; once loads have been measured, {@link LeadsByLoad} places the leaders. A placement that is already even is left as it is, since every move costs a snapshot
 * and every change of leader aborts what is undecided.
 */
final class Balancer {
    private final Pool pool;
    private final List<String> nodes;
    private final int usual;
    private final boolean countsLeads;
    private final Predicate<String> mayFill;
    private final Predicate<String> isUp;
    private final List<List<String>> shards = new ArrayList<>();
    private final Map<String, Integer> held = new HashMap<>();
    private final Map<String, Integer> led = new HashMap<>();

    private Balancer(Pool pool, int usual, boolean countsLeads, Predicate<String> mayFill, Predicate<String> isUp) {
        this.mayFill = mayFill;
        this.isUp = isUp;
        this.countsLeads = countsLeads;
        this.pool = pool;
        this.usual = usual;
        nodes = pool.nodes();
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
        Places.shortages(directory, replicas).stream().findFirst().ifPresent(shortage -> {
            throw new Directories.Objection(
                    shortage + " Add another coordinator there first, or move the building in buildings.csv");
        });
        Map<String, List<Integer>> shardsBySite = IntStream.range(0, directory.getShardsCount())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> directory.getShards(index).getSite()));
        Directory.Builder next = directory.toBuilder();
        Pool.bySite(directory, replicas).forEach((site, pool) -> {
            Balancer balancer = new Balancer(pool, replicas, !measured, mayFill, isUp);
            List<Integer> own = shardsBySite.getOrDefault(site, List.of());
            balancer.spread(own.stream().map(directory::getShards).toList());
            for (int i = 0; i < own.size(); i++) {
                next.setShards(own.get(i), placed(directory.getShards(own.get(i)), balancer.shards.get(i)));
            }
            if (site.equals(Place.DATA_CENTRES)) {
                List<String> catalog = balancer.staying(directory.getCatalog());
                balancer.fill(catalog, directory.getCatalog());
                next.setCatalog(placed(directory.getCatalog(), catalog));
            }
        });
        return measured ? LeadsByLoad.spread(next.build()) : next.build();
    }

    /**
     * A group that is shrinking may have chosen a node whose death had yet to show. It then keeps another in its place. A newcomer
     * that has yet to be heard is not dead.
     */
    static Directory keepingTheLiving(Directory directory, Predicate<String> isUp, Predicate<String> wasEverUp) {
        Map<String, List<String>> living = new HashMap<>();
        Pool.bySite(directory, directory.getCatalog().getWantedCount())
                .forEach((site, pool) ->
                        living.put(site, pool.nodes().stream().filter(isUp).toList()));
        UnaryOperator<Placement> keep =
                group -> keeping(group, living.getOrDefault(group.getSite(), List.of()), wasEverUp);
        return directory.toBuilder()
                .setCatalog(keep.apply(directory.getCatalog()))
                .clearShards()
                .addAllShards(directory.getShardsList().stream().map(keep).toList())
                .build();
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
        members.removeIf(node -> !pool.has(node));
        return members;
    }

    private void spread(List<Placement> placements) {
        placements.forEach(shard -> shards.add(staying(shard)));
        shards.forEach(members -> count(members, 1));
        for (int i = 0; i < shards.size(); i++) {
            List<String> members = shards.get(i);
            boolean isNew = members.isEmpty();
            count(members, -1);
            fill(members, placements.get(i));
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
    private void fill(List<String> members, Placement group) {
        int replicas = Places.replicas(group, usual);
        Comparator<String> burden = Comparator.comparingInt((String node) -> pool.neighbours(members, node))
                .thenComparingInt(this::held);
        while (members.size() > replicas) {
            members.remove(members.stream()
                    .filter(isUp.negate())
                    .findFirst()
                    .orElseGet(() -> Collections.max(members.subList(1, members.size()), burden)));
        }
        Predicate<String> mayTake = group.getFoundersCount() == 0 ? mayFill : isUp;
        int mostInARoom = members.size() < replicas ? pool.mostInARoom(replicas) : replicas;
        while (members.size() < replicas) {
            members.add(nodes.stream()
                    .filter(node -> !members.contains(node))
                    .min(Comparator.comparing((String node) -> !mayTake.test(node))
                            .thenComparing(node -> pool.neighbours(members, node) >= mostInARoom)
                            .thenComparing(load()))
                    .orElseThrow());
        }
        thinOut(members);
    }

    /** Moves members out of a room that holds too many: first those that are down, and the leader last. */
    private void thinOut(List<String> members) {
        List<String> givers = new ArrayList<>(members);
        Collections.reverse(givers);
        givers.sort(Comparator.comparing(isUp::test));
        for (String giver : givers) {
            if (pool.isCrowded(members, giver)) {
                nodes.stream()
                        .filter(isUp)
                        .filter(taker -> pool.mayReplace(members, giver, taker))
                        .min(load())
                        .ifPresent(taker -> members.set(members.indexOf(giver), taker));
            }
        }
    }

    private Comparator<String> load() {
        return Comparator.comparingInt(this::held).thenComparingInt(this::led);
    }

    private boolean moveReplica() {
        List<String> takers = nodes.stream().filter(isUp).sorted(load()).toList();
        for (String giver : nodes.stream().sorted(load().reversed()).toList()) {
            for (String taker : takers) {
                if (held(giver) - held(taker) < 2) {
                    break;
                }
                if (moveReplica(giver, taker)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean moveReplica(String fullest, String emptiest) {
        String busiest = Collections.max(nodes, Comparator.comparingInt(this::led));
        Predicate<List<String>> shedsLead =
                shard -> led(busiest) - led(emptiest) >= 2 && led(shard.get(0)) == led(busiest);
        // Best is a shard whose leadership has to move anyway, and otherwise one whose leader stays where it is.
        List<String> members = shards.stream()
                .filter(shard -> pool.mayReplace(shard, fullest, emptiest))
                .max(Comparator.comparing(shedsLead::test)
                        .thenComparing(shard -> !shard.get(0).equals(fullest)))
                .orElse(null);
        if (members == null) {
            return false;
        }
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
