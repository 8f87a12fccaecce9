package org.rouse.shard.state;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.tuples.IndexedBag;

/**
 * A bag's name with what it stands for, so that a rule or a claim looks it up once.
 *
 * <p>It always gives what a look-up by its name would. The state counts each change to what any name stands for, as by an edit, a join
 * or a restore, and a reference from before that looks its name up again. So nobody has to be told. Only one thread may use it.
 */
public final class BagRef {
    private final String name;
    private @Nullable ShardState state;
    private long changes;
    private boolean isOwn;
    private @Nullable DeviceSpec spec;
    private @Nullable DeviceState device;
    private @Nullable IndexedBag tuples;

    public BagRef(String name) {
        this.name = name;
    }

    public String name() {
        return name;
    }

    /** As {@link Plan#owns}. */
    public boolean isOwn(ShardState in) {
        follow(in);
        return isOwn;
    }

    /** Null unless it is one of the plan's devices. */
    public @Nullable DeviceSpec spec(ShardState in) {
        follow(in);
        return spec;
    }

    /** Likewise. */
    public @Nullable DeviceState device(ShardState in) {
        follow(in);
        return device;
    }

    /** Null if the shard neither has nor follows the bag. */
    public @Nullable IndexedBag tuples(ShardState in) {
        follow(in);
        return tuples;
    }

    @SuppressWarnings("ReferenceEquality")
    private void follow(ShardState in) {
        long now = in.devices.changes() + in.shardBags.bags.changes();
        if (in != state || now != changes) {
            state = in;
            changes = now;
            int number = in.plan.numbers().of(name);
            isOwn = number != BagNumbers.ABSENT;
            spec = isOwn ? in.plan.device(number) : null;
            device = spec != null ? in.devices.at(number) : null;
            tuples = isOwn ? in.shardBags.bags.at(number) : in.shardBags.bag(name);
        }
    }
}
