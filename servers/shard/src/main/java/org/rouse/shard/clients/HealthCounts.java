package org.rouse.shard.clients;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Fitness;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.HealthFacts;

/** Counts a building's devices by their health. */
final class HealthCounts {
    private static final String UNKNOWN = "unknown";

    private HealthCounts() {}

    @SuppressWarnings("EnumOrdinal")
    static Map<String, Integer> byHealth(LeaderContext context) {
        int[] byFitness = new int[Fitness.values().length];
        int unknown = 0;
        List<DeviceSpec> devices = context.plan().source().getDevicesList();
        for (int index = 0; index < devices.size(); index++) {
            Fitness shown = HealthFacts.toAPerson(
                    context.state(), devices.get(index), HealthFacts.shownInRoll(context.state(), index));
            if (shown == null) {
                unknown++;
            } else {
                byFitness[shown.ordinal()]++;
            }
        }
        Map<String, Integer> counts = new LinkedHashMap<>();
        for (Fitness state : Fitness.values()) {
            counts.put(state.toString(), byFitness[state.ordinal()]);
        }
        counts.put(UNKNOWN, unknown);
        return counts;
    }
}
