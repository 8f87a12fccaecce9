package org.rouse.shard.clients;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Fitness;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.HealthFacts;

/** Counts a building's devices by their health. */
final class Census {
    private static final String UNKNOWN = "unknown";

    private Census() {}

    /** The bag {@code health} waits before it gives a cell up, so as not to set rules off. A person is told at once. */
    @SuppressWarnings("EnumOrdinal")
    static Map<String, Integer> byHealth(Tenure tenure) {
        Set<String> unserved = tenure.plan().source().getCellsList().stream()
                .map(CellSpec::getGateway)
                .filter(cell -> tenure.state().notes().outage(cell) != null)
                .collect(Collectors.toSet());
        int[] byFitness = new int[Fitness.values().length];
        int unknown = 0;
        List<DeviceSpec> devices = tenure.plan().source().getDevicesList();
        for (int index = 0; index < devices.size(); index++) {
            Fitness shown = HealthFacts.shownInRoll(tenure.state(), index);
            if (!unserved.isEmpty()
                    && shown != Fitness.OUT_OF_SERVICE
                    && unserved.contains(devices.get(index).getCell())) {
                shown = Fitness.UNREACHABLE;
            }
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
