package org.rouse.site;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** Checks the lines that read the bag {@code health}. */
final class HealthLines {
    private static final List<String> STATES =
            Stream.of(Fitness.values()).map(Fitness::toString).toList();

    private HealthLines() {}

    static @Nullable String objection(Line.Seek line, Inventory inventory) {
        if (line.fields().size() != 2) {
            return "its tuples are (\"device\", \"state\")";
        }
        String device = device(line);
        String building = Names.building(line.bag());
        NameTree devices = inventory.deviceNames().tree();
        if (device != null && inventory.device(device) == null) {
            return "there is no device " + Names.quoted(device) + devices.suggestion(device);
        }
        if (device != null
                ? !Names.building(device).equals(building)
                : devices.zones(building).isEmpty()) {
            return "it tells only of devices in " + building + ", and this line names none";
        }
        return line.fields().get(1).condition() instanceof Condition.Compare state
                        && Fitness.of(state.operand()) == null
                ? state.operand() + " is not one of " + String.join(", ", STATES)
                : null;
    }

    private static @Nullable String device(Line.Seek line) {
        return line.fields().get(0).condition().only() instanceof Value.Text name ? name.text() : null;
    }
}
