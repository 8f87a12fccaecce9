package org.rouse.site;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.rouse.rules.Interlock;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleFile;

/** Sets an interlock against the rules that command its outputs. Its author has to choose for each {@code safety} rule that it could block. */
final class InterlockedRules {
    private final SiteFindings mistakes;
    private final SiteFindings warnings;

    /** Of rules and of their templates. */
    private final Set<String> safetyNames = new LinkedHashSet<>();

    private final Map<String, List<Rule>> byDevice = new HashMap<>();

    InterlockedRules(List<Rule> rules, SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes;
        this.warnings = warnings;
        for (Rule rule : rules) {
            if (rule.priority() == Priority.SAFETY) {
                safetyNames.add(template(rule));
                safetyNames.add(rule.name());
            }
            if (rule.watchOnly()) {
                continue;
            }
            rule.lines().stream()
                    .filter(Line.Put.class::isInstance)
                    .map(line -> ((Line.Put) line).bag())
                    .distinct()
                    .forEach(bag -> byDevice.computeIfAbsent(bag, any -> new ArrayList<>(2))
                            .add(rule));
        }
    }

    void check(Interlock interlock, String file, RuleFile.InterlockTemplate template) {
        for (RuleFile.RuleChoice choice : template.choices()) {
            String name = choice.rule();
            String kind = "choice " + template.choices().indexOf(choice);
            if (!safetyNames.contains(name)) {
                mistakes.add(
                        file,
                        choice.line(),
                        kind,
                        () -> name + " is no safety rule, and an interlock binds all others"
                                + Names.suggestion(
                                        name,
                                        safetyNames.stream()
                                                .filter(known -> known.contains(":") == name.contains(":"))
                                                .toList()));
            } else if (!choice.isExempt()
                    && interlock.exempt().stream().anyMatch(exempt -> Names.standsFor(exempt, name))) {
                mistakes.add(file, choice.line(), kind, () -> name + " is exempt too; choose one");
            }
        }
        Map<List<String>, Interlock.Term> terms = new HashMap<>();
        interlock.terms().forEach(term -> term.devices()
                .forEach(device -> terms.put(List.of(device, term.point()), term)));
        Map<String, Rule> users = new LinkedHashMap<>();
        interlock.devices().forEach(device -> byDevice.getOrDefault(device, List.of())
                .forEach(rule -> users.put(rule.name(), rule)));
        for (Rule rule : users.values()) {
            if (rule.priority() == Priority.SAFETY
                    && template.choices().stream().noneMatch(choice -> Names.standsFor(choice.rule(), rule.name()))
                    && commands(rule.lines(), terms).stream().anyMatch(command -> command.couldBeBlocked(rule))) {
                String name = template(rule);
                mistakes.add(
                        file,
                        template.line(),
                        "choose " + name,
                        () -> interlock.name() + " could block the safety rule " + rule.name()
                                + "; add the line 'exempt " + name + "' to let that rule break it, or 'binds " + name
                                + "' to make the rule wait");
            } else if (interlock.terms().size() == 2
                    && !interlock.exempts(rule.name())
                    && rule.courses().stream().anyMatch(course -> lacksAThen(commands(course, terms)))) {
                warnings.add(
                        file,
                        template.line(),
                        "then " + template(rule),
                        () -> interlock.name() + " can refuse the rule " + rule.name()
                                + ", whose devices may act in any order; write its safe command first, and then before the other");
            }
        }
    }

    private record Command(Line.Put line, Interlock.Term term) {
        /** Empty for a release, and for a value that is worked out. */
        Optional<Boolean> meetsItsTerm() {
            return Optional.ofNullable(
                            line.write() == Line.Write.RELEASE
                                    ? null
                                    : RuleCheck.constant(line.fields().get(1)))
                    .map(term.condition()::accepts);
        }

        /** A timed hold of a safe value may take the place of one with no time that another rule made. */
        boolean couldBeBlocked(Rule rule) {
            return meetsItsTerm().orElse(true)
                    || (!line.lasts().isZero() && !line.owner().equals(rule.name()));
        }
    }

    private static List<Command> commands(List<Line> lines, Map<List<String>, Interlock.Term> terms) {
        List<Command> commands = new ArrayList<>();
        for (Line line : lines) {
            if (line instanceof Line.Put put) {
                Interlock.Term term =
                        terms.get(List.of(put.bag(), requireNonNullElse(RuleCheck.pointNamedBy(put), "")));
                if (term != null) {
                    commands.add(new Command(put, term));
                }
            }
        }
        return commands;
    }

    private static boolean lacksAThen(List<Command> commands) {
        return commands.stream()
                .filter(command -> command.meetsItsTerm().orElse(false))
                .limit(1)
                .anyMatch(unsafe -> commands.stream()
                        .filter(other -> !other.term.equals(unsafe.term))
                        .limit(1)
                        .anyMatch(other ->
                                !other.meetsItsTerm().orElse(true) && other.line.stage() >= unsafe.line.stage()));
    }

    private static String template(Rule rule) {
        return rule.name().split(":", 2)[0];
    }
}
