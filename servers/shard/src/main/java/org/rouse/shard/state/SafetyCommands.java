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
import org.rouse.messages.proto.Verb;
import org.rouse.rules.TiedLines;

/** Keeps the last {@code safety} command of each output, until a lesser {@code put} has given that another value. */
final class SafetyCommands {
    private SafetyCommands() {}

    /** @param txn the commit, or the one that a follow-up follows, whose rule it keeps */
    static void note(ShardState state, List<Op> ops, Urgency urgency, TxnId txn, String rule, long steadyUs) {
        for (Op op : state.factVersion >= TiedLines.CLUSTER_VERSION ? ops : List.<Op>of()) {
            boolean counts = op.getVerb() == Verb.PUT || (op.getVerb() == Verb.HOLD && urgency == Urgency.SAFETY);
            DeviceState device = counts && op.getNumber() > 0 ? state.devices.get(op.getBag()) : null;
            if (device == null || (urgency != Urgency.SAFETY && device.safetyCommands.isEmpty())) {
                continue;
            }
            TupleData tuple = op.getEntry().getTuple();
            SafetyCommand last = device.safetyCommand(tuple.getFields(0));
            List<SafetyCommand> kept = new ArrayList<>(device.safetyCommands);
            if (urgency == Urgency.SAFETY
                    && state.plan.role(op.getBag(), Protos.tuple(tuple)) == PointSpec.Role.ACTUATOR) {
                kept.remove(last);
                kept.add(SafetyCommand.newBuilder()
                        .setTuple(tuple)
                        .setTxn(txn)
                        .setRule(last != null && last.getTxn().equals(txn) ? last.getRule() : rule)
                        .setSteadyUs(steadyUs)
                        .build());
            } else if (last != null && op.getStage() == 0 && !last.getTuple().equals(tuple) && !isHeld(device, tuple)) {
                kept.remove(last);
            }
            device.safetyCommands = List.copyOf(kept);
        }
    }

    static List<SafetyCommand> shifted(List<SafetyCommand> commands, long byUs) {
        return commands.stream()
                .map(command -> command.toBuilder()
                        .setSteadyUs(command.getSteadyUs() + byUs)
                        .build())
                .toList();
    }

    private static boolean isHeld(DeviceState device, TupleData command) {
        return device.holds().stream().anyMatch(hold -> ActuatorHolds.point(hold)
                .equals(command.getFields(0).getText()));
    }
}
