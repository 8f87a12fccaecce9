package org.rouse.shard.state;

import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.shard.proto.Prepared;

/**
 * The commands of a committed promise that are not given with the commit. They stay owed, as a later stage's do, and a follow-up of this
 * shard gives them once it is safe. A withheld part of a follow-up stays owed whole.
 */
record WithheldCommands(ShardState state, Prepared promise, List<String> devices) {
    /** What takes effect now, and the later stages. */
    List<Op> rest() {
        return promise.getOpsList().stream().filter(op -> !has(op)).toList();
    }

    boolean has(Op op) {
        return op.getStage() == 0
                && Ops.writes(op)
                && devices.contains(op.getBag())
                && (promise.hasFollows()
                        || state.plan.role(
                                        op.getBag(), Protos.tuple(op.getEntry().getTuple()))
                                == PointSpec.Role.ACTUATOR);
    }
}
