package org.rouse.shard.interlock;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.rules.Interlock;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** One output of an interlock, as a transaction's stages are played on it. A value is <b>unsafe</b> if it meets the output's term. */
final class PlayedOutput {
    final String device;
    final Interlock.Term term;
    private final OutputOutlook outlook;
    private final PriorityLayers layers;
    private final List<Op> owed;

    /** Whether the device is known to have applied a part of this transaction, and so all before it. */
    private boolean hasCaughtUp;

    /**
     * How an output may come to be unsafe.
     *
     * @param passes whether that may well end with no further command
     */
    record Risk(PlayedOutput output, String words, boolean passes) {}

    PlayedOutput(String device, Interlock.Term term, OutputOutlook outlook) {
        this.device = device;
        this.term = term;
        this.outlook = outlook;
        layers = outlook.commanded().perhapsAfter(List.of());
        owed = new ArrayList<>(outlook.owed());
    }

    Value commanded() {
        return PriorityLayers.value(layers.reachable().get(0));
    }

    /** As far as is known, and leaving aside all that may yet happen. */
    boolean standsUnsafe() {
        return isUnsafe(commanded())
                || outlook.lingering().entrySet().stream()
                        .anyMatch(
                                other -> other.getValue() == OutputOutlook.Doubt.OVERRIDE && isUnsafe(other.getKey()));
    }

    /** Now, or once its timed holds have ended. */
    boolean isCommandedUnsafe() {
        return firstUnsafe(layers.reachable()) != null;
    }

    /** Gives the unsafe values that the output could not take without the op. */
    List<Value> play(Op op) {
        List<Op> before = layers.reachable();
        boolean uncovers = layers.play(op);
        owed.removeIf(waiting -> PriorityLayers.ends(op, waiting));
        return withOthers().stream()
                .filter(command -> command.equals(op) || (uncovers && !before.contains(command)))
                .map(PriorityLayers::value)
                .filter(this::isUnsafe)
                .toList();
    }

    void caughtUp() {
        hasCaughtUp = true;
    }

    /** Null if it is sure to be safe, and to stay so. */
    @Nullable
    Risk risk() {
        if (isUnsafe(commanded())) {
            return because("stands at " + tuple(commanded()), false);
        }
        Value value = firstUnsafe(layers.reachable());
        if (value != null) {
            return because("falls to " + tuple(value) + " when its timed hold ends", false);
        }
        OutputOutlook.Doubt unknown = outlook.unknown();
        if (!hasCaughtUp && unknown != null) {
            return because("may stand anywhere, since " + unknown.words, unknown.passes);
        }
        for (Map.Entry<Value, OutputOutlook.Doubt> other : outlook.lingering().entrySet()) {
            if (!hasCaughtUp && isUnsafe(other.getKey())) {
                return because(
                        "may stand at " + tuple(other.getKey()) + ", since " + other.getValue().words,
                        other.getValue().passes);
            }
        }
        value = firstUnsafe(withOthers());
        return value == null
                ? null
                : because("may be taken to " + tuple(value) + " by a transaction that is under way", true);
    }

    Tuple tuple(Value value) {
        return Tuple.point(term.point(), value);
    }

    private Risk because(String words, boolean passes) {
        return new Risk(this, device + " " + words, passes);
    }

    private List<Op> withOthers() {
        return layers.perhapsAfter(owed).perhapsAfter(outlook.undecided()).reachable();
    }

    private @Nullable Value firstUnsafe(List<Op> commands) {
        return commands.stream()
                .map(PriorityLayers::value)
                .filter(this::isUnsafe)
                .findFirst()
                .orElse(null);
    }

    private boolean isUnsafe(Value value) {
        return term.condition().accepts(value);
    }
}
