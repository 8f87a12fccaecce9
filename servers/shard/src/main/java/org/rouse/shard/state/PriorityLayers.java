package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Priority;
import org.rouse.shard.proto.Holding;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * One output's priority array, played forward op by op. It says which commands may come to drive the output with no further commit:
 * all from the top down to the first that is sure to be there and has no time.
 */
public final class PriorityLayers {
    private static final Comparator<Layer> LOWEST_FIRST = Comparator.comparing(
            layer -> layer.op.getVerb() == Verb.PUT
                    ? null
                    : Priority.valueOf(layer.op.getPriority().name()),
            Comparator.nullsFirst(Comparator.<Priority>reverseOrder()));

    /** The base first, then by priority, and within one the oldest first. */
    private final List<Layer> layers = new ArrayList<>(2);

    private record Layer(Op op, boolean isSure) {
        boolean covers() {
            return isSure && op.getLastsMs() == 0;
        }
    }

    /** An array with no base value, for those who ask only about holds. */
    public PriorityLayers() {}

    public static PriorityLayers of(Tuple base, List<Holding> holds) {
        PriorityLayers array = new PriorityLayers();
        TupleData tuple = Protos.data(base);
        array.play(Op.newBuilder()
                .setVerb(Verb.PUT)
                .setEntry(EntryData.newBuilder().setTuple(tuple))
                .build());
        holds.forEach(hold -> array.add(hold.getOp(), true));
        return array;
    }

    public static Value value(Op command) {
        return Protos.value(command.getEntry().getTuple().getFields(1));
    }

    /** Takes an op that is sure to be applied, and says whether it has ended or replaced anything. */
    public boolean play(Op op) {
        boolean ended = layers.removeIf(layer -> ends(op, layer.op));
        add(op, true);
        return ended;
    }

    /** A copy in which each of these ops may or may not have been applied. */
    public PriorityLayers perhapsAfter(List<Op> ops) {
        PriorityLayers array = new PriorityLayers();
        array.layers.addAll(layers);
        // Thousands of firings may owe one command, and only the last of them can add anything.
        Map<List<?>, Op> distinct = new LinkedHashMap<>();
        for (Op op : ops) {
            List<?> command = List.of(
                    op.getVerb(), op.getPriority(), op.getOwner(), op.getEntry().getTuple(), op.getLastsMs());
            distinct.remove(command);
            distinct.put(command, op);
        }
        for (Op op : distinct.values()) {
            boolean coversInItsTurn = op.getVerb() == Verb.HOLD && op.getLastsMs() == 0;
            array.layers.replaceAll(
                    layer -> !coversInItsTurn && ends(op, layer.op) ? new Layer(layer.op, false) : layer);
            array.add(op, false);
        }
        return array;
    }

    /** Every command, the lowest first. */
    public List<Op> all() {
        return layers.stream().map(Layer::op).toList();
    }

    /** The highest first. */
    public List<Op> reachable() {
        return reachableWithout(List.of());
    }

    /** The same once these commands have gone. */
    public List<Op> reachableWithout(List<Op> gone) {
        List<Op> commands = new ArrayList<>(2);
        for (int index = layers.size() - 1; index >= 0; index--) {
            Layer layer = layers.get(index);
            if (!gone.contains(layer.op)) {
                commands.add(layer.op);
                if (layer.covers()) {
                    break;
                }
            }
        }
        return commands;
    }

    /** A {@code safety} put after {@code then} is given that priority, since it has no releases yet for the holds that it will end. */
    public static Op asPlayed(Op op, Urgency urgency) {
        return urgency == Urgency.SAFETY && op.getVerb() == Verb.PUT && op.getStage() > 0
                ? op.toBuilder().setPriority(urgency).build()
                : op;
    }

    public static boolean ends(Op op, Op earlier) {
        return op.getVerb() == Verb.PUT
                ? earlier.getVerb() == Verb.PUT
                        || (op.getPriority() == Urgency.SAFETY && earlier.getPriority() != Urgency.SAFETY)
                : Ops.replaces(op, earlier);
    }

    private void add(Op op, boolean isSure) {
        if (op.getVerb() != Verb.RELEASE) {
            layers.add(new Layer(op, isSure));
            layers.sort(LOWEST_FIRST);
        }
    }
}
