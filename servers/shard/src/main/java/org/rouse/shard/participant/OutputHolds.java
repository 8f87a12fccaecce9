package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.state.Ops;

/** The holds on one device's outputs as a transaction will find them and leave them, played forward op by op. */
final class OutputHolds {
    /** The sort is stable, so within a priority the newest stays last. */
    private static final Comparator<Hold> LOWEST_FIRST = Comparator.comparingInt(Hold::level);

    /** Where a hold comes from. */
    enum Source {
        /** Another transaction has made it, or will have before this one commits. */
        EARLIER,
        /** An earlier commit has promised it after {@code then}, so it may come at any time. */
        OWED,
        OWN
    }

    private record Hold(Op op, Source source) {
        int level() {
            return DeviceLines.level(op.getPriority());
        }

        /** Whether the output is sure not to fall through to what lies below it. */
        boolean covers() {
            return source == Source.OWN || (source == Source.EARLIER && op.getLastsMs() == 0);
        }
    }

    private final Map<ValueData, List<Hold>> outputs = new LinkedHashMap<>();

    /** Takes any op on the device, and says whether that has ended a hold. */
    boolean play(Op op, Source source) {
        if (op.getVerb() != Verb.HOLD && op.getVerb() != Verb.RELEASE) {
            return false;
        }
        List<Hold> holds = outputs.computeIfAbsent(point(op), any -> new ArrayList<>());
        boolean ended = source != Source.OWED && holds.removeIf(hold -> Ops.replaces(op, hold.op));
        if (op.getVerb() == Verb.HOLD) {
            holds.add(new Hold(op, source));
        }
        return ended;
    }

    /** Whether the transaction itself holds the put's output, so that the put only says what that falls back to. */
    boolean isUnderOwnHold(Op put) {
        return on(put).stream().anyMatch(hold -> hold.source == Source.OWN);
    }

    /** The holds that a {@code safety} put ends. The lowest comes first, so that the output moves once. */
    List<Op> belowSafety(Op put) {
        return on(put).stream()
                .map(Hold::op)
                .filter(hold -> hold.getPriority() != Urgency.SAFETY)
                .toList();
    }

    /**
     * Another's hold that may keep the output of a put or a hold, which has been played, at another value. A hold of the same value
     * hides those below it only if it has no time.
     */
    @Nullable
    Op maskOf(Op command) {
        List<Hold> stack = on(command);
        if (command.getVerb() == Verb.HOLD && stack.stream().noneMatch(hold -> hold.op.equals(command))) {
            return null;
        }
        for (int index = stack.size() - 1; index >= 0; index--) {
            Hold hold = stack.get(index);
            if (hold.source != Source.OWN && !value(hold.op).equals(value(command))) {
                return hold.op;
            }
            if (hold.covers()) {
                return null;
            }
        }
        return null;
    }

    /** Another's hold that keeps the op's output now, unless that stands at the op's value. */
    @Nullable
    Op keeperOf(Op op) {
        List<Hold> stack = on(op);
        stack.removeIf(hold -> hold.source == Source.OWED);
        Hold top = stack.isEmpty() ? null : stack.get(stack.size() - 1);
        return top == null
                        || top.source == Source.OWN
                        || (op.getVerb() != Verb.RELEASE && value(top.op).equals(value(op)))
                ? null
                : top.op;
    }

    List<List<Op>> byOutput() {
        return outputs.values().stream()
                .map(holds -> holds.stream().map(Hold::op).toList())
                .toList();
    }

    static ValueData point(Op op) {
        return op.getEntry().getTuple().getFields(0);
    }

    static ValueData value(Op op) {
        return op.getEntry().getTuple().getFields(1);
    }

    private List<Hold> on(Op op) {
        List<Hold> stack = new ArrayList<>(outputs.getOrDefault(point(op), List.of()));
        stack.sort(LOWEST_FIRST);
        return stack;
    }
}
