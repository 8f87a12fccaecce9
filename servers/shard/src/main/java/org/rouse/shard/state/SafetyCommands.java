package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Resets;
import org.rouse.rules.TiedLines;
import org.rouse.tuples.Age;

/** Notes each output's last {@code safety} command as entries of cluster versions 4 and 5 did. {@link Latches} takes over from there. */
final class SafetyCommands {
    private SafetyCommands() {}

    /** @param txn the commit, or the one that a follow-up follows, whose rule it keeps */
    static void note(ShardState state, List<Op> ops, Urgency urgency, TxnId txn, String rule, long steadyUs) {
        if (state.factVersion < TiedLines.CLUSTER_VERSION || state.factVersion >= Resets.CLUSTER_VERSION) {
            return;
        }
        for (Op op : ops) {
            boolean counts = op.getVerb() == Verb.PUT || (op.getVerb() == Verb.HOLD && urgency == Urgency.SAFETY);
            DeviceState device = counts && op.getNumber() > 0 ? state.devices.get(op.getBag()) : null;
            if (device == null || (urgency != Urgency.SAFETY && device.hasPlainOutputs())) {
                continue;
            }
            TupleData tuple = op.getEntry().getTuple();
            LoggedOutput before = device.output(Ops.point(op));
            List<SafetyCommand> kept = new ArrayList<>(before.safety());
            if (urgency == Urgency.SAFETY
                    && state.plan.role(op.getBag(), Protos.tuple(tuple)) == PointSpec.Role.ACTUATOR) {
                boolean isHold = op.getVerb() == Verb.HOLD && state.factVersion >= 5;
                kept.removeIf(last -> last.getIsHold() || !isHold);
                kept.add(SafetyCommand.newBuilder()
                        .setTuple(tuple)
                        .setTxn(txn)
                        .setRule(before.safety().stream()
                                .filter(last -> last.getTxn().equals(txn))
                                .map(SafetyCommand::getRule)
                                .findAny()
                                .orElse(rule))
                        .setSteadyUs(steadyUs)
                        .setIsHold(isHold)
                        .build());
            } else if (op.getStage() == 0
                    && before.holds().isEmpty()
                    && (state.factVersion < 5 || isLastWord(ops, op))) {
                kept.removeIf(last -> !last.getTuple().equals(tuple));
            }
            device.change(before.point(), output -> output.withSafety(kept));
        }
    }

    /** A reading is dated back from the present, so one from within an outage would seem older than a command from before it. */
    static void noteOutage(ShardState state, Age missed) {
        state.devices.values().forEach(device -> device.changeOutputs(output -> output.shifted(-missed.leastUs())));
    }

    private static boolean isLastWord(List<Op> ops, Op put) {
        ValueData point = put.getEntry().getTuple().getFields(0);
        return ops.subList(ops.indexOf(put) + 1, ops.size()).stream()
                .noneMatch(later -> later.getVerb() == Verb.PUT
                        && later.getStage() == 0
                        && later.getBag().equals(put.getBag())
                        && later.getEntry().getTuple().getFields(0).equals(point));
    }
}
