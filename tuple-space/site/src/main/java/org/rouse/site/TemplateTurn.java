package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Lookup;
import org.rouse.rules.Names;
import org.rouse.rules.Placeholders;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleFile;
import org.rouse.rules.Setpoint;
import org.rouse.rules.Where;

/**
 * One turn of a template's loops. It writes the template out, with the variables filled into every name and string, so that
 * nothing after it has to know of templates.
 */
final class TemplateTurn {
    private final Map<String, String> values;
    private final String last;
    private final String file;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final SiteWeight weight;
    private final boolean fillsLabelTests;

    /** The turn outside all loops. Without {@code fillsLabelTests}, a {@code where} reads as it did up to release 0.4.0. */
    TemplateTurn(
            String file, SiteFindings mistakes, SiteFindings warnings, SiteWeight weight, boolean fillsLabelTests) {
        this(Map.of(), "", file, mistakes, warnings, weight, fillsLabelTests);
    }

    private TemplateTurn(
            Map<String, String> values,
            String last,
            String file,
            SiteFindings mistakes,
            SiteFindings warnings,
            SiteWeight weight,
            boolean fillsLabelTests) {
        this.values = values;
        this.last = last;
        this.file = file;
        this.mistakes = mistakes;
        this.warnings = warnings;
        this.weight = weight;
        this.fillsLabelTests = fillsLabelTests;
    }

    TemplateTurn with(String variable, String value) {
        Map<String, String> more = new HashMap<>(values);
        more.put(variable, value);
        return new TemplateTurn(more, value, file, mistakes, warnings, weight, fillsLabelTests);
    }

    RuleFile.BagTemplate writeOut(RuleFile.BagTemplate bag) {
        return new RuleFile.BagTemplate(
                bag.line(), fill(bag.name()), List.of(), strings(bag.line()).filled(bag.holds()));
    }

    /** A schedule's strings are times, among which the parser takes no braces. */
    RuleFile.SettingTemplate writeOut(RuleFile.SettingTemplate template) {
        int line = template.line();
        return new RuleFile.SettingTemplate(
                line,
                fill(template.name()),
                List.of(),
                template.setting() instanceof Setpoint setpoint
                        ? new Setpoint(
                                setpoint.declared(),
                                setpoint.min(),
                                setpoint.max(),
                                strings(line).filled(setpoint.unit()))
                        : template.setting(),
                template.label() == null ? null : label(template.label(), line));
    }

    RuleFile.InterlockTemplate writeOut(RuleFile.InterlockTemplate template) {
        return new RuleFile.InterlockTemplate(
                template.line(),
                nameOf(template.name()),
                List.of(),
                template.outputs().stream()
                        .map(output -> new RuleFile.OutputLine(
                                output.line(),
                                fill(output.device()),
                                output.isAny(),
                                where(output.where(), output.line()),
                                strings(output.line()).filled(output.point()),
                                strings(output.line()).filled(output.condition())))
                        .toList(),
                template.choices().stream()
                        .map(choice -> new RuleFile.RuleChoice(choice.line(), fill(choice.rule()), choice.isExempt()))
                        .toList());
    }

    RuleFile.RuleTemplate writeOut(RuleFile.RuleTemplate template) {
        if (values.isEmpty()) {
            return template;
        }
        Rule rule = template.rule();
        List<Line> lines = new ArrayList<>();
        List<Where> filters = new ArrayList<>();
        Map<String, Lookup> lookups = new LinkedHashMap<>();
        for (Line line : rule.lines()) {
            int number = template.lineNumbers().get(lines.size());
            filters.add(where(template.filters().get(lines.size()), number));
            lines.add(line(line, number));
        }
        Map<String, Integer> firstUses = new HashMap<>();
        for (int place = 0; place < lines.size() && !template.lookups().isEmpty(); place++) {
            for (String variable : lines.get(place).variables()) {
                firstUses.putIfAbsent(variable, template.lineNumbers().get(place));
            }
        }
        template.lookups()
                .forEach((variable, lookup) ->
                        lookups.put(variable, lookup(lookup, firstUses.getOrDefault(variable, template.line()))));
        int firstOfDo = rule.when().size();
        int firstOfElse = firstOfDo + rule.actions().size();
        return new RuleFile.RuleTemplate(
                template.line(),
                rule.named(nameOf(rule.name()))
                        .resetting(rule.resets().stream()
                                .map(this::fill)
                                .distinct()
                                .sorted()
                                .toList())
                        .withLines(
                                lines.subList(0, firstOfDo),
                                lines.subList(firstOfDo, firstOfElse),
                                rule.otherwise() == null ? null : lines.subList(firstOfElse, lines.size())),
                List.of(),
                template.lineNumbers(),
                filters,
                lookups,
                template.dwellLabel() == null ? null : label(template.dwellLabel(), template.line()),
                template.needsVersion4(),
                template.letInputs(),
                template.alarmNumbers(),
                template.withoutVotes(),
                template.mayEndApart());
    }

    Where where(Where where, int number) {
        return where.equals(Where.ANYWHERE)
                ? where
                : new Where(
                        !fillsLabelTests
                                ? where.tests()
                                : where.tests().stream()
                                        .map(test -> new Where.Label(
                                                strings(number).filled(test.heading()),
                                                test.equal(),
                                                strings(number).filled(test.text()),
                                                test.ofAPoint()))
                                        .toList(),
                        where.presences().stream()
                                .map(presence -> new Where.Presence(fill(presence.glob()), presence.wanted()))
                                .toList(),
                        where.pointHeading());
    }

    String fill(String name) {
        return Placeholders.fill(name, variable -> requireNonNull(values.get(variable)));
    }

    private Line line(Line written, int number) {
        Line line = strings(number).filled(written);
        String bag = line.bag();
        if (line instanceof Line.Put put) {
            return put.on(fill(put.bag())).as(fill(put.owner()));
        }
        // The parser names the health of a rule's building after the start of its first bag, which may be a variable.
        return bag == null ? line : line.on(Names.isHealth(bag) ? Names.health(Names.building(fill(bag))) : fill(bag));
    }

    private Lookup lookup(Lookup lookup, int number) {
        if (lookup instanceof Lookup.Label label) {
            return label(label, number);
        }
        if (lookup instanceof Lookup.Total total) {
            Aggregate written = total.aggregate();
            return new Lookup.Total(
                    fill(total.name()),
                    where(total.where(), number),
                    new Aggregate(
                            written.kind(),
                            written.devices(),
                            strings(number).filled(written.point()),
                            strings(number).filled(written.condition()),
                            written.quorum(),
                            written.fallback()),
                    total.quorumIsPercent());
        }
        return lookup instanceof Lookup.OfSetting setting
                ? new Lookup.OfSetting(fill(setting.name()), setting.kind())
                : new Lookup.Has(fill(((Lookup.Has) lookup).name()));
    }

    private Lookup.Label label(Lookup.Label label, int number) {
        return new Lookup.Label(
                fill(label.name()),
                strings(number).filled(label.heading()),
                label.fallback() == null ? null : strings(number).filled(label.fallback()));
    }

    private String nameOf(String template) {
        return last.isEmpty() ? template : template + ":" + last;
    }

    private TemplateStrings strings(int number) {
        return new TemplateStrings(values, last, file, number, mistakes, warnings, weight);
    }
}
