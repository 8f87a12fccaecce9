package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.StagedPart;
import org.rouse.tuples.Value;

/** What an edit, a restore or a lost log does to the {@link StagedParts} that it finds waiting. */
final class StrandedStages {
    private StrandedStages() {}

    /** Gives up what the new version of the site has no place for. What was left out has committed, so it is clamped like a delivered command. */
    static void followPlan(ShardState state) {
        for (StagedPart owed : state.staged.all()) {
            boolean hasCommitted = state.factVersion >= DroppedOutputs.KEEPS_ALL_VERSION && LeftOut.is(owed);
            StagedPart part = hasCommitted ? clamped(state.plan, owed) : owed;
            Predicate<Op> impossible = op -> isHomeless(state.plan, op)
                    || (state.factVersion >= 3 && Ops.isOnADevice(op) && isRefused(state.plan, op, hasCommitted));
            if (Lists.any(part.getOpsList(), impossible)) {
                state.staged.change(
                        owed,
                        StagedParts.without(part, impossible, "a new version of the site")
                                .setWasCountered(part.getHasLater() || part.getIsTied()));
            } else if (!part.equals(owed)) {
                state.staged.change(owed, part.toBuilder());
            }
        }
        state.staged.sweepAll();
    }

    /** Each edit starts from the value that was committed, so a rollback brings that back. */
    private static StagedPart clamped(Plan plan, StagedPart part) {
        StagedPart.Builder clamped = part.toBuilder().clearOps();
        for (Op op : part.getOpsList()) {
            Op.Builder now = op.toBuilder();
            if (op.getVerb() != Verb.RELEASE && !isHomeless(plan, op)) {
                Value committed = op.hasUnclamped() ? Protos.value(op.getUnclamped()) : PriorityLayers.value(op);
                Value nearest = Ranges.nearest(pointOf(plan, op), committed);
                now.clearUnclamped().getEntryBuilder().getTupleBuilder().setFields(1, Protos.data(nearest));
                if (!nearest.equals(committed)) {
                    now.setUnclamped(Protos.data(committed));
                }
            }
            clamped.addOps(now);
        }
        return clamped.build();
    }

    /** A backup takes the place of every op that has yet to be sent, unless it has that too. */
    static void giveUpAllBut(ShardState state, List<StagedPart> saved) {
        Set<List<?>> kept = new HashSet<>();
        saved.forEach(part -> kept.add(List.of(part.getStage(), StagedParts.nameInCommit(part))));
        for (StagedPart part : state.staged.all()) {
            if ((part.getOpsCount() + part.getProofsCount() > 0
                            || !part.getSuperseded().isEmpty())
                    && !kept.contains(List.of(part.getStage(), StagedParts.nameInCommit(part)))) {
                state.unapplied.superseded(part.getStage().getTxn(), StagedParts.nameInCommit(part));
            }
        }
    }

    /** The device is about to take a snapshot, so what a restore has left for that is pending again. */
    static void joining(ShardState state, String device) {
        for (StagedPart part : Lists.only(state.staged.on(device), StagedPart::getAwaitsJoin)) {
            long number = state.device(device).nextNumber++;
            DeviceFacts.pend(
                    state,
                    device,
                    PendingPart.newBuilder()
                            .setNumber(number)
                            .setTxn(part.getStage().getTxn())
                            .setCommittedAs(part.getCommittedAs())
                            .setSinceSteadyUs(part.getSinceSteadyUs())
                            .setUrgency(part.getUrgency())
                            .build());
            state.staged.change(part, part.toBuilder().clearAwaitsJoin().setNumber(number));
        }
    }

    /**
     * The log may have lost the follow-ups of what waits. What would do harm a second time is given up, with an alarm: a fleeting command,
     * and these puts for other sites.
     */
    static void dropWhatMayHaveRun(ShardState state, List<Parcel> parcels, long wallUs) {
        Predicate<Op> fleeting =
                op -> state.plan.devices().containsKey(op.getBag()) && JoinSnapshots.isFleeting(state.plan, op);
        for (StagedPart part : state.staged.all()) {
            List<Op> rest = part.getOpsList().stream().filter(fleeting.negate()).toList();
            if (rest.size() < part.getOpsCount()) {
                state.staged.change(
                        part, inDoubt(state, part, wallUs).clearOps().addAllOps(rest));
            }
        }
        for (Parcel parcel : parcels) {
            StagedPart.Builder part =
                    StagedPart.newBuilder().setStage(parcel.getStage()).setUrgency(parcel.getUrgency());
            parcel.getOpsList().stream()
                    .map(Op::getBag)
                    .distinct()
                    .forEach(bag -> state.staged.add(
                            inDoubt(state, part.setBag(bag).build(), wallUs).build()));
        }
    }

    private static StagedPart.Builder inDoubt(ShardState state, StagedPart part, long wallUs) {
        TxnId txn = part.getStage().getTxn();
        state.unapplied.dropped(txn, StagedParts.nameInCommit(part));
        String text = "its part of " + Protos.text(txn)
                + " may never have been carried out: the log that would tell was lost, and it must not be done twice";
        return part.toBuilder().setAwaitsAlarm(UnappliedParts.stopWhatFollows(state, part.getBag(), text, wallUs));
    }

    private static boolean isHomeless(Plan plan, Op op) {
        PointSpec.Role role = plan.role(op.getBag(), Protos.tuple(op.getEntry().getTuple()));
        return !Ops.isOnADevice(op)
                ? !plan.stores().contains(op.getBag())
                : role != PointSpec.Role.ACTUATOR && (role != PointSpec.Role.SLOT || op.getVerb() != Verb.PUT);
    }

    /** Whether the write's point, which the site still has, would no longer take it. */
    private static boolean isRefused(Plan plan, Op op, boolean hasCommitted) {
        PointSpec point = pointOf(plan, op);
        return op.getVerb() != Verb.RELEASE
                && (!Ranges.takes(point, PriorityLayers.value(op))
                        || (op.getVerb() == Verb.HOLD && !point.hasInitial() && !hasCommitted)
                        || (op.getIfAble() && !plan.lasts(op.getBag(), Value.of(point.getName()))));
    }

    private static PointSpec pointOf(Plan plan, Op op) {
        DeviceSpec device = requireNonNull(plan.devices().get(op.getBag()));
        return device.getPoints(Plan.pointIndex(device, Value.of(Ops.point(op))));
    }
}
