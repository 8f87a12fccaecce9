package org.rouse.shard.interlock;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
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
        return outlook.valueOf(layers.reachable().get(0));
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

    /** Gives the commands with unsafe values that the op makes, or brings to the output sooner. */
    List<Op> play(Op op) {
        List<Op> before = layers.all();
        List<Op> reachable = layers.reachable();
        layers.play(op);
        owed.removeIf(waiting -> PriorityLayers.ends(op, waiting));
        List<Op> ended = before.stream()
                .filter(hold -> hold.getVerb() == Verb.HOLD && PriorityLayers.ends(op, hold))
                .toList();
        boolean uncovers = ended.stream().anyMatch(hold -> hold.getLastsMs() == 0);
        Predicate<Op> comesSooner = command -> ended.stream()
                .anyMatch(hold -> reachable.contains(hold)
                        && reachable.indexOf(hold) < reachable.indexOf(command)
                        && outlook.cutsShort(op, hold)
                        && !valueOf(hold).equals(valueOf(command)));
        return withOthers().reachable().stream()
                .filter(command ->
                        command.equals(op) || (uncovers && !reachable.contains(command)) || comesSooner.test(command))
                .filter(command -> isUnsafe(valueOf(command)))
                .toList();
    }

    /** Whether the op, which has been played, leaves an unsafe value beneath a hold that has no time. */
    boolean hidesUnsafe(Op op) {
        return op.getVerb() != Verb.RELEASE
                && isUnsafe(valueOf(op))
                && !withOthers().reachable().contains(op);
    }

    /**
     * The values that the output could have by an earlier array, at the times when this command will drive it. By then the holds that
     * were and are above the command have ended.
     */
    List<Value> displacedBy(Op command, PriorityLayers earlier) {
        List<Op> all = withOthers().all();
        List<Op> above = new ArrayList<>(all.subList(all.indexOf(command) + 1, all.size()));
        above.retainAll(layers.all());
        return earlier.reachableWithout(above).stream().map(this::valueOf).toList();
    }

    Value valueOf(Op command) {
        return outlook.valueOf(command);
    }

    boolean isUnsafeAt(Value command) {
        return isUnsafe(outlook.written().apply(command));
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
        value = firstUnsafe(withOthers().reachable());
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

    /** A copy of the array with all that others may yet do to it. */
    PriorityLayers withOthers() {
        return layers.perhapsAfter(owed).perhapsAfter(outlook.undecided());
    }

    private @Nullable Value firstUnsafe(List<Op> commands) {
        return commands.stream()
                .map(this::valueOf)
                .filter(this::isUnsafe)
                .findFirst()
                .orElse(null);
    }

    private boolean isUnsafe(Value value) {
        return term.condition().accepts(value);
    }
}
