package org.rouse.site;

import static org.rouse.site.SiteFiles.POINTS;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.tuples.Value;

/** Reads one row of points.csv, and reports each of its cells that is wrong. */
final class PointRow {
    private static final Duration LONGEST_EXPIRY = Duration.ofDays(366);

    private final Row row;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;

    PointRow(Row row, SiteFindings mistakes, SiteFindings warnings) {
        this.row = row;
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** The point, or null if too little of it is known to check rules against. */
    @Nullable
    Point read() {
        String name = cell(this::name);
        Point.Role role = cell(() -> oneOf("role", Point.Role.values()));
        Point.Type type = cell(() -> oneOf("type", Point.Type.values()));
        if (name == null || role == null || type == null) {
            return null;
        }
        BigDecimal min = bound("min", type);
        BigDecimal max = bound("max", type);
        if (min != null && max != null && min.compareTo(max) > 0) {
            mistakes.add(POINTS, row.line(), "min is above max; swap them");
            return null;
        }
        Value initial = applies("initial", role != Point.Role.EVENT, "an event")
                ? cell(() -> row.value("initial", type))
                : null;
        Point point = new Point(
                name, role, type, min, max, initial, expiry(role), row.labels(), deadband(role, type), momentary(role));
        String objection = initial == null ? null : point.objectionTo(initial);
        if (objection != null) {
            mistakes.add(POINTS, row.line(), "initial: " + objection);
        }
        return point;
    }

    private String name() {
        String name = row.required("point");
        if (name.length() > Limits.NAME_CHARS || name.chars().anyMatch(Character::isISOControl)) {
            throw row.bad("point", "is not one line of at most " + Limits.NAME_CHARS + " characters");
        }
        return name;
    }

    private <E extends Enum<E>> E oneOf(String column, E[] choices) {
        String text = row.required(column);
        for (E choice : choices) {
            if (choice.toString().equals(Spelling.folded(text))) {
                return choice;
            }
        }
        List<String> words = Arrays.stream(choices).map(E::toString).toList();
        throw row.bad(column, "is not one of " + String.join(", ", words) + Names.suggestion(text, words));
    }

    private @Nullable BigDecimal bound(String column, Point.Type type) {
        return applies(column, type == Point.Type.NUMBER, "a point that holds no number")
                ? cell(() -> new Value.Decimal(row.decimal(column)).number())
                : null;
    }

    private @Nullable BigDecimal deadband(Point.Role role, Point.Type type) {
        boolean measures = role == Point.Role.SENSOR && type == Point.Type.NUMBER;
        return applies("deadband", measures, "a point that is not a sensor of numbers")
                ? cell(() -> {
                    if (row.decimal("deadband").signum() < 0) {
                        throw row.bad("deadband", "is below zero");
                    }
                    return row.decimal("deadband");
                })
                : null;
    }

    private boolean momentary(Point.Role role) {
        boolean momentary = applies("momentary", role == Point.Role.ACTUATOR, "a point that is not an actuator")
                && Boolean.TRUE.equals(cell(() -> row.truth("momentary")));
        if (momentary && !row.has("initial")) {
            mistakes.add(POINTS, row.line(), "a momentary point needs an initial value, at which it rests");
        }
        return momentary;
    }

    private @Nullable Duration expiry(Point.Role role) {
        if (!applies("expires_s", role == Point.Role.EVENT, "a point that is not an event")) {
            return role == Point.Role.EVENT ? Point.DEFAULT_EXPIRY : null;
        }
        return row.text("expires_s").equalsIgnoreCase("never")
                ? null
                : cell(() -> row.seconds("expires_s", LONGEST_EXPIRY));
    }

    /** Whether the cell is filled in and means something for this point. */
    private boolean applies(String column, boolean meaningful, String otherwise) {
        return applies(row, column, meaningful, otherwise, warnings);
    }

    static boolean applies(Row row, String column, boolean meaningful, String otherwise, SiteFindings warnings) {
        if (row.has(column) && !meaningful) {
            warnings.add(POINTS, row.line(), column + " means nothing for " + otherwise + ", and is ignored");
        }
        return row.has(column) && meaningful;
    }

    private <T> @Nullable T cell(Supplier<T> reader) {
        return mistakes.<Optional<T>>cell(POINTS, row, () -> Optional.of(reader.get()), Optional.empty())
                .orElse(null);
    }
}
