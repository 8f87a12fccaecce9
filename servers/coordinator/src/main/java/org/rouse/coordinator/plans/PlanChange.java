package org.rouse.coordinator.plans;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.shard.state.Succession;

/** One building's plan before and after an edit. A building that is new has an empty one before. */
public record PlanChange(BuildingPlan before, BuildingPlan after, Succession succession, boolean keepsEveryDevice) {
    public static List<PlanChange> between(List<StoredPlan> earlierPlans, List<StoredPlan> changedPlans) {
        Map<String, StoredPlan> earlier = new HashMap<>();
        earlierPlans.forEach(plan -> earlier.put(plan.getBuilding(), plan));
        return changedPlans.stream()
                .map(plan -> {
                    StoredPlan old = earlier.get(plan.getBuilding());
                    BuildingPlan before = old == null ? BuildingPlan.getDefaultInstance() : Packing.plan(old);
                    BuildingPlan after = Packing.plan(plan);
                    return new PlanChange(
                            before,
                            after,
                            new Succession(before, after),
                            before.getDevicesList().equals(after.getDevicesList()));
                })
                .toList();
    }
}
