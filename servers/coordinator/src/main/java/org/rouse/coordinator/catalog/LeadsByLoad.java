package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;

/** Spreads leaders so that the busiest node has as little work as single hand-overs can leave it. No replica moves. */
final class LeadsByLoad {
    /** A hand-over aborts what is undecided, so it must take this share of the work off the node that gives it. */
    private static final double LEAST_GAIN = 0.05;

    private final List<Placement> shards;
    private final Map<String, Long> led = new TreeMap<>();

    private LeadsByLoad(Directory directory) {
        shards = new ArrayList<>(directory.getShardsList());
        shards.forEach(shard -> led.merge(shard.getWanted(0), weight(shard), Long::sum));
    }

    static Directory spread(Directory directory) {
        LeadsByLoad leads = new LeadsByLoad(directory);
        // Each move lowers the sum of the squares of the nodes' loads, so this ends.
        boolean moved = true;
        while (moved) {
            moved =
                    leads.led.keySet().stream()
                            .sorted(Comparator.comparingLong(node -> -leads.led(node)))
                            .toList()
                            .stream()
                            .anyMatch(leads::relieve);
        }
        return directory.toBuilder().clearShards().addAllShards(leads.shards).build();
    }

    /** The load of the node that leads most. */
    static long busiest(Directory directory) {
        return new LeadsByLoad(directory)
                .led.values().stream().max(Long::compare).orElse(0L);
    }

    private boolean relieve(String giver) {
        double bestPeak = led(giver) * (1 - LEAST_GAIN);
        int bestShard = -1;
        String bestTaker = giver;
        for (int index = 0; index < shards.size(); index++) {
            Placement shard = shards.get(index);
            if (shard.getWanted(0).equals(giver)) {
                String taker = Collections.min(shard.getWantedList(), Comparator.comparingLong(this::led));
                long peak = Math.max(led(giver) - weight(shard), led(taker) + weight(shard));
                if (peak < bestPeak) {
                    bestPeak = peak;
                    bestShard = index;
                    bestTaker = taker;
                }
            }
        }
        if (bestShard >= 0) {
            handOver(bestShard, bestTaker);
        }
        return bestShard >= 0;
    }

    private void handOver(int index, String taker) {
        Placement shard = shards.get(index);
        led.merge(shard.getWanted(0), -weight(shard), Long::sum);
        led.merge(taker, weight(shard), Long::sum);
        List<String> wanted = new ArrayList<>(shard.getWantedList());
        Collections.swap(wanted, 0, wanted.indexOf(taker));
        shards.set(index, shard.toBuilder().clearWanted().addAllWanted(wanted).build());
    }

    private long led(String node) {
        return led.getOrDefault(node, 0L);
    }

    /** Idle shards still count, so that they are spread by their number. */
    private static long weight(Placement shard) {
        return shard.getLoad() + 1;
    }
}
