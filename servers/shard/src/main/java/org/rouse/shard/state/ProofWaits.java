package org.rouse.shard.state;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Proofs;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.StagedPart;

/**
 * Chooses between a stage that waits for a sensor and its way out.
 *
 * <pre>
 * awaited --its follow-up commits--> proven: the next proof is awaited, or else the way out is struck off
 *    \--an abort with "unproven" is logged--> failed: all but the way out is struck off
 * </pre>
 *
 * <p>Both courses are {@link StagedParts} of the commit's home, so they are stored, renamed and restored like any. The one fact that takes
 * a course strikes off the other, and a follow-up may do only what is still owed. So exactly one runs.
 */
public final class ProofWaits {
    private ProofWaits() {}

    public static boolean isProof(Op op) {
        return op.getStage() > 0 && !Ops.writes(op);
    }

    /** The parts with the proofs of the commit's first stage that awaits any. */
    public static List<StagedPart> awaited(ShardState state, TxnId txn) {
        List<StagedPart> parts = state.staged.of(txn).stream()
                .filter(part -> part.getProofsCount() > 0)
                .toList();
        int first = parts.stream().mapToInt(ProofWaits::stageOf).min().orElse(0);
        return parts.stream().filter(part -> stageOf(part) == first).toList();
    }

    /** Whether some commit has yet to get a proof from this device. */
    public static boolean isAskedOf(ShardState state, String device) {
        return Lists.any(state.staged.on(device), part -> part.getProofsCount() > 0);
    }

    /** The last moment, on the steady clock, at which the stage of such a part may be decided. */
    public static long dueUs(StagedPart awaited) {
        return awaited.getSinceSteadyUs() + awaited.getProofs(0).getLastsMs() * 1000;
    }

    /** The part by which another commit has ended the wait, or null. */
    public static @Nullable StagedPart overtaken(ShardState state, TxnId txn) {
        return state.staged.of(txn).stream()
                .filter(StagedPart::hasOvertakenBy)
                .findFirst()
                .orElse(null);
    }

    /** Whether the write could end the wait that watches this part's commands. */
    public static boolean mayOvertake(Op write, StagedPart part) {
        return givesAnother(write, part, own -> Ops.point(write).equals(Ops.point(own)));
    }

    private static boolean givesAnother(Op write, StagedPart part, Predicate<Op> ends) {
        return Ops.writes(write)
                && !Proofs.isWayOut(write.getStage())
                && Lists.any(
                        part.getWatchedList(),
                        own -> ends.test(own)
                                && !write.getEntry()
                                        .getTuple()
                                        .equals(own.getEntry().getTuple()));
    }

    /**
     * A commit has this op, which may take the place of a watched one. A follow-up's was seen at its own commit, unless it is of a way out.
     * {@link WatchedOutputs} has the commands that only cover one.
     */
    static void commanded(ShardState state, Op op, TxnId by, @Nullable Stage follows, Urgency urgency) {
        if (!Ops.writes(op) || !state.plan.devices().containsKey(op.getBag())) {
            return;
        }
        boolean endsHolds = state.factVersion >= StagedParts.JUDGED_IN_TURN_VERSION
                && urgency == Urgency.SAFETY
                && op.getVerb() == Verb.PUT;
        Predicate<Op> ends = own -> Ops.replaces(op, own)
                || (endsHolds
                        && own.getVerb() == Verb.HOLD
                        && own.getPriority() != Urgency.SAFETY
                        && Ops.point(op).equals(Ops.point(own)));
        for (StagedPart part : state.staged.on(op.getBag())) {
            if (!part.hasOvertakenBy()
                    && givesAnother(op, part, ends)
                    && (follows == null
                            || (Proofs.isWayOut(follows.getNumber())
                                    && (urgency == Urgency.SAFETY || part.getUrgency() != Urgency.SAFETY)))) {
                state.staged.change(part, part.toBuilder().setOvertakenBy(by));
            }
        }
    }

    /** Call it once the commit's later stages are promised. */
    static void committed(ShardState state, Decided decided) {
        if (decided.getDecision().hasFollows()) {
            pass(state, decided.getDecision().getFollows(), decided.getSteadyUs());
        } else if (Lists.any(decided.getDecision().getOpsList(), ProofWaits::isProof)) {
            begin(state, decided);
        }
    }

    private static void begin(ShardState state, Decided decided) {
        List<Op> course = decided.getDecision().getOpsList().stream()
                .filter(op -> !Proofs.isWayOut(op.getStage()))
                .toList();
        List<Op> proofs = course.stream().filter(ProofWaits::isProof).toList();
        proofs.forEach(proof -> {
            StagedPart part = part(state, decided, proof.getBag(), proof.getStage());
            state.staged.change(part, part.toBuilder().addProofs(proof));
        });
        for (Op op : course) {
            if (Ops.writes(op)
                    && !op.getPreempts()
                    && state.plan.role(op.getBag(), Protos.tuple(op.getEntry().getTuple()))
                            == PointSpec.Role.ACTUATOR) {
                StagedPart part = part(
                        state,
                        decided,
                        op.getBag(),
                        proofs.get(proofs.size() - 1).getStage());
                state.staged.change(part, part.toBuilder().addWatched(op));
            }
        }
        int lastStage = course.stream()
                .mapToInt(op -> AbleLines.writtenStage(op.getStage()))
                .max()
                .orElseThrow();
        for (StagedPart part : state.staged.of(decided.getDecision().getTxn())) {
            state.staged.change(
                    part,
                    part.toBuilder()
                            .setAwaitsProof(stageOf(part) >= proofs.get(0).getStage())
                            .setHasLater(part.getHasLater() && stageOf(part) != lastStage));
        }
    }

    /** It is added if the stage has no line for the bag. */
    private static StagedPart part(ShardState state, Decided decided, String bag, int number) {
        Stage stage = Stage.newBuilder()
                .setTxn(decided.getDecision().getTxn())
                .setNumber(number)
                .build();
        StagedPart promised = state.staged.find(stage, bag);
        if (promised != null) {
            return promised;
        }
        StagedPart part = StagedPart.newBuilder()
                .setStage(stage)
                .setBag(bag)
                .setUrgency(decided.getUrgency())
                .setSafetyRule(
                        decided.getUrgency() == Urgency.SAFETY
                                ? decided.getDecision().getRule()
                                : "")
                .setSinceSteadyUs(decided.getSteadyUs())
                .build();
        state.staged.add(part);
        return part;
    }

    private static void pass(ShardState state, Stage stage, long steadyUs) {
        List<StagedPart> parts = state.staged.of(stage.getTxn());
        if (!Lists.any(parts, part -> part.getProofsCount() > 0 && stageOf(part) == stage.getNumber())) {
            return;
        }
        int next = parts.stream()
                .filter(part -> part.getProofsCount() > 0 && stageOf(part) > stage.getNumber())
                .mapToInt(ProofWaits::stageOf)
                .min()
                .orElse(StagedParts.NO_STAGE);
        for (StagedPart part : parts) {
            StagedPart.Builder now = part.toBuilder().setSinceSteadyUs(steadyUs);
            if (next == StagedParts.NO_STAGE && Proofs.isWayOut(stageOf(part))) {
                strikeOff(now);
            } else if (stageOf(part) < next && !Proofs.isWayOut(stageOf(part))) {
                now.clearAwaitsProof().clearProofs().clearWatched();
                now.setIsGivenUp(isEmpty(part) && part.getNumber() == 0 && part.getAwaitsAlarm() == 0);
            }
            state.staged.change(part, now);
        }
        state.unapplied.noteProof(stage.getTxn(), 0);
        parts.forEach(part -> state.staged.sweep(part.getBag()));
    }

    /** The way out waits for none of the stages above it, since one of their devices may be what has failed. */
    static void fail(ShardState state, Stage stage, long steadyUs) {
        List<StagedPart> parts = state.staged.of(stage.getTxn());
        for (StagedPart part : parts) {
            StagedPart.Builder now = part.toBuilder().setSinceSteadyUs(steadyUs);
            if (Proofs.isWayOut(stageOf(part))) {
                now.clearAwaitsProof();
            } else if (part.getAwaitsProof()) {
                strikeOff(now);
            } else if (isEmpty(part)) {
                now.setIsGivenUp(true);
            } else {
                state.unapplied.superseded(stage.getTxn(), StagedParts.nameInCommit(part));
                strikeOff(now);
            }
            state.staged.change(part, now);
        }
        state.unapplied.noteProof(stage.getTxn(), stage.getNumber());
        parts.forEach(part -> state.staged.sweep(part.getBag()));
    }

    private static void strikeOff(StagedPart.Builder part) {
        Stage stage = part.getStage();
        String bag = part.getBag();
        part.clear().setStage(stage).setBag(bag).setIsGivenUp(true);
    }

    /** Whether it has nothing to send, and nothing to put on record. */
    private static boolean isEmpty(StagedPart part) {
        return part.getOpsCount() == 0 && part.getSuperseded().isEmpty();
    }

    /** Whether the part only keeps watch, and so does not make its bag pending. */
    public static boolean onlyWatches(StagedPart part) {
        return part.getAwaitsProof() && isEmpty(part) && part.getProofsCount() == 0;
    }

    private static int stageOf(StagedPart part) {
        return part.getStage().getNumber();
    }
}
