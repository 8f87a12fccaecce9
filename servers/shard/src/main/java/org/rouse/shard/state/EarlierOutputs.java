package org.rouse.shard.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.TupleData;
import org.rouse.shard.proto.PendingPart;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/** Notes where a device's interlocked outputs may stand until it applies a part. Its bag and its holds show only where they will. */
final class EarlierOutputs {
    private EarlierOutputs() {}

    /** Call it before each of the part's ops is taken in, since the device passes through what each of them leaves. */
    static List<TupleData> before(ShardState state, Op op) {
        String name = op.getBag();
        if (!state.plan.interlocks().names(name)) {
            return List.of();
        }
        DeviceState device = state.device(name);
        PendingPart part = device.pending.get(op.getNumber());
        Set<TupleData> values = new LinkedHashSet<>(part == null ? List.of() : part.getEarlierList());
        for (Entry entry : state.shardBags.entries(name)) {
            if (entry.tuple().get(0) instanceof Value.Text point
                    && state.plan.interlocks().names(name, point.text())) {
                PriorityLayers.of(entry.tuple(), device.output(point.text()).holds())
                        .reachable()
                        .forEach(layer -> values.add(layer.getEntry().getTuple()));
            }
        }
        return List.copyOf(values);
    }
}
