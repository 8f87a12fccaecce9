package org.rouse.shard.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.SafetyRule;

/** The devices of a building on which each {@code safety} rule depends: those that it names, and those that it reads through an aggregate. */
public final class SafetyNeeds {
    private SafetyNeeds() {}

    public static List<SafetyRule> in(BuildingPlan plan) {
        if (plan.getSafetyAggregatesCount() == 0) {
            return plan.getSafetyRulesList();
        }
        Map<String, SafetyRule> byName = new LinkedHashMap<>();
        plan.getSafetyRulesList().forEach(rule -> byName.put(rule.getName(), rule));
        plan.getSafetyAggregatesList().forEach(rule -> byName.merge(rule.getName(), rule, SafetyNeeds::joined));
        return List.copyOf(byName.values());
    }

    private static SafetyRule joined(SafetyRule named, SafetyRule aggregated) {
        TreeSet<String> devices = new TreeSet<>(named.getDevicesList());
        devices.addAll(aggregated.getDevicesList());
        return named.toBuilder().clearDevices().addAllDevices(devices).build();
    }
}
