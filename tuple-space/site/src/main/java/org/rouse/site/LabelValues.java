package org.rouse.site;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Durations;
import org.rouse.rules.Limits;
import org.rouse.rules.Lookup;
import org.rouse.rules.Spelling;
import org.rouse.tuples.Value;

/** Reads the cells of devices.csv that rules use as values. A value is null after a mistake. */
final class LabelValues {
    private final Inventory inventory;
    private final Globs globs;
    private final SiteFindings mistakes;

    LabelValues(Inventory inventory, Globs globs, SiteFindings mistakes) {
        this.inventory = inventory;
        this.globs = globs;
        this.mistakes = mistakes;
    }

    /** A number or a boolean if the cell reads as one, and otherwise a string. */
    @Nullable
    Value value(Lookup.Label label, String file, int line) {
        return read(
                label,
                file,
                line,
                cell -> {
                    Boolean truth = Row.spreadsheetTruth(Spelling.folded(cell));
                    return SheetNumbers.looksLikeOne(cell)
                            ? Value.of(SheetNumbers.parse(label.heading(), cell, false))
                            : truth != null ? Value.of(truth) : Value.of(cell);
                },
                fallback -> fallback);
    }

    Duration time(Lookup.Label label, String file, int line) {
        Function<String, Duration> parser = cell -> {
            Duration time = WrittenDurations.ofOption(cell);
            if (time.compareTo(Limits.DWELL) > 0) {
                throw new BadCell("when for is at most " + Durations.print(Limits.DWELL));
            }
            return Duration.ofMillis(time.toMillis());
        };
        return requireNonNullElse(
                read(
                        label,
                        file,
                        line,
                        parser,
                        fallback ->
                                parser.apply(fallback instanceof Value.Text text ? text.text() : fallback.toString())),
                Duration.ZERO);
    }

    private <T> @Nullable T read(
            Lookup.Label label, String file, int line, Function<String, T> ofCell, Function<Value, T> ofDefault) {

        String name = label.name();
        SiteDevice device = inventory.device(name);
        String heading = globs.heading(label.heading(), file, line);
        if (device == null) {
            mistakes.add(
                    file,
                    line,
                    "label's device",
                    () -> name + " is no device, so it has no labels"
                            + inventory.deviceNames().tree().suggestion(name));
        }
        if (device == null || !inventory.labelHeadings().contains(heading)) {
            return null;
        }
        String cell = Header.trimmed(device.labels().getOrDefault(heading, ""));
        try {
            if (!cell.isEmpty()) {
                return ofCell.apply(cell);
            }
            if (label.fallback() == null) {
                throw new BadCell("its cell is empty; fill it in, or write default and a value after the label");
            }
            return ofDefault.apply(label.fallback());
        } catch (BadCell | IllegalArgumentException bad) {
            mistakes.add(
                    file,
                    line,
                    "label " + heading,
                    () -> "the label " + heading + " of " + name + ": " + bad.getMessage());
            return null;
        }
    }
}
