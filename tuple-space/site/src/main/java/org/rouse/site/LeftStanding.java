package org.rouse.site;

import static java.util.Objects.requireNonNullElse;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;

/** Finds the rules in which a timed hold and a command with no time share a stage. The command outlasts the hold, and may even come after it. */
final class LeftStanding {
    private final Inventory inventory;
    private final SiteFindings warnings;

    LeftStanding(Inventory inventory, SiteFindings warnings) {
        this.inventory = inventory;
        this.warnings = warnings;
    }

    void rule(Rule rule, String file, int line) {
        Stream.of(rule.actions(), requireNonNullElse(rule.otherwise(), List.<Line>of()))
                .filter(lines -> lines.stream().anyMatch(each -> each instanceof Line.Put put && isTimed(put)))
                .flatMap(lines -> lines.stream()
                        .flatMap(each ->
                                each instanceof Line.Put put && output(put) != null ? Stream.of(put) : Stream.empty())
                        .collect(Collectors.groupingBy(Line.Put::stage, TreeMap::new, Collectors.toList()))
                        .values()
                        .stream())
                .forEach(stage -> stage(rule, stage, file, line));
    }

    private void stage(Rule rule, List<Line.Put> commands, String file, int line) {
        List<String> held = commands.stream()
                .filter(LeftStanding::isTimed)
                .map(this::output)
                .toList();
        Set<String> ending = new HashSet<>(held);
        commands.stream()
                .map(this::output)
                .filter(output -> !held.isEmpty() && !ending.contains(output))
                .findFirst()
                .ifPresent(output -> warnings.add(
                        file,
                        line,
                        "standing",
                        () -> rule.name() + " leaves " + output + " standing after its hold on " + held.get(0)
                                + " has ended; if it must not, hold it for that time too, and write 'may end apart'"));
    }

    private static boolean isTimed(Line.Put put) {
        return put.write() == Line.Write.HOLD && !put.lasts().isZero();
    }

    /** Null unless the line commands an actuator. */
    private @Nullable String output(Line.Put put) {
        SiteDevice device = inventory.device(put.bag());
        String name = RuleCheck.pointNamedBy(put);
        Point point = device == null || name == null ? null : device.point(name);
        return point == null || point.role() != Point.Role.ACTUATOR || put.write() == Line.Write.RELEASE
                ? null
                : name + " of " + put.bag();
    }
}
