package org.rouse.cli.watching;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;
import org.rouse.site.SheetText;

/** The audit trail as CSV, in which a spreadsheet leaves what users wrote as text. */
final class AuditTable {
    static final List<String> HEADINGS = List.of(
            "decided", "txn", "rule", "key", "outcome", "reason", "bag", "detail", "ops", "by", "action", "subject",
            "why");

    /** Excel takes a file for UTF-8 only if it starts with this. */
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private static final Pattern NUMBER_DATE_OR_TRUTH = Pattern.compile("(?i)[\\d\\s.,:/e%+-]+|true|false");

    private AuditTable() {}

    static String of(List<AuditEntry> entries) {
        return sheet(
                HEADINGS,
                entries.stream()
                        .map(entry -> entry.cells().stream()
                                .<Object>map(cell -> cell == null ? "" : cell)
                                .toList())
                        .toList());
    }

    /** A whole file. Its strings stay text, and its numbers and booleans do not. */
    static String sheet(List<String> headings, List<List<Object>> cells) {
        return BYTE_ORDER_MARK
                + rows(Stream.concat(Stream.of(headings), cells.stream().map(row -> row.stream()
                                .map(cell -> cell instanceof String text ? asText(text) : cell.toString())
                                .toList()))
                        .toList());
    }

    /** The first line of a file. */
    static String heading(List<String> names) {
        return BYTE_ORDER_MARK + rows(List.of(names));
    }

    /** Cells of users' text must have been through {@link #asText}. */
    static String rows(List<List<String>> cells) {
        StringWriter text = new StringWriter();
        try (CSVPrinter rows = new CSVPrinter(
                text, CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get())) {
            rows.printRecords(cells);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return text.toString().stripTrailing();
    }

    static String asText(@Nullable String cell) {
        if (cell == null) {
            return "";
        }
        return NUMBER_DATE_OR_TRUTH.matcher(cell).matches() ? "'" + cell : SheetText.withoutFormulas(cell);
    }
}
