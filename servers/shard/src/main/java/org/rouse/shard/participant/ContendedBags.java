package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.rouse.shard.leading.LeaderContext;

/**
 * The store bags in which this shard's own transactions have lately queued behind another shard's. One that comes to such a bag
 * while it holds a counter abroad may be waiting in a circle, and each circle costs a round.
 */
final class ContendedBags {
    private static final long REMEMBERED_US = 600_000_000;

    private final LeaderContext context;
    private final Map<String, Long> queuedUs = new HashMap<>();

    ContendedBags(LeaderContext context) {
        this.context = context;
    }

    void queued(Branch branch, Set<Branch> obstacles) {
        if (!branch.wantsVotes() || !isOwn(branch)) {
            return;
        }
        for (Branch other : obstacles) {
            String bag = isOwn(other) ? null : other.firstBagAmong(Set.copyOf(branch.unboundBags()));
            if (bag != null && queuedUs.put(bag, context.steadyUs()) == null) {
                queuedUs.values().removeIf(atUs -> context.steadyUs() - atUs >= REMEMBERED_US);
            }
        }
    }

    boolean isCrossed(String bag) {
        Long atUs = queuedUs.get(bag);
        return atUs != null && context.steadyUs() - atUs < REMEMBERED_US;
    }

    private boolean isOwn(Branch branch) {
        return branch.txn.getHome().equals(context.building());
    }
}
