package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.proto.TimedPart;
import org.rouse.shard.proto.Timing;

/**
 * The timings of stages that have a timed hold and command another output.
 *
 * <pre>
 * unstarted --the decision, or for a later stage the end of those before it--> started --a power cut of the shard--> started at the latest
 * </pre>
 *
 * <p>A timing has no life of its own. It is part of each record that still owes something for its stage: a pending part, a staged part or
 * a delivery. So it is stored, renamed and forgotten with them. Each shard keeps the start on its own steady clock.
 */
public final class StageTimings {
    private StageTimings() {}

    /** The timings that a committed decision has, in the order of their stages. A follow-up has that of the stage which it carries out. */
    static List<Timing> of(ShardState state, Decided decided) {
        if (decided.getDecision().hasFollows()) {
            Timing timing = find(state, decided.getDecision().getFollows());
            return timing == null ? List.of() : List.of(timing);
        }
        List<Op> ops = decided.getDecision().getOpsList();
        if (state.factVersion < 4 || !Lists.any(ops, StageTimings::isTimed)) {
            return List.of();
        }
        List<Timing> timings = new ArrayList<>();
        ops.stream()
                .filter(op -> op.getNumber() > 0 && isCommand(op))
                .collect(Collectors.groupingBy(Op::getStage, TreeMap::new, Collectors.toList()))
                .forEach((stage, commands) -> {
                    List<Op> holds =
                            commands.stream().filter(StageTimings::isTimed).toList();
                    if (!holds.isEmpty() && outputs(commands).size() > 1) {
                        timings.add(timing(decided, stage, holds));
                    }
                });
        return timings;
    }

    /** Null unless the stage is timed, and this shard or one that it delivers to still owes something for it. */
    public static @Nullable Timing find(ShardState state, Stage stage) {
        for (StagedPart part : state.staged.of(stage.getTxn())) {
            if (part.hasTiming() && part.getStage().equals(stage)) {
                return part.getTiming();
            }
        }
        return state.deliveries.getOrDefault(stage.getTxn(), List.of()).stream()
                .flatMap(delivery -> delivery.getTimingsList().stream())
                .filter(timing -> timing.getStage().equals(stage))
                .findAny()
                .orElse(null);
    }

    /** Runs {@code commit}, which applies the ops, and gives the parts that it makes their stage's timing. */
    static void around(ShardState state, List<Timing> timings, List<Op> ops, Runnable commit) {
        if (timings.isEmpty() || !timings.get(0).hasStartSteadyUs()) {
            commit.run();
            return;
        }
        Timing timing = timings.get(0);
        Map<String, List<Op>> byDevice = ops.stream()
                .filter(op -> op.getStage() == 0
                        && Ops.writes(op)
                        && state.plan.devices().containsKey(op.getBag()))
                .collect(Collectors.groupingBy(Op::getBag, LinkedHashMap::new, Collectors.toList()));
        Map<String, TimedPart> parts = new LinkedHashMap<>();
        byDevice.forEach((name, writes) -> parts.put(name, part(state, timing, writes)));
        commit.run();
        byDevice.forEach((name, writes) -> attach(state.device(name), requireNonNull(parts.get(name)), writes));
    }

    /** Gives the timings to whatever the commit has left owing. */
    static void promise(ShardState state, TxnId txn, List<Timing> timings) {
        if (timings.isEmpty()) {
            return;
        }
        state.staged.retime(txn, part -> timings.stream()
                .filter(timing -> timing.getStage().equals(part.getStage()))
                .findAny()
                .orElse(null));
        state.deliveries.computeIfPresent(txn, (same, deliveries) -> deliveries.stream()
                .map(delivery -> delivery.toBuilder().addAllTimings(timings).build())
                .toList());
    }

    static void start(ShardState state, Timing started) {
        change(
                state,
                started.getStage().getTxn(),
                timing -> timing.getStage().equals(started.getStage()) ? started : timing);
    }

    static void noteOutage(ShardState state) {
        UnaryOperator<Timing> crossed = timing ->
                timing.toBuilder().setCrossedOutage(timing.hasStartSteadyUs()).build();
        List.copyOf(state.staged.transactions()).forEach(txn -> change(state, txn, crossed));
        List.copyOf(state.deliveries.keySet()).forEach(txn -> change(state, txn, crossed));
        for (DeviceState device : state.devices.values()) {
            device.pending.replaceAll((number, part) -> part.hasTimed()
                    ? part.toBuilder()
                            .setTimed(part.getTimed().toBuilder()
                                    .setTiming(crossed.apply(part.getTimed().getTiming())))
                            .build()
                    : part);
        }
    }

    private static void change(ShardState state, TxnId txn, UnaryOperator<Timing> change) {
        state.staged.retime(txn, part -> part.hasTiming() ? change.apply(part.getTiming()) : null);
        state.deliveries.computeIfPresent(txn, (same, deliveries) -> deliveries.stream()
                .map(delivery -> changed(delivery, change))
                .toList());
    }

    private static Delivery changed(Delivery delivery, UnaryOperator<Timing> change) {
        return delivery.toBuilder()
                .clearTimings()
                .addAllTimings(delivery.getTimingsList().stream().map(change).toList())
                .build();
    }

    private static Timing timing(Decided decided, int stage, List<Op> holds) {
        Op shortest = holds.stream()
                .reduce((one, other) -> other.getLastsMs() < one.getLastsMs() ? other : one)
                .orElseThrow();
        Timing.Builder timing = Timing.newBuilder()
                .setStage(Stage.newBuilder()
                        .setTxn(decided.getDecision().getTxn())
                        .setNumber(stage))
                .setShortestMs(shortest.getLastsMs())
                .setHolder(shortest.getBag())
                .setShared(outputs(holds).size() > 1);
        return (stage == 0 ? timing.setStartSteadyUs(decided.getSteadyUs()) : timing).build();
    }

    /** Before the writes are applied. */
    private static TimedPart part(ShardState state, Timing timing, List<Op> writes) {
        List<Op> holds = writes.stream().filter(StageTimings::isTimed).toList();
        LongSummaryStatistics lengths = holds.stream().mapToLong(Op::getLastsMs).summaryStatistics();
        Set<List<?>> held = outputs(holds);
        return TimedPart.newBuilder()
                .setTiming(timing)
                .setShortestMs(holds.isEmpty() ? 0 : lengths.getMin())
                .setLongestMs(holds.isEmpty() ? 0 : lengths.getMax())
                .setCommands(writes.stream()
                        .anyMatch(op -> isCommand(op)
                                && !held.contains(output(op))
                                && state.plan.role(
                                                op.getBag(),
                                                Protos.tuple(op.getEntry().getTuple()))
                                        == PointSpec.Role.ACTUATOR))
                .build();
    }

    private static void attach(DeviceState device, TimedPart timed, List<Op> writes) {
        if (timed.getShortestMs() > 0 || timed.getCommands()) {
            device.pending.computeIfPresent(
                    writes.get(0).getNumber(),
                    (number, part) -> part.toBuilder().setTimed(timed).build());
        }
        for (Op op : writes) {
            if (isTimed(op) && timed.getTiming().getShared()) {
                device.change(
                        Ops.point(op),
                        output -> output.sharing(
                                op.getEntry().getId(), timed.getTiming().getStartSteadyUs()));
            }
        }
    }

    private static boolean isTimed(Op op) {
        return op.getVerb() == Verb.HOLD && op.getLastsMs() > 0;
    }

    private static boolean isCommand(Op op) {
        return op.getVerb() == Verb.HOLD || op.getVerb() == Verb.PUT;
    }

    private static Set<List<?>> outputs(List<Op> commands) {
        return commands.stream().map(StageTimings::output).collect(Collectors.toCollection(HashSet::new));
    }

    private static List<?> output(Op command) {
        return List.of(command.getBag(), command.getEntry().getTuple().getFields(0));
    }
}
