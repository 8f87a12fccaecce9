package org.rouse.shard.state;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;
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

    /** The device's left-out parts that have yet to be delivered, in the order of their commits. */
    public static List<StagedPart> owedTo(ShardState state, String device) {
        List<StagedPart> parts = state.staged.on(device);
        return parts.isEmpty()
                ? parts
                : parts.stream()
                        .filter(part -> is(part) && part.getOpsCount() > 0)
                        .toList();
    }

    /** The lines that deliver the part. They need the device, and no hold stops them, since the rest of their commit has not waited. */
    public static List<Line> lines(StagedPart part) {
        return part.getOpsList().stream()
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

    /** Whether a new left-out {@code safety} put of this rule leaves an older left-out op pointless: a lower hold, or the rule's own put. */
    static boolean ends(Op put, String rule, Op owed, StagedPart part) {
        return put.getVerb() == Verb.PUT
                && is(part)
                && Ops.point(put).equals(Ops.point(owed))
                && (owed.getVerb() == Verb.HOLD
                        ? owed.getPriority() != Urgency.SAFETY
                        : owed.getVerb() == Verb.PUT && part.getSafetyRule().equals(rule));
    }

    private static boolean isSameValue(Op one, Op other) {
        return one.getEntry().getTuple().equals(other.getEntry().getTuple());
    }
}
