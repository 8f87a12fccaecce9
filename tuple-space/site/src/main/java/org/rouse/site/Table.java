package org.rouse.site;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;

/**
 * Reads a table as a spreadsheet saves it, a row at a time. The header is the first line that names the required
 * columns when split at commas, semicolons, tabs or bars. Lines above it and empty rows are skipped.
 */
public final class Table {
    private static final int MOST_LINES_ABOVE_HEADER = 50;
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

    private final String file;
    private final List<String> required;
    private final List<String> columns;
    private final List<String> alsoLabels;
    private final boolean pointIsDecimal;
    private final UnaryOperator<List<String>> headings;

    private record Heading(Header header, int line) {}

    /** {@code file} is what mistakes call it. Columns are named in lower case, such as {@code wake_period_s}. */
    public Table(String file, List<String> required, List<String> optional) {
        this(file, List.copyOf(required), joined(required, optional), List.of(), false, UnaryOperator.identity());
    }

    private Table(
            String file,
            List<String> required,
            List<String> columns,
            List<String> alsoLabels,
            boolean pointIsDecimal,
            UnaryOperator<List<String>> headings) {
        this.headings = headings;
        this.alsoLabels = alsoLabels;
        this.file = file;
        this.required = required;
        this.columns = columns;
        this.pointIsDecimal = pointIsDecimal;
    }

    /**
     * For a table that programs write: with commas between its cells, 5.000 is five. LibreOffice in German writes five
     * thousand just so, which is why other tables refuse it.
     */
    public Table writtenByPrograms() {
        return new Table(file, required, columns, alsoLabels, true, headings);
    }

    /** For a format whose writers vary its headings. {@code usual} turns a line's cells into those that the columns are named after. */
    public Table withHeadings(UnaryOperator<List<String>> usual) {
        return new Table(file, required, columns, alsoLabels, pointIsDecimal, usual);
    }

    /** With more optional columns, which are labels as well: a site may have tested them since before they had a meaning. */
    Table withLabelColumns(List<String> optional) {
        return new Table(
                file, required, joined(columns, optional), joined(alsoLabels, optional), pointIsDecimal, headings);
    }

    private static List<String> joined(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Reads a UTF-8 file as {@link #read(Reader, Consumer, Consumer)} does. */
    public boolean read(Path path, Consumer<Row> rows, Consumer<Mistake> mistakes) {
        try (Reader text = Files.newBufferedReader(path)) {
            return read(text, rows, mistakes);
        } catch (NoSuchFileException e) {
            mistakes.accept(missing());
        } catch (IOException e) {
            mistakes.accept(SiteFiles.unreadable(file, e));
        }
        return false;
    }

    /**
     * Hands each data row to {@code rows}, which may throw {@link BadCell} to report a mistake in it. Returns false,
     * having reported why, if the table could not be read to its end.
     */
    public boolean read(Reader text, Consumer<Row> rows, Consumer<Mistake> mistakes) {
        try {
            BufferedReader lines = new BufferedReader(text);
            Heading heading = findHeader(lines);
            if (heading == null) {
                mistakes.accept(new Mistake(file, 1, "there is no header; start with " + String.join(",", columns)));
                return false;
            }
            List<String> flaws = heading.header().flaws(required);
            flaws.forEach(flaw -> mistakes.accept(new Mistake(file, heading.line(), flaw)));
            return flaws.isEmpty() && readRows(lines, heading, rows, mistakes);
        } catch (IOException e) {
            mistakes.accept(SiteFiles.unreadable(file, e));
            return false;
        }
    }

    String file() {
        return file;
    }

    Mistake missing() {
        return new Mistake(file, 0, "this file is missing; its columns are " + String.join(",", columns));
    }

    /** The first line that has every required column, or else the one that comes closest. */
    private @Nullable Heading findHeader(BufferedReader lines) throws IOException {
        Heading best = null;
        for (int line = 1; line <= MOST_LINES_ABOVE_HEADER + 1; line++) {
            String text = lines.readLine();
            if (text == null) {
                break;
            }
            for (char delimiter : DELIMITERS) {
                Header header = new Header(
                        headings.apply(split(text.replace("\uFEFF", ""), delimiter)), delimiter, columns, alsoLabels);
                if (header.knownColumns() > (best == null ? 0 : best.header().knownColumns())) {
                    best = new Heading(header, line);
                }
                if (required.stream().allMatch(column -> header.positionOf(column) >= 0)) {
                    return new Heading(header, line);
                }
            }
        }
        return best;
    }

    private static List<String> split(String line, char delimiter) throws IOException {
        try (CSVParser parser = format(delimiter).parse(new StringReader(line))) {
            return parser.stream().findFirst().map(CSVRecord::toList).orElse(List.of());
        } catch (UncheckedIOException notWithThisDelimiter) {
            return List.of();
        }
    }

    private boolean readRows(Reader text, Heading heading, Consumer<Row> rows, Consumer<Mistake> mistakes)
            throws IOException {
        Header header = heading.header();
        long line = heading.line() + 1L;
        long number = 0;
        try (CSVParser parser = format(header.delimiter()).parse(text)) {
            for (CSVRecord record : parser) {
                List<String> cells = Arrays.asList(record.values());
                int width = widthOf(cells);
                try {
                    if (width > 0) {
                        number++;
                        checkWidth(cells, width, header);
                        rows.accept(new Row(header, cells, line, number, pointIsDecimal && header.delimiter() == ','));
                    }
                } catch (BadCell bad) {
                    mistakes.accept(new Mistake(file, line, String.valueOf(bad.getMessage())));
                }
                line = heading.line() + parser.getCurrentLineNumber() + 1;
            }
            return true;
        } catch (UncheckedIOException e) {
            if (!(e.getCause() instanceof CSVException)) {
                throw e.getCause();
            }
            mistakes.accept(new Mistake(
                    file, line, "a quoted cell does not end properly; close it, and write a quote inside it as \"\""));
            return false;
        }
    }

    // An unquoted decimal comma shifts every later cell, and this is the only sign of it.
    private static void checkWidth(List<String> cells, int width, Header header) {
        if (width > header.width()) {
            throw new BadCell(
                    "the cell " + Names.quoted(cells.get(width - 1))
                            + " is beyond the last heading; add a heading, or put quotes round a cell that holds the separator");
        }
    }

    static int widthOf(List<String> cells) {
        int width = cells.size();
        while (width > 0 && Header.trimmed(cells.get(width - 1)).isEmpty()) {
            width--;
        }
        return width;
    }

    private static CSVFormat format(char delimiter) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
    }
}
