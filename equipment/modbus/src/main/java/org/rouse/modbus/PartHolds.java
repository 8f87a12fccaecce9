package org.rouse.modbus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.rouse.device.firmware.HoldTimers;
import org.rouse.device.memory.Change.Holding;
import org.rouse.device.memory.Memory;
import org.rouse.tuples.DeviceTupleIds;

/** Times the holds of parts that are not all written yet, by the second rule of {@link OwedWrites}. */
final class PartHolds {
    private final Memory memory;
    private final Outputs outputs;
    private final HoldTimers timers;
    private final LongPredicate awaitsWrites;

    /** The holds whose time began ahead of a stuck write. */
    private final Set<Long> begunEarly = new HashSet<>();

    /** {@code awaitsWrites} says of a tuple's id whether its part is still open. */
    PartHolds(Memory memory, Outputs outputs, HoldTimers timers, LongPredicate awaitsWrites) {
        this.memory = memory;
        this.outputs = outputs;
        this.timers = timers;
        this.awaitsWrites = awaitsWrites;
    }

    void tick() {
        begunEarly.retainAll(holdIds());
        timers.tick(hold -> awaitsWrites.test(hold.id()) && !beginEarly(hold.id()));
    }

    /** The holds of one part begin together, or a pump could run on after its valve has closed. */
    private boolean beginEarly(long id) {
        if (holdsOfItsPart(id)
                .anyMatch(hold -> hold.op().lastsMs() > 0
                        && outputs.standsAheadOfAStuckWrite(hold.op().point()))) {
            begunEarly.add(id);
        }
        return begunEarly.contains(id);
    }

    private List<Long> holdIds() {
        return memory.holds().all().stream().map(Holding::id).toList();
    }

    private Stream<Holding> holdsOfItsPart(long id) {
        return memory.holds().all().stream().filter(hold -> areOfOnePart(hold.id(), id));
    }

    private static boolean areOfOnePart(long id, long otherId) {
        return DeviceTupleIds.partNumber(id) == DeviceTupleIds.partNumber(otherId);
    }
}
