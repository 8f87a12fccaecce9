package org.rouse.coordinator.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rouse.coordinator.ClusterStatus;

/**
 * Which coordinators hold each building.
 *
 * @param share how much of the buildings that have no shard yet will fall to each coordinator
 */
public record ReplicaSpread(Map<String, List<String>> members, double share) {
    static final ReplicaSpread EVERYWHERE = new ReplicaSpread(Map.of(), 1);

    public static ReplicaSpread of(ClusterStatus status) {
        return new ReplicaSpread(
                status.buildings().stream()
                        .collect(Collectors.toMap(ClusterStatus.Building::name, ClusterStatus.Building::members)),
                Math.min(
                        1,
                        (double) status.margin().replicas()
                                / status.coordinators().size()));
    }

    long mostOnOneNode(Map<String, Long> bytesByBuilding) {
        Map<String, Long> byNode = new HashMap<>();
        long unplaced = 0;
        for (Map.Entry<String, Long> building : bytesByBuilding.entrySet()) {
            List<String> holders = members.getOrDefault(building.getKey(), List.of());
            holders.forEach(node -> byNode.merge(node, building.getValue(), Long::sum));
            unplaced += holders.isEmpty() ? building.getValue() : 0;
        }
        return byNode.values().stream().reduce(0L, Math::max) + (long) (share * unplaced);
    }
}
