package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DerivationSpec;
import org.rouse.rules.EarlyEvents;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.shard.state.Hashes;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** Writes the rules of one side of an edit without the names that the edit may have changed, so that both sides can be compared. */
final class RuleShapes {
    private static final Pattern NAME = Pattern.compile("[\\w./-]*\\w");

    private final Map<String, String> renames;
    private final Set<String> changingTemplates;
    private final Set<String> renamedPlaces;
    private final Set<String> devices = new HashSet<>();
    private final Map<String, DerivationSpec.OfAggregate> aggregates = new HashMap<>();

    /**
     * @param renames the devices' and store bags' names after the edit, by those in these plans
     * @param changingTemplates the templates and plain rules that only one side has
     * @param renamedPlaces the old and new names of the zones and devices that are renamed
     */
    RuleShapes(
            List<BuildingPlan> plans,
            Map<String, String> renames,
            Set<String> changingTemplates,
            Set<String> renamedPlaces) {
        this.renamedPlaces = renamedPlaces;
        this.renames = renames;
        this.changingTemplates = changingTemplates;
        for (BuildingPlan plan : plans) {
            plan.getDevicesList().forEach(device -> devices.add(device.getName()));
            plan.getBagsList().stream()
                    .filter(bag -> bag.getDerivation().hasAggregate())
                    .forEach(bag ->
                            aggregates.put(bag.getName(), bag.getDerivation().getAggregate()));
        }
    }

    /** Two rules with one shape have the same matches, and do the same to the same hardware and store bags. */
    String shape(Rule rule) {
        return print(rule, line -> {
            String bag = line.bag();
            if (line instanceof Line.Seek seek && Names.isHealth(seek.bag())) {
                return seek.withFields(
                        seek.fields().stream().map(this::underNewName).toList());
            }
            if (Names.ALARMS.equals(bag)) {
                return line.withExpressions(this::withoutRenamedPlaces);
            }
            Line owned = line instanceof Line.Put put && put.claims() ? put.as(owner(put.owner(), rule)) : line;
            return bag == null ? line : owned.on(identity(bag));
        });
    }

    /** The shape without its store bags, owners and the strings that they are given, which a room's name may be part of. */
    String outline(Rule rule) {
        return print(
                rule, line -> bare(line, devices.contains(line.bag()) ? identity(requireNonNull(line.bag())) : ""));
    }

    /** The outline with the devices of its aggregates, and without the renamed places in what it shows on devices. */
    String footprint(Rule rule) {
        return aggregatesOf(rule).keySet()
                + print(rule, line -> bare(
                                line, devices.contains(line.bag()) ? identity(requireNonNull(line.bag())) : "")
                        .withExpressions(this::withoutRenamedPlaces));
    }

    /** Those that it names, or reads through an aggregate. */
    Stream<String> devicesOf(Rule rule) {
        return rule.lines().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .flatMap(bag -> aggregates.containsKey(bag)
                        ? aggregates.get(bag).getDevicesList().stream()
                        : Stream.of(bag).filter(devices::contains));
    }

    /** The outline without its devices. */
    String skeleton(Rule rule) {
        return print(rule, line -> bare(line, ""));
    }

    /** The bags that it changes, by their names after the edit. */
    Stream<String> written(Rule rule) {
        return rule.changedBags().map(this::identity);
    }

    /** The bags of its aggregates, by what each stands for. */
    Map<String, String> aggregatesOf(Rule rule) {
        Map<String, String> bags = new TreeMap<>();
        rule.lines().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .filter(aggregates::containsKey)
                .forEach(bag -> bags.put(identity(bag), bag));
        return bags;
    }

    private String identity(String bag) {
        DerivationSpec.OfAggregate aggregate = aggregates.get(bag);
        if (aggregate == null) {
            return renames.getOrDefault(bag, bag);
        }
        List<String> members =
                aggregate.getDevicesList().stream().map(this::identity).sorted().toList();
        return "#"
                + Hashes.of(aggregate.toBuilder()
                        .clearDevices()
                        .addAllDevices(members)
                        .build()
                        .toByteArray());
    }

    private Expression withoutRenamedPlaces(Expression field) {
        return field instanceof Expression.Literal literal && literal.value() instanceof Value.Text words
                ? new Expression.Literal(Value.of(NAME.matcher(words.text())
                        .replaceAll(name -> renamedPlaces.contains(name.group()) ? "{}" : name.group())))
                : field;
    }

    private Line.Field underNewName(Line.Field field) {
        return field.condition() instanceof Condition.Compare compare && compare.operand() instanceof Value.Text device
                ? new Line.Field(
                        field.variable(), new Condition.Compare(compare.relation(), Value.of(identity(device.text()))))
                : field;
    }

    /** An owner counts unless it is named after a rule or a zone, whose name may have changed. */
    private String owner(String owner, Rule rule) {
        String template = PlannedRule.template(owner);
        String zone = PlannedRule.zone(rule.name());
        if (owner.equals(rule.name()) || changingTemplates.contains(template)) {
            return "";
        }
        return zone.isEmpty() ? owner : owner.replace(zone, "{}");
    }

    private Line bare(Line line, String bag) {
        boolean keepsFields = devices.contains(line.bag()) || Names.CLOCK.equals(line.bag());
        if (line instanceof Line.Put put) {
            return put.as("").on(bag).withFields(keepsFields ? put.fields() : List.of());
        }
        if (line instanceof Line.Proof proof) {
            return proof.reading(
                    proof.read().on(bag).withFields(keepsFields ? proof.read().fields() : List.of()));
        }
        return line instanceof Line.Seek seek ? seek.on(bag).withFields(keepsFields ? seek.fields() : List.of()) : line;
    }

    /** What a rule resets, or says of early events, is no part of its match. So a rule that gains such a line does not fire again for that. */
    private static String print(Rule rule, UnaryOperator<Line> change) {
        UnaryOperator<List<Line>> all =
                lines -> inOrderOfBags(lines.stream().map(change).toList());
        List<Line> otherwise = rule.otherwise();
        return RuleText.print(rule.named("")
                .resetting(List.of())
                .with(EarlyEvents.UNSAID)
                .withLines(
                        all.apply(rule.when()),
                        all.apply(rule.actions()),
                        otherwise == null ? null : all.apply(otherwise)));
    }

    /** A glob's lines are in the order of their devices' names, which a rename changes. */
    private static List<Line> inOrderOfBags(List<Line> lines) {
        List<Line> ordered = new ArrayList<>();
        while (ordered.size() < lines.size()) {
            int start = ordered.size();
            int end = start + 1;
            while (end < lines.size()
                    && continuesAGlob(
                            lines.get(end - 1),
                            lines.get(end),
                            end == start + 1,
                            lines.subList(end + 1, lines.size()))) {
                end++;
            }
            lines.subList(start, end).stream()
                    .map(line -> requireNonNullElse(line.bag(), ""))
                    .sorted()
                    .forEach(bag -> ordered.add(lines.get(ordered.size()).on(bag)));
        }
        return ordered;
    }

    private static boolean continuesAGlob(Line above, Line line, boolean isSecond, List<Line> below) {
        boolean leadsAlternatives =
                !line.is(Line.Verb.OR) && !below.isEmpty() && below.get(0).is(Line.Verb.OR);
        Line model =
                isSecond && line.is(Line.Verb.OR) && above instanceof Line.Seek seek ? seek.as(Line.Verb.OR) : above;
        return !leadsAlternatives && model.on("").equals(line.on(""));
    }
}
