package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.shard.proto.StagedPart;
import org.rouse.tuples.Value;

/**
 * The outputs above awaited proofs that one commit writes, as they stood before it. A sensor may go on showing what such an output has
 * stopped doing, so a commit that changes its {@linkplain CommittedOutputs committed value} ends the wait.
 */
final class WatchedOutputs {
    private final ShardState state;
    private final long steadyUs;
    private final Map<Output, List<Shown>> before = new LinkedHashMap<>(0);

    private record Output(String device, String point) {}

    /** A value that the output shows now, or will as timed holds end. */
    private record Shown(@Nullable Value value, long fromUs) {}

    /** Call it before the ops are carried out. */
    WatchedOutputs(ShardState state, List<Op> ops, long steadyUs) {
        this.state = state;
        this.steadyUs = steadyUs;
        for (Op op : state.factVersion >= StagedParts.JUDGED_IN_TURN_VERSION ? ops : List.<Op>of()) {
            if (Ops.writes(op)
                    && state.plan.devices().containsKey(op.getBag())
                    && Lists.any(state.staged.on(op.getBag()), part -> part.getWatchedCount() > 0)) {
                before.computeIfAbsent(new Output(op.getBag(), Ops.point(op)), this::course);
            }
        }
    }

    /** Call it once they have been carried out or left out. */
    void overtake(TxnId by, @Nullable Stage follows) {
        before.forEach((output, was) -> {
            List<Shown> now = course(output);
            for (StagedPart part : now.equals(was) ? List.<StagedPart>of() : state.staged.on(output.device)) {
                if (part.getWatchedCount() > 0
                        && !part.hasOvertakenBy()
                        && (follows == null
                                || !follows.getTxn().equals(part.getStage().getTxn()))
                        && isOvertaken(part, output.point, was, now)) {
                    state.staged.change(part, part.toBuilder().setOvertakenBy(by));
                }
            }
        });
    }

    /** Whether the output now takes, within the proof's time, a value that is neither expected nor that of the lines above the proof. */
    private boolean isOvertaken(StagedPart part, String point, List<Shown> was, List<Shown> now) {
        List<StagedPart> awaited = ProofWaits.awaited(state, part.getStage().getTxn());
        if (awaited.isEmpty()) {
            return false;
        }
        List<Op> above = Lists.only(
                part.getWatchedList(),
                own -> Ops.point(own).equals(point)
                        && AbleLines.writtenStage(own.getStage())
                                < awaited.get(0).getStage().getNumber());
        return Lists.any(
                now,
                shown -> shown.fromUs <= ProofWaits.dueUs(awaited.get(0))
                        && !Objects.equals(shown.value, valueAt(was, shown.fromUs))
                        && Lists.any(
                                above,
                                own -> own.getVerb() == Verb.RELEASE
                                        || !PriorityLayers.value(own).equals(shown.value)));
    }

    private static @Nullable Value valueAt(List<Shown> course, long atUs) {
        return course.stream()
                .filter(shown -> shown.fromUs <= atUs)
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .value;
    }

    private List<Shown> course(Output output) {
        List<Shown> course = new ArrayList<>(2);
        long fromUs = steadyUs;
        for (Op hold : CommittedOutputs.holds(state, output.device, output.point, steadyUs)
                .reachable()) {
            long endsUs = state.device(output.device).output(output.point).holds().stream()
                    .filter(given -> given.getOp().equals(hold))
                    .mapToLong(given -> ActuatorHolds.endsUs(given, steadyUs))
                    .findAny()
                    .orElse(Long.MAX_VALUE);
            if (endsUs > fromUs) {
                course.add(new Shown(PriorityLayers.value(hold), fromUs));
                fromUs = endsUs;
            }
        }
        if (fromUs < Long.MAX_VALUE) {
            course.add(new Shown(CommittedOutputs.base(state, output.device, output.point), fromUs));
        }
        return course;
    }
}
