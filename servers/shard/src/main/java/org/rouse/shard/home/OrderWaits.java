package org.rouse.shard.home;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.rouse.messages.Protos;
import org.rouse.rules.Priority;
import org.rouse.shard.proto.EarlierOutput;
import org.rouse.shard.proto.OrderWait;

/** Which returning outputs wait for which. In a circle the wait of the lower, and then of the older commit gives way. */
final class OrderWaits {
    /** Every building must find the same wait the weakest. */
    private static final Comparator<OrderWait> WEAKEST_FIRST = Comparator.comparing(
                    (OrderWait wait) -> Priority.valueOf(wait.getUrgency().name()), Comparator.reverseOrder())
            .thenComparingLong(OrderWait::getSinceUs)
            .thenComparing(wait -> Protos.text(wait.getTxn()))
            .thenComparing(OrderWait::getDevice)
            .thenComparing(OrderWait::getPoint);

    private final Map<String, Set<OrderWait>> byDevice = new HashMap<>();
    /** Most waits are in no circle, and many are for one output. */
    private final Map<EarlierOutput, Set<OrderWait>> behindEach = new HashMap<>();

    void add(OrderWait wait) {
        byDevice.computeIfAbsent(wait.getDevice(), any -> new LinkedHashSet<>()).add(wait);
        behindEach.clear();
    }

    /** The waits that keep these outputs back, however indirectly. */
    Set<OrderWait> behind(List<EarlierOutput> outputs) {
        return behind(outputs, any -> true);
    }

    boolean givesWay(OrderWait wait) {
        return behindEach
                        .computeIfAbsent(wait.getAwaited(), awaited -> behind(List.of(awaited)))
                        .contains(wait)
                && behind(List.of(wait.getAwaited()), other -> WEAKEST_FIRST.compare(other, wait) >= 0)
                        .contains(wait);
    }

    private Set<OrderWait> behind(List<EarlierOutput> outputs, Predicate<OrderWait> counts) {
        Set<OrderWait> found = new LinkedHashSet<>();
        Set<EarlierOutput> seen = new HashSet<>(outputs);
        ArrayDeque<EarlierOutput> open = new ArrayDeque<>(outputs);
        while (!open.isEmpty()) {
            EarlierOutput output = open.remove();
            for (OrderWait wait : byDevice.getOrDefault(output.getDevice(), Set.of())) {
                if ((output.getPoint().isEmpty() || output.getPoint().equals(wait.getPoint()))
                        && counts.test(wait)
                        && found.add(wait)
                        && seen.add(wait.getAwaited())) {
                    open.add(wait.getAwaited());
                }
            }
        }
        return found;
    }
}
