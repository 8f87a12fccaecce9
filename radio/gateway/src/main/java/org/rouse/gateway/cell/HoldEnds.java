package org.rouse.gateway.cell;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.HoldTerms;
import org.rouse.wire.Op;

/** When a device's long holds end at the latest, by this gateway's clock. That runs on while the shard is without power, and outlasts a wipe. */
final class HoldEnds {
    /** The oldest are forgotten, and the shard then has only its own count of them. */
    private static final int MOST = 32;

    private final TreeMap<Long, Long> endUsById = new TreeMap<>();

    void applied(long number, List<Op> ops, long nowUs) {
        for (int index = 0; index < ops.size(); index++) {
            if (ops.get(index) instanceof Op.Hold hold && hold.lastsMs() > HoldTerms.LONGEST_BRIEF_MS) {
                endUsById.put(DeviceTupleIds.put(number, index), nowUs + hold.lastsMs() * 1_000L);
            }
        }
        while (endUsById.size() > MOST) {
            endUsById.pollFirstEntry();
        }
    }

    Map<Long, Integer> leftMs(long nowUs) {
        Map<Long, Integer> leftMs = new TreeMap<>();
        endUsById.forEach((id, endUs) -> leftMs.put(id, (int) Math.max(0, (endUs - nowUs + 999) / 1_000)));
        return leftMs;
    }
}
