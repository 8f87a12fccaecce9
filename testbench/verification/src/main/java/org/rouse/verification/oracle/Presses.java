package org.rouse.verification.oracle;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** The events that truly occurred, who served them, and how the rules' other lines truly stood. It knows only rules without alternatives. */
final class Presses {
    /** One event, with the firing that took it, if any did. */
    record Press(
            DeviceHistory device,
            DeviceLine line,
            long atUs,
            @Nullable Commit firing) {
        Point point() {
            return requireNonNull(device.spec().point(DeviceHistory.point(line.tuple())));
        }

        boolean fits(Rule rule) {
            return seeks(rule, Line.Verb.GET).stream()
                    .anyMatch(seek ->
                            seek.bag().equals(device.name()) && pattern(seek).fits(requireNonNull(line.tuple())));
        }
    }

    final List<Press> all = new ArrayList<>();

    private final History history;
    private final Model model;
    private final Plant plant;

    Presses(History history, Model model, Plant plant) {
        this.history = history;
        this.model = model;
        this.plant = plant;
        for (DeviceHistory device : history.devices()) {
            Map<Long, Commit> firings = new HashMap<>();
            device.parts().stream()
                    .filter(part -> history.rule(part.commit().attempt().rule()) != null)
                    .forEach(part -> part.ops().stream()
                            .filter(op -> op.verb() == RecordedOp.Verb.GET)
                            .forEach(op -> firings.put(op.id(), part.commit())));
            device.lines().stream()
                    .filter(line -> line.event() == DeviceLine.Event.PUBLISH
                            && device.role(line.tuple()) == Point.Role.EVENT
                            && line.equals(device.published(line.id())))
                    .forEach(line -> all.add(new Press(device, line, history.takenUs(line), firings.get(line.id()))));
        }
        all.sort(comparingLong(Press::atUs));
    }

    /** Whether a {@code rd} of a sensor or an output in the rule's {@code when} was unmet at some moment between two times. */
    boolean wasUnmet(Rule rule, long fromUs, long toUs) {
        return seeks(rule, Line.Verb.RD).stream().anyMatch(read -> values(read, fromUs, toUs).stream()
                .anyMatch(value -> !pattern(read).fits(value)));
    }

    /** Whether any of the devices of these lines was away at some moment between two times. */
    boolean wasAway(List<Line> lines, long fromUs, long toUs) {
        return history.devicesOf(lines).stream()
                .anyMatch(device -> plant.away(device).touches(fromUs, toUs));
    }

    private List<Tuple> values(Line.Seek read, long fromUs, long toUs) {
        DeviceHistory device = history.device(read.bag());
        if (device == null || !(read.fields().get(0).condition().only() instanceof Value.Text point)) {
            return List.of();
        }
        PlantOutput output = new PlantOutput(device.name(), point.text());
        List<Tuple> values = new ArrayList<>();
        if (model.outputs().contains(output)) {
            for (Standing standing : model.during(output, fromUs, toUs)) {
                if (standing.base() != null) {
                    values.add(standing.base());
                    values.add(requireNonNull(read.underHolds() ? standing.base() : standing.lastingValue()));
                }
            }
            return values;
        }
        List<DeviceLine> samples = device.samples(point.text());
        samples.subList(
                        Math.max(0, Times.countUpTo(samples, DeviceLine::atUs, fromUs) - 1),
                        Times.countUpTo(samples, DeviceLine::atUs, toUs))
                .forEach(sample -> values.add(requireNonNull(sample.tuple())));
        return values;
    }

    private static List<Line.Seek> seeks(Rule rule, Line.Verb verb) {
        return rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.is(verb))
                .map(Line.Seek.class::cast)
                .toList();
    }

    private static Pattern pattern(Line.Seek seek) {
        return new Pattern(seek.fields().stream().map(Line.Field::condition).toList());
    }
}
