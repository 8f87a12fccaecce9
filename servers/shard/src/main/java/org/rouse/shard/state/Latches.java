package org.rouse.shard.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Resets;
import org.rouse.shard.proto.StagedPart;
import org.rouse.tuples.Value;

/** Tells each {@link LoggedOutput} of a commit's last word on it, which may latch it or end its latches. */
public final class Latches {
    private Latches() {}

    /** Call it before the ops are carried out. */
    static void note(ShardState state, List<Op> ops, Urgency urgency, TxnId txn, @Nullable Stage follows, String rule) {
        boolean isSafety = urgency == Urgency.SAFETY;
        for (int index = 0; state.factVersion >= Resets.CLUSTER_VERSION && index < ops.size(); index++) {
            Op op = ops.get(index);
            DeviceState device =
                    (op.getVerb() == Verb.PUT || (op.getVerb() == Verb.HOLD && isSafety)) && op.getNumber() > 0
                            ? state.devices.get(op.getBag())
                            : null;
            if (device == null
                    || (!isSafety && device.hasPlainOutputs())
                    || op.getStage() > 0
                    || isReplaced(op, ops.subList(index + 1, ops.size()))) {
                continue;
            }
            SafetyCommand given = follows == null
                    ? command(op, txn, rule)
                    : command(op, follows.getTxn(), ruleOf(state, follows, op.getBag()));
            List<SafetyCommand> latches = on(state, op.getBag(), Ops.point(op));
            boolean counts =
                    isSafety && state.plan.role(op.getBag(), Protos.tuple(given.getTuple())) == PointSpec.Role.ACTUATOR;
            device.change(Ops.point(op), output -> output.afterCommand(given, counts, latches));
            if (counts) {
                LeftOut.afterSafetyCommand(state, op, given.getRule(), txn, follows);
            }
        }
    }

    /** Oldest first. */
    public static List<SafetyCommand> on(ShardState state, String device, String point) {
        LoggedOutput output = state.device(device).output(point);
        return output.safety().isEmpty() || !state.plan.lasts(device, Value.of(point))
                ? List.of()
                : output.latches(state.shardBags.pointValue(device, point));
    }

    public static SafetyCommand command(Op op, TxnId txn, String rule) {
        return SafetyCommand.newBuilder()
                .setTuple(op.getEntry().getTuple())
                .setTxn(txn)
                .setRule(rule)
                .setIsHold(op.getVerb() == Verb.HOLD)
                .build();
    }

    private static boolean isReplaced(Op op, List<Op> later) {
        return Lists.any(
                later,
                other -> other.getStage() == 0
                        && other.getBag().equals(op.getBag())
                        && other.getVerb() == op.getVerb()
                        && Ops.replaces(other, op));
    }

    private static String ruleOf(ShardState state, Stage stage, String device) {
        return state.staged.on(device).stream()
                .filter(part -> part.getStage().equals(stage))
                .map(StagedPart::getSafetyRule)
                .findAny()
                .orElse("");
    }
}
