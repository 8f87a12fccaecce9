package org.rouse.site;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.tuples.Value;

/** A data row of a {@link Table}. A cell that is not what it is asked to be throws {@link BadCell}. */
public final class Row {
    // A spreadsheet writes its booleans in the language of its user.
    private static final Set<String> YES = Set.of(
            "true yes y t 1 on wahr ja vrai oui verdadero verdadeiro vero waar sant sand sann tosi prawda pravda igaz doğru истина"
                    .split(" "));
    private static final Set<String> NO = Set.of(
            "false no n f 0 off falsch nein faux non falso onwaar falskt falsk usann epätosi fałsz nepravda hamis yanliş ложь"
                    .split(" "));

    private final Header header;
    private final List<String> cells;
    private final long line;
    private final long number;
    private final boolean pointIsDecimal;

    Row(Header header, List<String> cells, long line, long number, boolean pointIsDecimal) {
        this.header = header;
        this.cells = cells;
        this.line = line;
        this.number = number;
        this.pointIsDecimal = pointIsDecimal;
    }

    /** The line of the file on which it starts. */
    public long line() {
        return line;
    }

    /** Its place among the data rows, from 1. */
    public long number() {
        return number;
    }

    /** The cell without the spaces around it. It is empty if the table has no such column. */
    public String text(String column) {
        return cell(header.positionOf(column));
    }

    public boolean has(String column) {
        return !text(column).isEmpty();
    }

    public String required(String column) {
        String text = text(column);
        if (text.isEmpty()) {
            throw new BadCell(column + " is empty; fill it in");
        }
        return text;
    }

    public BigDecimal decimal(String column) {
        return SheetNumbers.parse(column, narrow(required(column)), pointIsDecimal);
    }

    public long whole(String column) {
        try {
            return decimal(column).longValueExact();
        } catch (ArithmeticException e) {
            throw bad(column, "is not a whole number of at most 18 digits");
        }
    }

    /** The cells to the right of a column, as far as the last that is not empty. */
    public List<String> cellsAfter(String column) {
        return IntStream.range(header.positionOf(column) + 1, Table.widthOf(cells))
                .mapToObj(this::cell)
                .toList();
    }

    public int whole(String column, int least, int most) {
        long whole = whole(column);
        if (whole < least || whole > most) {
            throw bad(column, "is not between " + least + " and " + most);
        }
        return (int) whole;
    }

    /** A number of seconds, from a millisecond to the longest. */
    public Duration seconds(String column, Duration longest) {
        BigDecimal ms = decimal(column).movePointRight(3).setScale(0, RoundingMode.HALF_UP);
        if (ms.signum() <= 0 || ms.compareTo(BigDecimal.valueOf(longest.toMillis())) > 0) {
            throw bad(column, "is not between 0.001 and " + longest.toSeconds() + " seconds");
        }
        return Duration.ofMillis(ms.longValue());
    }

    public boolean truth(String column) {
        String word = Spelling.folded(required(column));
        if (!YES.contains(word) && !NO.contains(word)) {
            throw bad(column, "is neither yes nor no; write yes, no, true or false");
        }
        return YES.contains(word);
    }

    /** What a word means that can only be a boolean. A letter, a digit, "on" and "off" may mean something else. */
    static @Nullable Boolean spreadsheetTruth(String word) {
        boolean plain = word.length() > 1 && !word.equals("on") && !word.equals("off");
        return (plain && (YES.contains(word) || NO.contains(word))) ? Boolean.valueOf(YES.contains(word)) : null;
    }

    public Value value(String column, Point.Type type) {
        return switch (type) {
            case NUMBER -> Value.of(decimal(column));
            case BOOLEAN -> Value.of(truth(column));
            case STRING -> Value.of(text(column));
        };
    }

    /**
     * A value as a sensor gives it. A number with too many places is rounded. What a broken probe gives in place of a number
     * stays text, which no point of numbers holds.
     */
    public Value sample(String column, Point.Type type) {
        return type == Point.Type.NUMBER
                ? SheetNumbers.sample(column, required(column), pointIsDecimal)
                : value(column, type);
    }

    /** The cells that are not empty in the columns that the table was not asked for, by their headings. */
    public SortedMap<String, String> labels() {
        SortedMap<String, String> labels = new TreeMap<>();
        header.labels().forEach((heading, position) -> {
            if (!cell(position).isEmpty()) {
                labels.put(heading, cell(position));
            }
        });
        return labels.isEmpty() ? Collections.emptySortedMap() : Collections.unmodifiableSortedMap(labels);
    }

    /** To be thrown: the column, its cell, and then the complaint. */
    public BadCell bad(String column, String complaint) {
        return new BadCell(column + " " + Names.quoted(text(column)) + " " + complaint);
    }

    /** For the first row, the headings that look like a column that is missing. For the others it is empty. */
    public List<String> doubts() {
        return number == 1 ? header.doubts() : List.of();
    }

    Header header() {
        return header;
    }

    /** East Asian keyboards type wide digits and signs. Folding would do more, and turn 10² into 102. */
    private static String narrow(String text) {
        StringBuilder narrow = new StringBuilder(text.length());
        text.chars().forEach(c -> narrow.append((char) (c >= '！' && c <= '～' ? c - '！' + '!' : c)));
        return narrow.toString();
    }

    private String cell(int position) {
        return position < 0 || position >= cells.size() ? "" : Header.trimmed(cells.get(position));
    }
}
