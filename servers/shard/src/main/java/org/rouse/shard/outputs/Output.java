package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.WrittenValues;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Fitness;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.interlock.OutputOutlook;
import org.rouse.shard.interlock.OutputOutlook.Doubt;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.CommittedOutputs;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Latches;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.LoggedOutput;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * One point of a device at one moment: its priority array, its latches, and every command that is on its way to it.
 *
 * <pre>
 * claimed --its transaction commits--> pending --its device acknowledges--> applied
 *    \--it commits, after "then"--> owed --its follow-up commits--> pending
 * </pre>
 *
 * <p>A claimed command may abort, an owed one may be superseded, and a pending one may be dropped. The array shows a command from the
 * moment that it is pending.
 */
public final class Output {

    private final BuildingOutputs outputs;
    private final DeviceState device;
    private final LoggedOutput logged;
    private final String name;
    private final String point;

    /** A command that a commit has yet to carry out after {@code then}. */
    public record Owed(Op op, StagedPart part) {}

    /** A command of another transaction that is not decided. */
    public record Claimed(Op op, Claim claim) {}

    Output(BuildingOutputs outputs, String name, String point) {
        this.outputs = outputs;
        this.device = outputs.state().device(name);
        logged = device.output(point);
        this.name = name;
        this.point = point;
    }

    public String point() {
        return point;
    }

    /** The value beneath all holds. */
    public Tuple base() {
        Value value = outputs.state().shardBags().pointValue(name, point);
        return Tuple.point(point, value != null ? value : Protos.value(rating().getInitial()));
    }

    /** The holds of the log that may be in force, oldest first. */
    public List<Holding> holds() {
        List<Holding> holds = logged.holds();
        return holds.isEmpty()
                ? holds
                : holds.stream()
                        .filter(hold -> device.mayBeInForce(hold, outputs.nowUs()))
                        .toList();
    }

    /** Of those, the one that keeps the output now, and then those that will as timed ones end. */
    public List<Op> keepers() {
        PriorityLayers layers = new PriorityLayers();
        holds().forEach(hold -> layers.play(hold.getOp()));
        return layers.reachable();
    }

    /** The {@code safety} puts that latch it, oldest first. */
    public List<SafetyCommand> latches() {
        return Latches.on(outputs.state(), name, point);
    }

    /** The {@code safety} rules whose put or hold gives it this value. */
    public Stream<String> givenBy(ValueData value) {
        return logged.safety().stream()
                .filter(given -> given.getTuple().getFields(1).equals(value)
                        && (!given.getIsHold()
                                || Lists.any(logged.holds(), hold -> hold.getOp()
                                        .getEntry()
                                        .getTuple()
                                        .equals(given.getTuple()))))
                .map(SafetyCommand::getRule);
    }

    /** The latches that owed puts are going to make. */
    public List<SafetyCommand> owedLatches() {
        return owed().stream()
                .filter(owed -> owed.part.getUrgency() == Urgency.SAFETY
                        && owed.op.getVerb() == Verb.PUT
                        && outputs.state().plan().lasts(name, Value.of(point)))
                .map(owed -> Latches.command(owed.op, owed.part.getStage().getTxn(), owed.part.getSafetyRule()))
                .toList();
    }

    /** Its latches with all that was left out. */
    List<SafetyCommand> committedLatches() {
        return CommittedOutputs.latches(outputs.state(), name, point);
    }

    /** Whether a left-out {@code safety} put marks even the brief holds that it ends, which older entries pass over. */
    boolean marksBriefHolds() {
        return outputs.state().factVersion() >= LeftOut.CATCH_UP_VERSION;
    }

    /** The value that it would show had its device never been absent, or null if it has none. */
    public @Nullable Value committed() {
        return CommittedOutputs.value(outputs.state(), name, point, outputs.nowUs());
    }

    /** The holds that would then keep it: now, and as timed ones end. */
    public List<Op> committedKeepers() {
        return CommittedOutputs.holds(outputs.state(), name, point, outputs.nowUs())
                .reachable();
    }

    /** What is left between what its device was given and what is committed. */
    public CatchUp catchUp() {
        ShardState state = outputs.state();
        OutputValues given = new OutputValues(List.of(), state.shardBags().pointValue(name, point))
                .after(holds().stream().map(Holding::getOp).toList());
        OutputValues committed = new OutputValues(
                CommittedOutputs.holds(state, name, point, outputs.nowUs()).all(),
                CommittedOutputs.base(state, name, point));
        return new CatchUp(point, given, committed, LeftOut.owedTo(state, name));
    }

    /** The put that has replaced its base value, and has yet to be delivered. */
    public @Nullable Op leftOutPut() {
        return CommittedOutputs.leftOutPut(outputs.state(), name, point);
    }

    /** In the order of their commits. */
    public List<Owed> owed() {
        List<Owed> owed = new ArrayList<>(0);
        for (StagedPart part : outputs.state().staged().on(name)) {
            part.getOpsList().stream()
                    .filter(op -> Ops.point(op).equals(point))
                    .forEach(op -> owed.add(new Owed(op, part)));
        }
        return owed;
    }

    /** In the order in which they will be decided. */
    public List<Claimed> claimed() {
        List<Claimed> claimed = new ArrayList<>(0);
        for (Claim claim : outputs.claims().on(name)) {
            for (Effect effect : claim.effects()) {
                if (effect.eventual().writes() && Ops.point(effect).equals(point)) {
                    claimed.add(new Claimed(Ops.op(effect, 0, claim.urgency()), claim));
                }
            }
        }
        return claimed;
    }

    /** Where it may stand by the log alone, with nothing owed or claimed. */
    OutputOutlook outlook() {
        return outlook(outputs.claims().answeredUs(name));
    }

    /** Whether a brief hold may still keep it for all that is known, and an answer from its device now would show that to be over. */
    boolean canConfirmAnEnd() {
        return outlook().lingering().containsValue(Doubt.HOLD_UNCONFIRMED)
                && !outlook(outputs.nowUs()).lingering().containsValue(Doubt.HOLD_UNCONFIRMED);
    }

    /** What may drive it, given that its device had power at {@code aliveUs} or later, and so has ended the brief holds that were over by then. */
    public OutputOutlook outlook(long aliveUs) {
        long nowUs = outputs.nowUs();
        DeviceSpec spec = outputs.spec(name);
        PointSpec rating = rating();
        UnaryOperator<Value> written = command -> WrittenValues.of(spec, rating, command);
        Map<Value, Doubt> lingering = new LinkedHashMap<>(0);
        List<Holding> kept = new ArrayList<>(0);
        for (Holding hold : logged.holds()) {
            if (!ActuatorHolds.isBrief(hold) || device.keeps(hold, nowUs)) {
                kept.add(hold);
            } else if (ActuatorHolds.endsUs(hold, nowUs) + ActuatorHolds.BRIEF_MAY_LAG_US > aliveUs
                    && PriorityLayers.of(base(), logged.holds()).reachable().contains(hold.getOp())) {
                lingering.put(written.apply(PriorityLayers.value(hold.getOp())), Doubt.HOLD_UNCONFIRMED);
            }
        }
        Doubt unknown = null;
        for (PendingPart part : device.pending().values()) {
            List<TupleData> earlier = part.getEarlierList().stream()
                    .filter(tuple -> tuple.getFields(0).getText().equals(point))
                    .toList();
            earlier.forEach(tuple -> lingering.put(written.apply(Protos.value(tuple.getFields(1))), Doubt.PENDING));
            unknown = earlier.isEmpty() ? Doubt.PENDING : unknown;
        }
        boolean isOverridden = device.condition() == Fitness.OVERRIDE;
        Value seen = WiredSpecs.isWired(spec) ? seen() : null;
        if (seen != null) {
            lingering.put(seen, isOverridden ? Doubt.OVERRIDE : Doubt.EQUIPMENT);
        } else if (isOverridden) {
            unknown = Doubt.OVERRIDE;
        } else if (WiredSpecs.isWired(spec) && device.condition() == Fitness.FAULT) {
            unknown = Doubt.FAULT;
        }
        if (outputs.state().serviceMarks().of(name) != null
                || (!LeftOut.owedTo(outputs.state(), name).isEmpty()
                        && LeftOut.absence(outputs.state(), name) != null)) {
            unknown = Doubt.ABSENT;
        }
        return new OutputOutlook(
                PriorityLayers.of(base(), kept),
                lingering,
                device.hasTakenItsSnapshot() ? unknown : Doubt.NOT_JOINED,
                List.of(),
                List.of(),
                written,
                kept.stream()
                        .filter(ActuatorHolds::isTimed)
                        .collect(Collectors.toMap(Holding::getOp, hold -> ActuatorHolds.endsUs(hold, nowUs) - nowUs)));
    }

    /** What the register of wired equipment last showed. */
    public @Nullable Value seen() {
        for (KnownOutput output : device.leased().getOutputsList()) {
            if (output.hasSeen() && output.getPoint().equals(point)) {
                return Protos.value(output.getSeen());
            }
        }
        return null;
    }

    private PointSpec rating() {
        DeviceSpec spec = outputs.spec(name);
        return spec.getPoints(Plan.pointIndex(spec, Value.of(point)));
    }
}
