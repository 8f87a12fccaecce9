package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Glob;
import org.rouse.rules.Interlock;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.rules.RuleFile;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** The interlocks of a site, expanded and checked against its devices. */
final class InterlockBook {
    private static final BigDecimal HUGE = new BigDecimal("9".repeat(20));

    private final Inventory inventory;
    private final Globs globs;
    private final SiteWeight weight;
    private final InterlockedRules rules;
    private final SiteFindings mistakes;
    private final List<Interlock> interlocks = new ArrayList<>();

    InterlockBook(Inventory inventory, Globs globs, SiteWeight weight, InterlockedRules rules, SiteFindings mistakes) {
        this.inventory = inventory;
        this.globs = globs;
        this.weight = weight;
        this.rules = rules;
        this.mistakes = mistakes;
    }

    List<Interlock> all() {
        return interlocks;
    }

    void add(String file, RuleFile.InterlockTemplate template) {
        String name = template.name();
        List<Interlock.Term> terms = new ArrayList<>();
        Set<List<String>> outputs = new LinkedHashSet<>();
        boolean isSound = true;
        weight.add(1 + template.choices().size(), name.length());
        for (RuleFile.OutputLine line : template.outputs()) {
            String written = line.device();
            List<String> devices =
                    Glob.isGlob(written) ? globs.devices(written, line.where(), file, line.line()) : List.of(written);
            if (devices.isEmpty()) {
                mistakes.add(file, line.line(), "glob", () -> globs.noDevice(written, line.where()));
                isSound = false;
            }
            for (String device : devices) {
                String heading = line.where().pointHeading();
                String point = heading.isEmpty()
                        ? line.point()
                        : globs.points().name(device, heading, line.point(), file, line.line());
                if (point == null) {
                    isSound = false;
                    continue;
                }
                Interlock.Term term = new Interlock.Term(List.of(device), point, line.condition());
                weight.add(1, term.text(device).length());
                Supplier<String> objection = objection(device, point, line, outputs);
                if (objection != null) {
                    mistakes.add(file, line.line(), "output", () -> device + ": " + objection.get());
                    isSound = false;
                }
                if (!line.isAny()) {
                    terms.add(term);
                }
            }
            if (line.isAny()) {
                terms.add(new Interlock.Term(devices, line.point(), line.condition()));
            }
            if (outputs.size() > Limits.LINES) {
                mistakes.add(
                        file,
                        line.line(),
                        "long",
                        () -> name + " names more than " + Limits.LINES + " outputs; split it");
                return;
            }
        }
        if (isSound) {
            if (terms.stream().allMatch(this::holdsAtFirst)) {
                mistakes.stricter()
                        .add(
                                file,
                                template.line(),
                                "initial",
                                () -> "the initial values in points.csv break " + name
                                        + "; give one of its outputs a safe one");
            }
            Interlock interlock = new Interlock(
                    name,
                    terms,
                    template.choices().stream()
                            .filter(RuleFile.RuleChoice::isExempt)
                            .map(RuleFile.RuleChoice::rule)
                            .toList());
            rules.check(interlock, file, template);
            interlocks.add(interlock);
        }
    }

    private @Nullable Supplier<String> objection(
            String name, String pointName, RuleFile.OutputLine line, Set<List<String>> outputs) {
        if (!outputs.add(List.of(name, pointName))) {
            return () -> "an interlock names an output once; for two bounds write a range, such as in 10..20";
        }
        SiteDevice device = inventory.device(name);
        if (device == null) {
            return () -> "there is no such device, and an interlock speaks only of devices' actuators"
                    + inventory.deviceNames().tree().suggestion(name);
        }
        String building = Names.building(outputs.iterator().next().get(0));
        if (!device.building().equals(building)) {
            return () -> "the outputs of an interlock are in one building, and its first is in " + building;
        }
        Point point = device.point(pointName);
        if (point == null) {
            return () -> RuleCheck.noSuchPoint(pointName, device.points());
        }
        if (device.cannotVote() && point.role() == Point.Role.ACTUATOR) {
            return () ->
                    "an actuator over MQTT cannot vote and may act late, so no interlock can name it; use a device on the radio, Modbus or BACnet";
        }
        String objection = objection(point, line.condition());
        return objection == null ? null : () -> objection;
    }

    private static @Nullable String objection(Point point, Condition condition) {
        if (point.role() != Point.Role.ACTUATOR) {
            return "an interlock speaks only of actuators, and the role of " + point.name() + " is " + point.role()
                    + "; let a rule read it";
        }
        if (point.initial() == null) {
            return "give " + point.name() + " an initial value in points.csv, so that it is known where it stands";
        }
        if (point.momentary() && condition.accepts(point.initial())) {
            return point.name() + " is momentary, and goes back to " + point.initial()
                    + " with no commit, so no interlock can forbid that value";
        }
        Value operand = condition instanceof Condition.Within range
                ? Value.of(range.low())
                : ((Condition.Compare) condition).operand();
        if (point.type() != Point.Type.NUMBER || Point.Type.of(operand) != Point.Type.NUMBER) {
            return point.objectionTo(operand);
        }
        BigDecimal edge = ((Value.Decimal) operand).number();
        boolean canHold = Stream.of(point.min(), point.max(), edge, HUGE, HUGE.negate())
                .filter(Objects::nonNull)
                .<Value>map(Value::of)
                .anyMatch(value -> point.objectionTo(value) == null && condition.accepts(value));
        return canHold
                ? null
                : "no value between the min and max of " + point.name() + " is " + condition
                        + ", so the interlock would forbid nothing";
    }

    private boolean holdsAtFirst(Interlock.Term term) {
        return term.devices().stream()
                .map(device -> requireNonNull(inventory.device(device)).point(term.point()))
                .anyMatch(point -> term.condition()
                        .accepts(requireNonNull(requireNonNull(point).initial())));
    }
}
