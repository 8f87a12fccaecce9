package org.rouse.site;

import java.io.StringReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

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
                new StringReader(SiteFiles.of(Map.of(SiteFiles.POINTS, table))
                        .tidied(ignored)
                        .files()
                        .getOrDefault(SiteFiles.POINTS, "")),
                row -> {
                    Point point = new PointRow(row, ignored, ignored).read();
                    if (point != null) {
                        reader.accept(
                                new ListedPoint(row.text("device"), point, open.read(row.text("device"), point, row)));
                    }
                },
                ignored::add);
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
