package org.rouse.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;

/** A line of a table, read as its header: where each known column is, and the headings of the others. */
final class Header {
    private final char delimiter;
    private final List<String> columns;
    private final Map<String, Integer> positions = new HashMap<>();
    private final Map<String, Integer> labels = new LinkedHashMap<>();
    private final List<String> repeated = new ArrayList<>();
    private final List<String> unknown = new ArrayList<>();
    private int width;

    Header(List<String> headings, char delimiter, List<String> columns, List<String> alsoLabels) {
        this.delimiter = delimiter;
        this.columns = columns;
        Map<String, String> columnsByLetters = new HashMap<>();
        columns.forEach(column -> columnsByLetters.put(letters(column), column));
        for (int position = 0; position < headings.size(); position++) {
            String heading = trimmed(headings.get(position));
            if (heading.isEmpty()) {
                continue;
            }
            width = position + 1;
            String column = columnsByLetters.get(letters(heading));
            Integer earlier =
                    column == null ? labels.putIfAbsent(heading, position) : positions.putIfAbsent(column, position);
            if (earlier != null) {
                repeated.add(heading);
            }
            if (column == null) {
                unknown.add(heading);
            } else if (alsoLabels.contains(column)) {
                labels.put(heading, position);
            }
        }
    }

    char delimiter() {
        return delimiter;
    }

    /** The number of columns up to the last heading. */
    int width() {
        return width;
    }

    int knownColumns() {
        return positions.size();
    }

    /** The column's position, or -1. */
    int positionOf(String column) {
        return positions.getOrDefault(column, -1);
    }

    /** Whether a heading of this header is that of a column which the table was asked for. */
    boolean isKnown(String heading) {
        return !unknown.contains(heading);
    }

    Map<String, Integer> labels() {
        return labels;
    }

    /** Headings that are kept as labels, but look like a column that is missing. */
    List<String> doubts() {
        List<String> doubts = new ArrayList<>();
        for (String column : columns) {
            String near = positionOf(column) < 0 ? Names.nearest(column, unknown) : null;
            if (near != null) {
                doubts.add("the column " + Names.quoted(near) + " is only a label; did you mean " + column + "?");
            }
        }
        return doubts;
    }

    /** Why the rows under this header cannot be read. */
    List<String> flaws(List<String> required) {
        List<String> flaws = new ArrayList<>();
        for (String column : required) {
            if (positionOf(column) < 0) {
                String near = Names.nearest(column, unknown);
                flaws.add("the header has no column " + column
                        + (near == null ? "; add it" : "; rename " + Names.quoted(near) + " if that is the one"));
            }
        }
        repeated.forEach(heading -> flaws.add("the header has " + Names.quoted(heading) + " twice; remove one"));
        return flaws;
    }

    /** Strips no-break spaces too, which come with text pasted into a spreadsheet. */
    static String trimmed(String cell) {
        int start = 0;
        int end = cell.length();
        while (start < end && isBlank(cell.charAt(start))) {
            start++;
        }
        while (start < end && isBlank(cell.charAt(end - 1))) {
            end--;
        }
        return cell.substring(start, end);
    }

    private static boolean isBlank(char c) {
        return c <= ' ' || (c >= 0xA0 && (Character.isSpaceChar(c) || c == '\uFEFF' || c == '\u200B'));
    }

    // "Wake period (s)" is wake_period_s, and "Allowance (µA)" is allowance_ua.
    static String letters(String heading) {
        return Spelling.folded(heading).replaceAll("[\u00B5\u03BC]", "u").replaceAll("[^\\p{L}\\p{M}\\p{N}]", "");
    }
}
