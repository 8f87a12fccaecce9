package org.rouse.shard.firing;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.Output;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.CompiledLines;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/**
 * Bags in which a line on one of this building's actuators is not met while a hold keeps the output at a value that would not meet it.
 * An {@code rd} then finds nothing, and a {@code none} finds the hold. A put or a hold that was left out counts in the same way.
 */
public final class HeldOutputs implements Bags {
    private final LeaderContext context;
    private final Bags bags;
    private final boolean bindsValues;

    /**
     * For a rule's {@code when}. A variable takes the base value, so a rule that uses one is due beneath a hold at another value. Its
     * firing then waits and says why.
     */
    public HeldOutputs(LeaderContext context, Bags bags) {
        this(context, bags, false);
    }

    private HeldOutputs(LeaderContext context, Bags bags, boolean bindsValues) {
        this.context = context;
        this.bags = bags;
        this.bindsValues = bindsValues;
    }

    /** For lines that no transaction checks again. A variable takes a base value only if no hold has another. */
    public static HeldOutputs withValues(LeaderContext context, Bags bags) {
        return new HeldOutputs(context, bags, true);
    }

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        return bags.find(bag, pattern);
    }

    @Override
    public Iterator<Entry> seek(Line.Seek line, Pattern pattern) {
        List<Op> keepers = keepers(line);
        if (keepers.isEmpty()) {
            return find(line.bag(), pattern);
        }
        Op obstacle = obstacle(line, keepers);
        if (obstacle != null) {
            Entry held = Protos.entry(obstacle.getEntry());
            if (!line.is(Line.Verb.NONE)) {
                return Collections.emptyIterator();
            }
            if (pattern.fits(held.tuple())) {
                return List.of(held).iterator();
            }
        }
        boolean mustAgree =
                bindsValues && line.verb().binds() && line.fields().get(1).variable() != null;
        return Overlay.only(
                find(line.bag(), pattern),
                base -> !mustAgree
                        || keepers.stream()
                                .map(PriorityLayers::value)
                                .allMatch(base.tuple().get(1)::equals));
    }

    /** The words that follow "is not met" if a hold is the cause, and otherwise none. */
    public String excuse(Line line) {
        Op hold = line instanceof Line.Seek seek ? obstacle(seek, keepers(seek)) : null;
        return hold == null
                ? ""
                : hold.getVerb() == Verb.PUT
                        ? ", since a put of " + PriorityLayers.value(hold)
                                + " was left out, and has yet to be delivered"
                        : ", since " + ActuatorHolds.named(hold) + " keeps it at " + PriorityLayers.value(hold);
    }

    /** Whether any of the lines' devices has a hold or a latch, or is owed a left-out command. */
    static boolean mayBearOn(LeaderContext context, CompiledLines lines) {
        for (int index = 0; index < lines.bags().size(); index++) {
            DeviceState device = lines.bags().get(index).device(context.state());
            if (device != null
                    && !isPlain(context, device, lines.bags().get(index).name())) {
                return true;
            }
        }
        return false;
    }

    /** Whether a hold or a latch is in force on this device of the building. */
    static boolean isKept(LeaderContext context, String bag) {
        DeviceSpec device = context.plan().devices().get(bag);
        return device != null
                && Lists.any(
                        device.getPointsList(),
                        point -> point.getRole() == PointSpec.Role.ACTUATOR
                                && !context.outputs()
                                        .get(bag, point.getName())
                                        .keepers()
                                        .isEmpty());
    }

    /** The output that the line reads, unless nothing but its base value can bear on the line. */
    static Optional<Output> heldOutput(LeaderContext context, Line.Seek line) {
        return line.fields().size() == 2
                        && context.plan().devices().containsKey(line.bag())
                        && !isPlain(context, context.state().device(line.bag()), line.bag())
                        && line.fields().get(0).condition().only() instanceof Value.Text point
                ? Optional.of(context.outputs().get(line.bag(), point.text()))
                : Optional.empty();
    }

    private static boolean isPlain(LeaderContext context, DeviceState device, String name) {
        return device.hasPlainOutputs()
                && !context.state().staged().leftOutDevices().contains(name);
    }

    private List<Op> keepers(Line.Seek line) {
        Output output = heldOutput(context, line).orElse(null);
        if (output == null) {
            return List.of();
        }
        List<Op> holds = line.underHolds() ? List.of() : Lists.concat(output.keepers(), output.committedKeepers());
        Op put = output.leftOutPut();
        return put == null ? holds : Lists.concat(holds, List.of(put));
    }

    private static @Nullable Op obstacle(Line.Seek line, List<Op> keepers) {
        return keepers.stream()
                .filter(hold ->
                        line.fields().get(1).condition().accepts(PriorityLayers.value(hold)) == line.is(Line.Verb.NONE))
                .findFirst()
                .orElse(null);
    }
}
