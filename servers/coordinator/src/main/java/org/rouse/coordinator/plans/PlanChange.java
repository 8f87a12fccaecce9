package org.rouse.coordinator.plans;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.shard.state.DeviceSuccessors;

/** One building's plan before and after an edit. A building that is new has an empty one before. */
public record PlanChange(
        BuildingPlan before, BuildingPlan after, DeviceSuccessors deviceSuccessors, boolean keepsEveryDevice) {
    public static List<PlanChange> between(List<StoredPlan> earlierPlans, List<StoredPlan> changedPlans) {
        Map<String, StoredPlan> earlier = new HashMap<>();
        earlierPlans.forEach(plan -> earlier.put(plan.getBuilding(), plan));
        return changedPlans.stream()
                .map(plan -> {
                    StoredPlan old = earlier.get(plan.getBuilding());
                    BuildingPlan before = old == null ? BuildingPlan.getDefaultInstance() : Compression.plan(old);
                    BuildingPlan after = Compression.plan(plan);
                    return new PlanChange(
                            before,
                            after,
                            new DeviceSuccessors(before, after),
                            before.getDevicesList().equals(after.getDevicesList()));
                })
                .toList();
    }
}
