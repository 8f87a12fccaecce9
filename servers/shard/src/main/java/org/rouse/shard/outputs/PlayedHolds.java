package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.HoldTerms;

/**
 * One output's holds as a transaction will find them and leave them, and whose each is.
 *
 * <p>All writes to a device are decided and applied in the order of their claims, so the holds under a part are those of the log and of the
 * claims ahead of it. A branch falls with any such claim that moves holds. All else that can happen to a hold meanwhile is its end, and no
 * judgment rests on a hold that can end by itself.
 */
final class PlayedHolds {
    private final Set<Op> own = Collections.newSetFromMap(new IdentityHashMap<>(2));

    /** These may come at any time, or never. */
    private final List<Op> owed = new ArrayList<>(0);

    /** Those of them that have committed, and were left out. */
    private final List<Op> leftOut = new ArrayList<>(0);

    private final PriorityLayers layers;
    private final boolean delivers;
    private final boolean marksBriefHolds;

    /**
     * A follow-up waits for no hold that waits after {@code then}, or the stages of two commits could wait for each other. A {@code safety}
     * one sees those that lesser commits before its own owe, to end them. A hold that was left out counts for all but deliveries.
     */
    PlayedHolds(Output output, Commands commands, WorkKind kind) {
        PriorityLayers sure = new PriorityLayers();
        for (Holding hold : output.holds()) {
            sure.play(hold.getOp());
            if (hold.getOp().getPriority() == commands.urgency()
                    && isOfItsCommit(hold.getOp(), output, commands.follows())) {
                own.add(hold.getOp());
            }
        }
        delivers = commands.delivers();
        marksBriefHolds = output.marksBriefHolds();
        boolean seesStages = !kind.isFollowUp() || commands.isSafety();
        for (Output.Owed each : delivers ? List.<Output.Owed>of() : output.owed()) {
            seesStages &= !each.part().getStage().equals(commands.follows());
            if (LeftOut.is(each.part())) {
                leftOut.add(each.op());
            }
            if (LeftOut.is(each.part())
                    || (seesStages && (!kind.isFollowUp() || each.part().getUrgency() != Urgency.SAFETY))) {
                owed.add(each.op());
            }
        }
        for (Output.Claimed other : output.claimed()) {
            if (!other.claim().isAhead()) {
                continue;
            }
            if (other.op().getStage() == 0 && movesHolds(other.op())) {
                sure.play(other.op());
            } else if (AbleLines.isOwed(other.op().getStage()) && !delivers) {
                leftOut.add(other.op());
                owed.add(other.op());
            } else if (!kind.isFollowUp()) {
                owed.add(other.op());
            }
        }
        owed.removeIf(op -> !movesHolds(op));
        layers = owed.isEmpty() ? sure : sure.perhapsAfter(owed);
    }

    /** Takes any op of the transaction's own, and says whether that has ended a hold. */
    boolean play(Op op) {
        if (!movesHolds(op)) {
            leftOut.removeIf(put -> op.getStage() == 0 && Ops.replaces(op, put));
            return false;
        }
        own.add(op);
        return layers.play(op);
    }

    /** The lowest first. */
    List<Op> all() {
        return layers.all();
    }

    /**
     * The holds that a {@code safety} put ends. The lowest comes first, so that the output moves once. One that was left out ends only
     * those that stood at its commit.
     */
    List<Op> belowSafety() {
        return all().stream()
                .filter(hold -> hold.getPriority() != Urgency.SAFETY && (!delivers || wasEnded(hold)))
                .toList();
    }

    /** The holds that keep the output now, or will as timed ones end or what was left out is delivered. */
    Stream<Op> keepers() {
        return layers.reachable().stream().filter(hold -> !isOwed(hold) || leftOut.contains(hold));
    }

    /** The put that has replaced the base value which the transaction finds, and was left out. */
    Stream<Op> leftOutPuts() {
        return leftOut.stream().filter(op -> op.getVerb() == Verb.PUT);
    }

    /**
     * Another's hold that may keep the output of a put or a hold, which has been played, at another value: now, or as timed holds end.
     * A put under an untimed hold of its own transaction is not meant to show until some later commit. In a later stage, that hold is.
     */
    @Nullable
    Op maskOf(Op played, boolean isStaged) {
        List<Op> covers = all().stream()
                .filter(hold -> own.contains(hold) && hold.getLastsMs() == 0)
                .toList();
        boolean isCovered = played.getVerb() == Verb.PUT && !covers.isEmpty();
        Op command = isCovered ? covers.get(covers.size() - 1) : played;
        if (isCovered ? !isStaged : command.getVerb() == Verb.HOLD && !all().contains(command)) {
            return null;
        }
        return layers.reachable().stream()
                .takeWhile(hold -> !hold.equals(command))
                .filter(hold -> !own.contains(hold) && !agree(hold, command))
                .findFirst()
                .orElse(null);
    }

    /** Another's hold that keeps the output now, or after a put once the transaction's own holds have ended; unless it has the op's value. */
    @Nullable
    Op keeperOf(Op op) {
        List<Op> passing = all().stream()
                .filter(hold ->
                        isOwed(hold) || (op.getVerb() == Verb.PUT && own.contains(hold) && hold.getLastsMs() > 0))
                .toList();
        return layers.reachableWithout(passing).stream()
                .findFirst()
                .filter(top -> !own.contains(top) && (op.getVerb() == Verb.RELEASE || !agree(top, op)))
                .orElse(null);
    }

    private boolean wasEnded(Op hold) {
        return hold.getToBeReleased() || (!marksBriefHolds && HoldTerms.isBrief(hold.getLastsMs()));
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isOwed(Op hold) {
        return Lists.any(owed, op -> op == hold);
    }

    /** Whether a follow-up's own commit made the hold. */
    private static boolean isOfItsCommit(Op hold, Output output, @Nullable Stage follows) {
        return follows != null
                && Lists.any(
                        output.owed(),
                        owed -> owed.part().getStage().equals(follows) && isOfOneCommit(hold, owed.op()));
    }

    /**
     * An owed op has the number of its commit's part in its id, and lists those of the stages that have held its output since. Release 0.4.1
     * kept only the last of them, as the op's own number, so all that lie between the two have to count.
     */
    private static boolean isOfOneCommit(Op hold, Op owed) {
        long first = DeviceTupleIds.partNumber(owed.getEntry().getId());
        return owed.getHeldInCount() == 0
                ? hold.getNumber() >= first && hold.getNumber() <= owed.getNumber()
                : hold.getNumber() == first || owed.getHeldInList().contains(hold.getNumber());
    }

    private static boolean movesHolds(Op op) {
        return op.getVerb() == Verb.HOLD || op.getVerb() == Verb.RELEASE;
    }

    private static boolean agree(Op one, Op other) {
        return one.getEntry().getTuple().equals(other.getEntry().getTuple());
    }
}
