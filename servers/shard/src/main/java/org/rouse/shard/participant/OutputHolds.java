package org.rouse.shard.participant;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.state.PriorityLayers;

/** The {@link PriorityLayers} of one device's outputs as a transaction will find them and leave them, and whose each hold is. */
final class OutputHolds {
    /** Where a hold comes from. */
    enum Source {
        /** Another transaction has made it, or will have before this one commits. */
        EARLIER,
        /** An earlier commit has promised it after {@code then}, so it may come at any time. */
        OWED,
        OWN
    }

    private final Map<ValueData, PriorityLayers> outputs = new LinkedHashMap<>();
    private final IdentityHashMap<Op, Source> sources = new IdentityHashMap<>();

    /** Takes any op on the device, and says whether that has ended a hold. */
    boolean play(Op op, Source source) {
        if (op.getVerb() != Verb.HOLD && op.getVerb() != Verb.RELEASE) {
            return false;
        }
        sources.put(op, source);
        if (source == Source.OWED) {
            outputs.put(point(op), on(op).perhapsAfter(List.of(op)));
            return false;
        }
        return on(op).play(op);
    }

    /** What the transaction means the output to show: the command, or its own untimed hold over a put. */
    Op shownFor(Op command) {
        return on(command).all().stream()
                .filter(hold -> command.getVerb() == Verb.PUT && isOwnAndUntimed(hold))
                .reduce(command, (lower, higher) -> higher);
    }

    /** The holds that a {@code safety} put ends. The lowest comes first, so that the output moves once. */
    List<Op> belowSafety(Op put) {
        return on(put).all().stream()
                .filter(hold -> hold.getPriority() != Urgency.SAFETY)
                .toList();
    }

    /**
     * Another's hold that may keep the output of a put or a hold, which has been played, at another value: now, or as timed holds end.
     * A put under an untimed hold of its own transaction is not meant to show until some later commit.
     */
    @Nullable
    Op maskOf(Op command) {
        List<Op> holds = on(command).all();
        if (command.getVerb() == Verb.HOLD
                ? !holds.contains(command)
                : holds.stream().anyMatch(this::isOwnAndUntimed)) {
            return null;
        }
        return on(command).reachable().stream()
                .takeWhile(hold -> !hold.equals(command))
                .filter(hold -> !isOwn(hold) && !value(hold).equals(value(command)))
                .findFirst()
                .orElse(null);
    }

    /** Another's hold that keeps the op's output now, or a put's once the transaction's own holds have ended; unless it has the op's value. */
    @Nullable
    Op keeperOf(Op op) {
        List<Op> passing = on(op).all().stream()
                .filter(hold -> sources.get(hold) == Source.OWED
                        || (op.getVerb() == Verb.PUT && isOwn(hold) && hold.getLastsMs() > 0))
                .toList();
        return on(op).reachableWithout(passing).stream()
                .findFirst()
                .filter(top -> !isOwn(top)
                        && (op.getVerb() == Verb.RELEASE || !value(top).equals(value(op))))
                .orElse(null);
    }

    /** The holds that keep an output now, or will as timed ones end. */
    Stream<Op> keepers() {
        return outputs.values().stream()
                .flatMap(output -> output.reachable().stream())
                .filter(hold -> sources.get(hold) != Source.OWED);
    }

    List<List<Op>> byOutput() {
        return outputs.values().stream().map(PriorityLayers::all).toList();
    }

    static ValueData point(Op op) {
        return op.getEntry().getTuple().getFields(0);
    }

    static ValueData value(Op op) {
        return op.getEntry().getTuple().getFields(1);
    }

    private boolean isOwnAndUntimed(Op hold) {
        return isOwn(hold) && hold.getLastsMs() == 0;
    }

    private boolean isOwn(Op hold) {
        return sources.get(hold) == Source.OWN;
    }

    private PriorityLayers on(Op op) {
        return outputs.computeIfAbsent(point(op), any -> new PriorityLayers());
    }
}
