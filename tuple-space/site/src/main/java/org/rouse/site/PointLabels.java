package org.rouse.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Where;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Finds a device's point by a label of points.csv, and tells of the devices that have none with it, or several. */
final class PointLabels {
    private static final int MOST_LISTED = 50;

    private final Inventory inventory;
    private final BiPredicate<String, String> labelHas;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final Map<String, List<String>> headings = new HashMap<>();
    private final Map<Finding, Set<String>> findings = new LinkedHashMap<>();

    /** {@code skips} is true of a {@code where}, which leaves its devices out, and false of a line that cannot do without them. */
    private record Finding(String file, int line, String label, boolean isAmbiguous, boolean skips) {}

    PointLabels(
            Inventory inventory, BiPredicate<String, String> labelHas, SiteFindings mistakes, SiteFindings warnings) {
        this.inventory = inventory;
        this.labelHas = labelHas;
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** A device with several such points passes neither {@code has point} nor {@code lacks point}. */
    boolean passes(SiteDevice device, Where.Label test, String file, int line) {
        return test.equal()
                ? only(device, test.heading(), test.text(), true, file, line) != null
                : fitting(device, test.heading(), test.text(), file, line).isEmpty();
    }

    /** The name of the bag's point that has this label, or null after a mistake. */
    @Nullable
    String name(String bag, String heading, String value, String file, int line) {
        SiteDevice device = inventory.device(bag);
        if (device == null) {
            mistakes.add(file, line, "labelled", () -> bag + " is no device, and only a device's points have labels");
            return null;
        }
        return only(device, heading, value, false, file, line);
    }

    /** The line with its point's name in place of the label's value, or null after a mistake. */
    @Nullable
    Line named(Line written, String heading, String file, int line) {
        if (written instanceof Line.Proof proof) {
            return named(proof.read(), heading, file, line) instanceof Line.Seek read ? proof.reading(read) : null;
        }
        Value value = written instanceof Line.Seek seek
                ? seek.fields().get(0).condition().only()
                : RuleCheck.constant(written.expressions().get(0));
        if (!(value instanceof Value.Text text)) {
            mistakes.add(file, line, "the value of " + heading + " must be a plain string");
            return null;
        }
        String name = name(String.valueOf(written.bag()), heading, text.text(), file, line);
        if (name == null) {
            return null;
        }
        if (written instanceof Line.Seek seek) {
            List<Line.Field> fields = new ArrayList<>(seek.fields());
            fields.set(0, new Line.Field(null, new Condition.Compare(Relation.EQUAL, Value.of(name))));
            return seek.withFields(fields);
        }
        List<Expression> fields = new ArrayList<>(written.expressions());
        fields.set(0, new Expression.Literal(Value.of(name)));
        return ((Line.Put) written).withFields(fields);
    }

    void report() {
        findings.forEach((finding, devices) -> {
            String text = (finding.isAmbiguous ? "several points have " : "no point has ") + finding.label + " in "
                    + devices.stream().limit(MOST_LISTED).collect(Collectors.joining(", "))
                    + (devices.size() > MOST_LISTED ? " and " + (devices.size() - MOST_LISTED) + " more" : "");
            if (finding.skips) {
                warnings.add(finding.file, finding.line, "left out, since " + text);
            } else {
                mistakes.add(
                        finding.file,
                        finding.line,
                        text + "; mend points.csv, or leave such devices out with: where has point " + finding.label);
            }
        });
    }

    private @Nullable String only(
            SiteDevice device, String heading, String value, boolean skips, String file, int line) {
        List<String> names = fitting(device, heading, value, file, line);
        if (names.size() == 1) {
            return names.get(0);
        }
        if (columns(heading).size() == 1 && inventory.knowsAllPointsOf(device)) {
            findings.computeIfAbsent(
                            new Finding(file, line, heading + " = " + Value.of(value), !names.isEmpty(), skips),
                            any -> new LinkedHashSet<>())
                    .add(device.name() + (names.isEmpty() ? "" : " " + names));
        }
        return null;
    }

    private List<String> fitting(SiteDevice device, String heading, String value, String file, int line) {
        List<String> columns = columns(heading);
        if (columns.size() != 1) {
            mistakes.add(
                    file,
                    line,
                    "heading " + heading,
                    () -> columns.isEmpty()
                            ? SiteFiles.POINTS + " has no label column " + Names.quoted(heading)
                                    + Names.suggestion(heading, allColumns())
                            : SiteFiles.POINTS + " has the columns " + columns + ", which read alike; rename one");
            return List.of();
        }
        return device.points().stream()
                .filter(point -> labelHas.test(point.labels().getOrDefault(columns.get(0), ""), value))
                .map(Point::name)
                .toList();
    }

    private List<String> columns(String heading) {
        return headings.computeIfAbsent(heading, any -> allColumns().stream()
                .filter(column -> Header.letters(column).equals(Header.letters(heading)))
                .toList());
    }

    private Set<String> allColumns() {
        Set<String> all = new TreeSet<>();
        inventory.devices().forEach(device -> device.points()
                .forEach(point -> all.addAll(point.labels().keySet())));
        return all;
    }
}
