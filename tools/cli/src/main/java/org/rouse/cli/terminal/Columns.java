package org.rouse.cli.terminal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Help.Ansi;

/** Rows of text, lined up under a heading. */
public final class Columns {
    private static final char FIRST_WIDE = 0x1100;

    private final List<List<String>> rows = new ArrayList<>();

    public Columns(Object... heading) {
        add(heading);
    }

    public void add(Object... cells) {
        rows.add(Arrays.stream(cells).map(String::valueOf).toList());
    }

    @Override
    public String toString() {
        int[] widths = new int[rows.get(0).size()];
        for (List<String> row : rows) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], width(row.get(column)));
            }
        }
        List<String> lines = new ArrayList<>();
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < row.size(); column++) {
                line.append(row.get(column)).append(" ".repeat(widths[column] - width(row.get(column)) + 2));
            }
            lines.add(line.toString().stripTrailing());
        }
        return String.join("\n", lines);
    }

    /** A Chinese, Japanese or Korean character takes two places in a terminal. */
    private static int width(String cell) {
        return cell.chars().allMatch(c -> c < FIRST_WIDE)
                ? cell.length()
                : Ansi.OFF.text(cell).getCJKAdjustedLength();
    }
}
