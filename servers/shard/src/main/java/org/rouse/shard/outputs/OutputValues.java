package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Value;

/**
 * One output's holds and base value, as its device was given them or as they are committed.
 *
 * @param holds the lowest first
 */
record OutputValues(List<Op> holds, @Nullable Value base) {
    OutputValues after(List<Op> ops) {
        PriorityLayers layers = layers();
        Value value = base;
        for (Op op : ops) {
            if (op.getVerb() == Verb.PUT) {
                value = PriorityLayers.value(op);
            } else {
                layers.play(op);
            }
        }
        return new OutputValues(layers.all(), value);
    }

    OutputValues without(List<Op> gone) {
        return new OutputValues(Lists.only(holds, hold -> !gone.contains(hold)), base);
    }

    /** The holds that keep the output now, and as timed ones end. */
    List<Op> keepers() {
        return layers().reachable();
    }

    /** The value that it shows, and then those that it will show as timed holds end. An output may have none. */
    List<@Nullable Value> shown() {
        List<Op> keepers = keepers();
        List<@Nullable Value> values = new ArrayList<>(2);
        keepers.forEach(hold -> values.add(PriorityLayers.value(hold)));
        if (keepers.isEmpty() || keepers.get(keepers.size() - 1).getLastsMs() > 0) {
            values.add(base);
        }
        return values;
    }

    /** Whether an output that has come to this from {@code before} shows only what it showed then, or what is committed. */
    boolean isOnCourse(OutputValues before, OutputValues committed) {
        List<@Nullable Value> now = shown();
        List<@Nullable Value> earlier = before.shown();
        List<@Nullable Value> wanted = committed.shown();
        return (earlier.indexOf(now.get(0)) == 0 || wanted.indexOf(now.get(0)) == 0)
                && now.stream().allMatch(value -> earlier.contains(value) || wanted.contains(value));
    }

    private PriorityLayers layers() {
        PriorityLayers layers = new PriorityLayers();
        holds.forEach(layers::play);
        return layers;
    }
}
