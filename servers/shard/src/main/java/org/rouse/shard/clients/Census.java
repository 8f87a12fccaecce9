package org.rouse.shard.clients;

import java.util.LinkedHashMap;
import java.util.Map;
import org.rouse.messages.proto.CellSpec;
import org.rouse.rules.Fitness;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.HealthFacts;

/** Counts a building's devices by their health. */
final class Census {
    private static final String UNKNOWN = "unknown";

    private Census() {}

    /** The bag {@code health} waits before it gives a cell up, so as not to set rules off. A person is told at once. */
    static Map<String, Integer> byHealth(Tenure tenure) {
        Map<String, Integer> counts = new LinkedHashMap<>();
        for (Fitness state : Fitness.values()) {
            counts.put(state.toString(), 0);
        }
        counts.put(UNKNOWN, 0);
        for (CellSpec cell : tenure.plan().source().getCellsList()) {
            boolean unserved = tenure.state().notes().outage(cell.getGateway()) != null;
            for (String device : tenure.plan().namesIn(cell.getGateway())) {
                Fitness shown = HealthFacts.shown(tenure.state(), device);
                Fitness known = unserved && shown != Fitness.OUT_OF_SERVICE ? Fitness.UNREACHABLE : shown;
                counts.merge(known == null ? UNKNOWN : known.toString(), 1, Integer::sum);
            }
        }
        return counts;
    }
}
