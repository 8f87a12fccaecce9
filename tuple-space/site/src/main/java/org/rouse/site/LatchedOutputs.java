package org.rouse.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.tuples.Value;

/** Finds the lesser rules that a {@code safety} put would stop until a person comes, and the {@code resets} that are wrong or unguarded. */
final class LatchedOutputs {
    private final Inventory inventory;
    private final UnaryOperator<String> sameBag;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final Map<Output, List<Command>> safetyPuts = new HashMap<>();
    private final Map<Output, List<Command>> lesserCommands = new LinkedHashMap<>();
    private final Set<String> safetyNames = new HashSet<>();
    private final List<Placed> resetters = new ArrayList<>();

    private record Output(String device, String point) {
        @Override
        public String toString() {
            return point + " of " + device;
        }
    }

    private record Placed(Rule rule, String template, String file, int line) {}

    /** The value is null if it is worked out at the firing. */
    private record Command(
            Placed by, boolean isPut, @Nullable Value value) {
        boolean mayDifferFrom(Command other) {
            return value == null || !value.equals(other.value);
        }

        boolean mayEqual(Command other) {
            return value == null || other.value == null || value.equals(other.value);
        }

        boolean resets(Command put) {
            return by.rule.resets(put.by.rule.name());
        }
    }

    LatchedOutputs(Inventory inventory, UnaryOperator<String> sameBag, SiteFindings mistakes, SiteFindings warnings) {
        this.sameBag = sameBag;
        this.inventory = inventory;
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    void rule(Rule rule, String template, String file, int line) {
        Placed placed = new Placed(rule, template, file, line);
        boolean isSafety = rule.priority() == Priority.SAFETY;
        if (isSafety) {
            safetyNames.add(rule.name());
            for (int colon = rule.name().indexOf(':');
                    colon > 0;
                    colon = rule.name().indexOf(':', colon + 1)) {
                safetyNames.add(rule.name().substring(0, colon));
            }
        } else if (!rule.resets().isEmpty()) {
            resetters.add(placed);
        }
        for (Line each : rule.watchOnly() ? List.<Line>of() : rule.lines()) {
            if (each instanceof Line.Put put
                    && (put.write() == Line.Write.PUT || (put.write() == Line.Write.HOLD && !isSafety))) {
                note(put, placed, isSafety ? safetyPuts : lesserCommands);
            }
        }
    }

    private void note(Line.Put put, Placed by, Map<Output, List<Command>> commands) {
        SiteDevice device = inventory.device(put.bag());
        if (device == null || put.fields().size() != 2) {
            return;
        }
        String named = RuleCheck.pointNamedBy(put);
        Value value = put.fields().get(1) instanceof Expression.Literal literal ? literal.value() : null;
        for (Point point : device.points()) {
            if (point.role() == Point.Role.ACTUATOR
                    && !point.momentary()
                    && (named == null || named.equals(point.name()))) {
                commands.computeIfAbsent(new Output(put.bag(), point.name()), any -> new ArrayList<>(2))
                        .add(new Command(by, put.write() == Line.Write.PUT, value));
            }
        }
    }

    /** Call it after the last rule. */
    void check() {
        // An earlier mistake may have cost the site a rule.
        for (Placed placed : mistakes.isEmpty() ? resetters : List.<Placed>of()) {
            placed.rule.resets().stream()
                    .filter(name -> !safetyNames.contains(name))
                    .forEach(name -> mistakes.add(
                            placed.file,
                            placed.line,
                            "resets",
                            () -> placed.rule.name() + " resets " + Names.quoted(name) + ", which is no safety rule"
                                    + Names.suggestion(name, safetyNames)));
        }
        lesserCommands.forEach((output, commands) -> {
            List<Command> puts = safetyPuts.getOrDefault(output, List.of());
            puts.forEach(put -> check(output, put, puts, commands));
        });
    }

    private void check(Output output, Command put, List<Command> puts, List<Command> lesser) {
        boolean isEnded = lesser.stream()
                .anyMatch(command -> command.isPut
                        && command.mayDifferFrom(put)
                        && command.resets(put)
                        && puts.stream().filter(put::mayEqual).allMatch(command::resets));
        for (Command command : lesser) {
            Placed by = command.by;
            if (!command.mayDifferFrom(put)) {
                continue;
            }
            if (!command.resets(put) && !isEnded) {
                warnings.add(
                        by.file,
                        by.line,
                        "latched by " + put.by.template,
                        () -> "the safety rule " + put.by.rule.name() + " latches " + output + ", and "
                                + by.rule.name() + " then waits until a person resets that; if it may undo the put,"
                                + " give it the line: resets " + put.by.template);
            } else if (command.resets(put) && !guards(by, put.by).areEnough()) {
                warnings.add(
                        by.file,
                        by.line,
                        "unguarded against " + put.by.template,
                        () -> by.rule.name() + " can reset " + output + " while " + put.by.rule.name()
                                + " still has its cause, even for a match from before that; "
                                + guards(by, put.by).advice());
            }
        }
    }

    private ResetGuards guards(Placed resetter, Placed safety) {
        return new ResetGuards(resetter.rule, safety.rule, sameBag, bag -> inventory.device(bag) != null);
    }
}
