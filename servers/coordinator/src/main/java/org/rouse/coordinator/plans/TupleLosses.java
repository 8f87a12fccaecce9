package org.rouse.coordinator.plans;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.shard.editing.DiscardedData;
import org.rouse.tuples.Tuple;

/** The tuples that a change of the site would lose, and that its author has not agreed to. */
public final class TupleLosses {
    /** The most that one read of a bag gives. */
    public static final int MOST_READ = 10_000;

    private final Map<String, DiscardedData> discards = new TreeMap<>();
    private final Map<String, StoredPlan.Droppable.Builder> agreed = new HashMap<>();

    public TupleLosses(List<PlanChange> changes, EditWaivers editWaivers) {

        for (PlanChange change : changes) {
            StoredPlan.Droppable.Builder droppable = StoredPlan.Droppable.newBuilder();
            agreed.put(change.after().getBuilding(), droppable);
            Set<String> renamed = RenamedRooms.in(change).bags().keySet();
            for (DiscardedData discard :
                    DiscardedData.allOf(change.before(), change.after(), change.deviceSuccessors(), renamed)) {
                if (editWaivers.mayDropTuplesOf(discard.bag())) {
                    droppable.addBags(discard.bag());
                } else {
                    discards.put(discard.bag(), discard);
                }
            }
        }
    }

    /** One of the changed plans, with what its shard may drop. The shard keeps whatever else it finds. */
    public StoredPlan withConsent(StoredPlan plan) {
        return plan.toBuilder()
                .setDroppable(Objects.requireNonNull(agreed.get(plan.getBuilding())))
                .build();
    }

    /** Those that have to be read. */
    public Set<String> bags() {
        return discards.keySet();
    }

    /** How many of the bag's tuples to read: enough to find one that the site's files lack. */
    public int limit(String bag) {
        DiscardedData discard = Objects.requireNonNull(discards.get(bag));
        return discard.isWhole() ? Math.min(discard.declared().size() + 1, MOST_READ) : MOST_READ;
    }

    /** A sentence if the bag would lose any, given its first tuples and how many it has. */
    public List<String> among(String bag, List<Tuple> tuples, long size) {
        DiscardedData discard = Objects.requireNonNull(discards.get(bag));
        List<Tuple> lost = discard.lostOf(tuples);
        long unread = discard.isWhole() ? size - tuples.size() : 0;
        return lost.isEmpty() && unread == 0
                ? List.of()
                : List.of(discard.describe("would lose", lost, lost.size() + unread)
                        + "; a rollback would not bring them back. Move or take them first, or give --drop-tuples "
                        + bag);
    }
}
