package org.rouse.cli.watching;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Answers;
import org.rouse.client.Answer;

/** Decisions as CSV, in which a spreadsheet leaves what users wrote as text. */
final class AuditTable {
    /** Excel takes a file for UTF-8 only if it starts with this. */
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** In many locales a spreadsheet also starts a cell after a semicolon, whatever the quotes. */
    private static final Pattern FORMULA_START = Pattern.compile("(?:^|(?<=[;\\t\\r\\n]))(?=[\\s\"]*[=+@-])");

    private static final Pattern NUMBER_DATE_OR_TRUTH = Pattern.compile("(?i)[\\d\\s.,:/e%+-]+|true|false");

    private AuditTable() {}

    static String of(List<Answer> answers) {
        StringWriter text = new StringWriter().append(BYTE_ORDER_MARK);
        try (CSVPrinter rows = new CSVPrinter(
                text, CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get())) {
            rows.printRecord("decided", "txn", "rule", "key", "outcome", "reason", "bag", "detail", "ops");
            for (Answer answer : answers) {
                rows.printRecord(Stream.of(
                                answer.decided(),
                                answer.txn(),
                                answer.follows() != null ? Answers.cause(answer) : answer.rule(),
                                answer.key(),
                                answer.outcome(),
                                answer.reason(),
                                answer.bag(),
                                answer.detail(),
                                answer.ops().stream().map(Answers::op).collect(Collectors.joining("; ")))
                        .map(AuditTable::asText)
                        .toList());
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return text.toString().stripTrailing();
    }

    static String asText(@Nullable String cell) {
        if (cell == null) {
            return "";
        }
        return NUMBER_DATE_OR_TRUTH.matcher(cell).matches()
                ? "'" + cell
                : FORMULA_START.matcher(cell).replaceAll("'");
    }
}
