package org.rouse.shard.state;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.StagedPart;

/**
 * Commands that say {@code if able}, and that a commit has left out since their device is absent.
 *
 * <pre>
 * left out --its device returns, and a follow-up commits--> pending
 *     \--a newer command takes its place--> superseded
 * </pre>
 *
 * <p>Each is a {@link StagedPart} in a stage of its own, for which no other stage waits. So it is stored, renamed, saved and superseded
 * like any part that is owed, and reaches its device only through the judge.
 */
public final class LeftOut {
    /** From here on a part is delivered op by op, and a snapshot takes in nothing that is owed. */
    public static final int CATCH_UP_VERSION = 7;

    private LeftOut() {}

    /** Why the log says that the device takes no command, or null. A broken probe leaves its device's outputs working. */
    public static @Nullable Fitness absence(ShardState state, String name) {
        DeviceSpec spec = state.plan.devices().get(name);
        if (spec == null) {
            return null;
        }
        DeviceState device = state.device(name);
        Fitness shown = HealthFacts.shown(state, name);
        if (spec.getOutOfService() || state.serviceMarks.of(name) != null) {
            return Fitness.OUT_OF_SERVICE;
        } else if (!device.fits()) {
            return Fitness.MISMATCH;
        } else if (shown == Fitness.SILENT || shown == Fitness.UNREACHABLE) {
            return shown;
        }
        return device.unfit() ? device.condition() : null;
    }

    public static boolean is(StagedPart part) {
        return AbleLines.isOwed(part.getStage().getNumber());
    }

    /** The device's left-out parts that have yet to be delivered, in the order in which they came to count. */
    public static List<StagedPart> owedTo(ShardState state, String device) {
        List<StagedPart> parts = state.staged.on(device);
        return parts.isEmpty()
                ? parts
                : parts.stream()
                        .filter(part -> is(part) && part.getOpsCount() > 0)
                        .sorted(Comparator.comparingLong(StagedPart::getSinceSteadyUs))
                        .toList();
    }

    /** Their ops on one output. */
    public static List<Op> owedTo(ShardState state, String device, String point) {
        List<StagedPart> parts = owedTo(state, device);
        return parts.isEmpty()
                ? List.of()
                : parts.stream()
                        .flatMap(part -> part.getOpsList().stream())
                        .filter(op -> Ops.point(op).equals(point))
                        .toList();
    }

    /** Whether the hold is newer than the one that is left out, and was given first. */
    public static boolean liesBeneath(Op owed, Op hold) {
        return owed.getPriority() == hold.getPriority() && owed.getBeneathList().contains(hold.getOwner());
    }

    /** A hold is being carried out. The older ones of its priority that are still left out must not come to lie on top of it. */
    static void passedBy(ShardState state, Op hold, @Nullable Stage follows) {
        if (state.factVersion < CATCH_UP_VERSION || hold.getVerb() != Verb.HOLD) {
            return;
        }
        List<Holding> standing =
                state.device(hold.getBag()).output(Ops.point(hold)).holds();
        for (StagedPart part : owedTo(state, hold.getBag())) {
            if (part.getStage().equals(follows)) {
                return;
            }
            StagedPart.Builder passed = part.toBuilder();
            for (Op.Builder owed : passed.getOpsBuilderList()) {
                if (owed.getVerb() == Verb.HOLD
                        && owed.getPriority() == hold.getPriority()
                        && Ops.point(owed.build()).equals(Ops.point(hold))) {
                    List<String> newer = standing.stream()
                            .map(Holding::getOp)
                            .filter(other -> Ops.replaces(other, hold) || liesBeneath(owed.build(), other))
                            .map(Op::getOwner)
                            .toList();
                    owed.clearBeneath().addAllBeneath(newer);
                }
            }
            if (!passed.build().equals(part)) {
                state.staged.change(part, passed);
            }
        }
    }

    /** The part once a follow-up has carried out this op of it. Only one that is left out may go in several. */
    static StagedPart.Builder afterItsFollowUp(ShardState state, StagedPart part, Op done) {
        StagedPart.Builder rest = part.toBuilder().clearOps();
        return state.factVersion >= CATCH_UP_VERSION && is(part)
                ? rest.addAllOps(Lists.only(part.getOpsList(), op -> !isAtThePlaceOf(done, op)))
                : rest;
    }

    /** Whether both are for one output's base value, or for its hold of one priority and owner. */
    public static boolean isAtThePlaceOf(Op one, Op other) {
        return Ops.replaces(one, other) && Ops.replaces(other, one);
    }

    /** Whether the device has a part that is left out, or a hold that has ended and has yet to be released. */
    public static boolean isBehind(ShardState state, String device) {
        if (state.staged.leftOutDevices().contains(device)) {
            return true;
        }
        DeviceState known = state.devices.get(device);
        return known != null
                && !known.hasPlainOutputs()
                && Lists.any(known.holds(), hold -> hold.getOp().getToBeReleased());
    }

    /** The lines that deliver these ops. They need the device, and no hold stops them, since the rest of their commit has not waited. */
    public static List<Line> lines(List<Op> ops) {
        return ops.stream()
                .map(op -> Ops.line(op.toBuilder()
                        .clearIfAble()
                        .setUnderHolds(op.getVerb() != Verb.RELEASE)
                        .build()))
                .toList();
    }

    /** The part's commands, for a person. */
    public static String words(StagedPart part) {
        return part.getOpsList().stream()
                .map(op -> RuleText.print(
                                List.of(Ops.line(op.toBuilder().clearIfAble().build())))
                        .strip())
                .collect(Collectors.joining("; "));
    }

    /**
     * Whether a write takes the place of an op that this part owes. The same value leaves a left-out {@code safety} put its latch, and a
     * left-out write gives no later stage leave to go on as if that value had been applied.
     */
    static boolean supersedes(Op write, Op owed, StagedPart part) {
        boolean sameValueStays = is(part)
                ? part.getUrgency() == Urgency.SAFETY && owed.getVerb() == Verb.PUT
                : AbleLines.isOwed(write.getStage());
        return Ops.replaces(write, owed) && !(sameValueStays && isSameValue(write, owed));
    }

    /** Keeps what a commit has left out in its turn. What a follow-up leaves out stays its commit's, and keeps its place among the device's parts. */
    static void keep(
            ShardState state,
            TxnId txn,
            @Nullable Stage follows,
            List<Op> ops,
            Urgency urgency,
            String rule,
            long steadyUs) {
        if (!Lists.any(ops, op -> AbleLines.isOwed(op.getStage()))) {
            return;
        }
        Map<String, List<Op>> byDevice = ops.stream()
                .filter(op -> AbleLines.isOwed(op.getStage()) && state.plan.owns(op.getBag()))
                .collect(Collectors.groupingBy(Op::getBag, LinkedHashMap::new, Collectors.toList()));
        byDevice.forEach((device, left) -> {
            StagedPart former = state.staged.on(device).stream()
                    .filter(part -> part.getStage().equals(follows))
                    .findAny()
                    .orElse(StagedPart.newBuilder()
                            .setStage(Stage.newBuilder().setTxn(txn))
                            .setBag(device)
                            .setSafetyRule(urgency == Urgency.SAFETY ? rule : "")
                            .build());
            for (Op op : left) {
                state.staged.written(op, left, txn, follows);
                if (urgency == Urgency.SAFETY) {
                    afterSafetyCommand(state, op, former.getSafetyRule(), txn, follows);
                    endLowerHolds(state, op);
                    endsOfWaitingHolds(state, op).forEach(release -> state.staged.written(release, left, txn, follows));
                }
            }
            state.shardBags.touch(device);
            state.unapplied.leftOut(former.getStage().getTxn(), StagedParts.nameInCommit(former));
            state.staged.addLeftOut(
                    StagedPart.newBuilder()
                            .setStage(former.getStage().toBuilder()
                                    .setNumber(AbleLines.owedStage(
                                            former.getStage().getNumber())))
                            .setBag(device)
                            .addAllOps(left)
                            .setUrgency(urgency)
                            .setSafetyRule(former.getSafetyRule())
                            .setCommittedAs(former.getCommittedAs())
                            .setSinceSteadyUs(steadyUs)
                            .build(),
                    follows);
        });
    }

    /** A {@code safety} put ends the older lower holds that are left out, and its own source's put, whose latch would take the place of the new one. */
    static void afterSafetyCommand(ShardState state, Op command, String rule, TxnId txn, @Nullable Stage follows) {
        if (command.getVerb() == Verb.PUT) {
            state.staged.supersede(
                    command.getBag(),
                    state.factVersion >= CATCH_UP_VERSION && follows != null && !AbleLines.isOwed(follows.getNumber())
                            ? null
                            : follows,
                    (owed, part) -> is(part)
                            && Ops.point(command).equals(Ops.point(owed))
                            && (owed.getVerb() == Verb.HOLD
                                    ? owed.getPriority() != Urgency.SAFETY
                                    : owed.getVerb() == Verb.PUT
                                            && part.getSafetyRule().equals(rule)),
                    txn);
        }
    }

    /** Its delivery would release them, but a reset may take its place before that. */
    private static void endLowerHolds(ShardState state, Op command) {
        if (command.getVerb() == Verb.PUT) {
            state.device(command.getBag())
                    .change(
                            Ops.point(command),
                            output -> output.withLesserHoldsToBeReleased(state.factVersion >= CATCH_UP_VERSION));
        }
    }

    /** A left-out {@code safety} put has no releases until it is delivered. The lower holds that wait after {@code then} must end now. */
    private static List<Op> endsOfWaitingHolds(ShardState state, Op command) {
        return state.staged.on(command.getBag()).stream()
                .filter(part -> command.getVerb() == Verb.PUT && !is(part))
                .flatMap(part -> part.getOpsList().stream())
                .filter(op -> op.getVerb() == Verb.HOLD
                        && op.getPriority() != Urgency.SAFETY
                        && Ops.point(op).equals(Ops.point(command)))
                .map(hold -> {
                    Op.Builder release = command.toBuilder()
                            .setVerb(Verb.RELEASE)
                            .setPriority(hold.getPriority())
                            .setOwner(hold.getOwner());
                    release.getEntryBuilder().getTupleBuilder().removeFields(1);
                    return release.build();
                })
                .toList();
    }

    private static boolean isSameValue(Op one, Op other) {
        return one.getEntry().getTuple().equals(other.getEntry().getTuple());
    }
}
