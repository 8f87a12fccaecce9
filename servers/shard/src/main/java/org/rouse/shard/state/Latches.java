package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Resets;
import org.rouse.shard.proto.StagedPart;
import org.rouse.tuples.Tuple;

/**
 * The {@code safety} puts that latch outputs, one for each source. A source is a rule, or all clients together.
 *
 * <pre>
 * none --a safety put is carried out--> latched --any put of another value is carried out--> none
 * </pre>
 *
 * <p>A latch counts only while its value is the output's base value. That leaves out what earlier releases noted for other ends, and
 * what an edit has taken away. Each output's last {@code safety} hold is kept beside its latches, for the interlocks.
 */
public final class Latches {
    private Latches() {}

    /** The latches of all the device's outputs, oldest first. */
    public static List<SafetyCommand> on(ShardState state, String device) {
        List<SafetyCommand> commands = state.device(device).safetyCommands;
        return commands.isEmpty()
                ? commands
                : commands.stream().filter(put -> stands(state, device, put)).toList();
    }

    /** Call it before the ops are carried out. */
    static void note(ShardState state, List<Op> ops, Urgency urgency, TxnId txn, @Nullable Stage follows, String rule) {
        boolean isSafety = urgency == Urgency.SAFETY;
        for (int index = 0; state.factVersion >= Resets.CLUSTER_VERSION && index < ops.size(); index++) {
            Op op = ops.get(index);
            boolean isHold = op.getVerb() == Verb.HOLD;
            DeviceState device = (op.getVerb() == Verb.PUT || (isHold && isSafety)) && op.getNumber() > 0
                    ? state.devices.get(op.getBag())
                    : null;
            if (device == null
                    || (!isSafety && device.safetyCommands.isEmpty())
                    || op.getStage() > 0
                    || isReplaced(op, ops.subList(index + 1, ops.size()))) {
                continue;
            }
            SafetyCommand given = follows == null
                    ? command(op, txn, rule)
                    : command(op, follows.getTxn(), ruleOf(state, follows, op.getBag()));
            List<SafetyCommand> kept = new ArrayList<>(device.safetyCommands);
            kept.removeIf(last -> last.getIsHold() == isHold
                    && last.getTuple().getFields(0).equals(given.getTuple().getFields(0))
                    && !(last.getTuple().equals(given.getTuple())
                            && stands(state, op.getBag(), last)
                            && !(isSafety && last.getRule().equals(given.getRule()))));
            if (isSafety && state.plan.role(op.getBag(), Protos.tuple(given.getTuple())) == PointSpec.Role.ACTUATOR) {
                kept.add(given);
            }
            device.safetyCommands = List.copyOf(kept);
        }
    }

    /** An edit has brought the output's base value within a new range, and its latches go with that. */
    static void clamped(ShardState state, String name, Tuple was, Tuple now) {
        if (state.factVersion >= Resets.CLUSTER_VERSION) {
            DeviceState device = state.device(name);
            device.safetyCommands = device.safetyCommands.stream()
                    .map(put -> Protos.tuple(put.getTuple()).equals(was)
                            ? put.toBuilder().setTuple(Protos.data(now)).build()
                            : put)
                    .toList();
        }
    }

    private static boolean isReplaced(Op op, List<Op> later) {
        return Lists.any(
                later,
                other -> other.getStage() == 0
                        && other.getBag().equals(op.getBag())
                        && other.getVerb() == op.getVerb()
                        && Ops.replaces(other, op));
    }

    private static boolean stands(ShardState state, String device, SafetyCommand put) {
        Tuple command = Protos.tuple(put.getTuple());
        return !put.getIsHold()
                && canLatch(state, device, put.getTuple())
                && Lists.any(
                        state.shardBags.entries(device), entry -> entry.tuple().equals(command));
    }

    /** A pulse leaves nothing to undo. */
    private static boolean canLatch(ShardState state, String name, TupleData command) {
        DeviceSpec device = state.plan.devices().get(name);
        Tuple tuple = Protos.tuple(command);
        return state.plan.role(name, tuple) == PointSpec.Role.ACTUATOR
                && !requireNonNull(device)
                        .getPoints(Plan.pointIndex(device, tuple.get(0)))
                        .getMomentary();
    }

    private static String ruleOf(ShardState state, Stage stage, String device) {
        return state.staged.on(device).stream()
                .filter(part -> part.getStage().equals(stage))
                .map(StagedPart::getSafetyRule)
                .findAny()
                .orElse("");
    }

    public static SafetyCommand command(Op op, TxnId txn, String rule) {
        return SafetyCommand.newBuilder()
                .setTuple(op.getEntry().getTuple())
                .setTxn(txn)
                .setRule(rule)
                .setIsHold(op.getVerb() == Verb.HOLD)
                .build();
    }
}
