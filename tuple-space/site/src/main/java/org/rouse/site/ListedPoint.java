package org.rouse.site;

import java.io.StringReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A row of points.csv, for a client that has only that table. A write from BACnet holds the point for {@code openFor}, which is zero unless it is open. */
public record ListedPoint(String device, Point point, Duration openFor) {
    /** The table is that of a site in force, so it has been checked. */
    public static List<ListedPoint> readAll(String table) {
        List<ListedPoint> points = new ArrayList<>();
        readEach(table, points::add);
        return points;
    }

    public static void readEach(String table, Consumer<ListedPoint> reader) {
        SiteFindings ignored = new SiteFindings();
        OpenPoints open = new OpenPoints(ignored);
        Inventory.POINT_TABLE.read(
                new StringReader(tidied(table)),
                row -> {
                    Point point = new PointRow(row, ignored, ignored).read();
                    if (point != null) {
                        reader.accept(
                                new ListedPoint(row.text("device"), point, open.read(row.text("device"), point, row)));
                    }
                },
                ignored::add);
    }

    /** The table with only its header and the rows of these devices. */
    public static String rowsOf(String table, Predicate<String> isWanted) {
        String text = tidied(table);
        Map<Long, Boolean> rowStarts = new HashMap<>();
        Inventory.POINT_TABLE.read(
                new StringReader(text),
                row -> rowStarts.put(row.line(), isWanted.test(row.text("device"))),
                mistake -> {});
        StringBuilder kept = new StringBuilder();
        boolean keeps = !rowStarts.isEmpty();
        long number = 0;
        for (String line : text.lines().toList()) {
            keeps = rowStarts.getOrDefault(++number, keeps);
            if (keeps) {
                kept.append(line).append('\n');
            }
        }
        return kept.toString();
    }

    private static String tidied(String table) {
        return SiteFiles.of(Map.of(SiteFiles.POINTS, table))
                .tidied(new SiteFindings())
                .files()
                .getOrDefault(SiteFiles.POINTS, "");
    }

    /** Empty if the row has none. */
    public String unit() {
        return label("units?");
    }

    public String description() {
        return label("description");
    }

    private String label(String headings) {
        return point.labels().entrySet().stream()
                .filter(label -> Header.letters(label.getKey()).matches(headings))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse("");
    }
}
