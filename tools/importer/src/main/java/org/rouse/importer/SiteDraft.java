package org.rouse.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.rouse.rules.Names;
import org.rouse.site.SheetText;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** The tables of a new site of one building and one gateway, and the notes of what was assumed or left out on the way. */
public final class SiteDraft {
    public static final String NOTES = "import-notes.txt";

    private static final int LONGEST_NAME = 80;
    /** A spreadsheet takes little more. */
    private static final int LONGEST_CELL = 30_000;

    private static final int EXAMPLES = 3;
    private static final List<String> DEVICE_COLUMNS = List.of("device", "gateway", "wake_period_s", "on_demand");
    private static final List<String> POINT_COLUMNS =
            List.of("device", "point", "role", "type", "min", "max", "initial");

    private final String building;
    private final List<Map<String, String>> devices = new ArrayList<>();
    private final List<Map<String, String>> points = new ArrayList<>();
    private final Map<String, Integer> deviceNames = new HashMap<>(Map.of(Names.HEALTH, 1, "gw", 1));
    private final Map<String, List<String>> subjectsByNote = new LinkedHashMap<>();

    /** A row of points.csv. Its {@code name} may be any text, and {@code cells} has its further columns. */
    record DraftPoint(String name, boolean isActuator, boolean isBoolean, Map<String, String> cells) {}

    public SiteDraft(String building) {
        String flaw = building.contains("/") ? "has a slash" : Names.flaw(building);
        if (flaw != null) {
            throw new IllegalArgumentException("the building's name " + Names.quoted(building) + " " + flaw);
        }
        this.building = building;
    }

    public int deviceCount() {
        return devices.size();
    }

    public int pointCount() {
        return points.size();
    }

    /** A line for each kind of note, with a few of the things that it is about. */
    public List<String> briefNotes() {
        return subjectsByNote.entrySet().stream()
                .map(note -> note.getKey() + ": "
                        + note.getValue().stream().limit(EXAMPLES).collect(Collectors.joining(", "))
                        + (note.getValue().size() > EXAMPLES
                                ? " and " + (note.getValue().size() - EXAMPLES) + " more"
                                : ""))
                .toList();
    }

    /** They have passed the checks of a site. */
    public SortedMap<String, String> tables() {
        SortedMap<String, String> tables = new TreeMap<>(Map.of(
                "gateways.csv",
                "gateway\n" + building + "/gw\n",
                "devices.csv",
                table(DEVICE_COLUMNS, devices),
                "points.csv",
                table(POINT_COLUMNS, points)));
        var unused = SiteLoader.load(SiteFiles.of(tables));
        return tables;
    }

    /** It writes over nothing. */
    public void write(Path folder) throws IOException {
        SortedMap<String, String> files = tables();
        // Excel takes a file for UTF-8 only if it starts with a byte-order mark.
        files.replaceAll((name, text) -> text.chars().allMatch(c -> c < 0x80) ? text : "\uFEFF" + text);
        files.put(
                NOTES,
                subjectsByNote.entrySet().stream()
                        .map(note -> note.getKey() + ":\n  " + String.join("\n  ", note.getValue()) + "\n")
                        .collect(Collectors.joining("\n")));
        for (String name : files.keySet()) {
            Path taken = Files.isRegularFile(folder) ? folder : folder.resolve(name);
            if (Files.exists(taken)) {
                throw new IOException(
                        taken + " exists already; give --out a new folder, and copy the rows that you want from there");
            }
        }
        Files.createDirectories(folder);
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(folder.resolve(file.getKey()), file.getValue());
        }
    }

    void note(String what, String subject) {
        subjectsByNote.computeIfAbsent(what, first -> new ArrayList<>()).add(oneLine(subject));
    }

    /** With more points than a device may have, it becomes several. */
    void addDevice(String wantedName, Map<String, String> cells, List<DraftPoint> itsPoints, int mostPoints) {
        if (itsPoints.size() > mostPoints) {
            note("Split into devices of " + mostPoints + " points", wantedName);
        }
        for (int first = 0; first < itsPoints.size(); first += mostPoints) {
            String name = building + "/" + unique(wantedName, deviceNames);
            devices.add(joined(cells, Map.of("device", name, "gateway", building + "/gw")));
            Map<String, Integer> pointNames = new HashMap<>();
            for (DraftPoint point : itsPoints.subList(first, Math.min(first + mostPoints, itsPoints.size()))) {
                points.add(joined(
                        point.cells,
                        Map.of(
                                "device",
                                name,
                                "point",
                                unique(point.name, pointNames),
                                "role",
                                point.isActuator ? "actuator" : "sensor",
                                "type",
                                point.isBoolean ? "boolean" : "number")));
            }
        }
    }

    /** The text as one part of a name. */
    static String asName(String text) {
        String name = Normalizer.normalize(text, Normalizer.Form.NFC)
                .replaceAll("[^\\p{L}\\p{Mn}\\p{Mc}\\p{Nd}_.]+", "-")
                .replaceAll("^[-.]+|-$", "");
        name = name.codePoints()
                .limit(LONGEST_NAME)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        return Names.flaw(name) == null ? name : "unnamed";
    }

    private String unique(String wanted, Map<String, Integer> uses) {
        String base = asName(wanted);
        String name = base;
        while (uses.putIfAbsent(name.toLowerCase(Locale.ROOT), 1) != null) {
            name = base + "-" + uses.merge(base.toLowerCase(Locale.ROOT), 1, Integer::sum);
        }
        if (!name.equals(base)) {
            note("Numbered, since the name was taken", name);
        }
        return name;
    }

    private static Map<String, String> joined(Map<String, String> first, Map<String, String> second) {
        Map<String, String> row = new LinkedHashMap<>(first);
        row.putAll(second);
        row.values().removeIf(String::isEmpty);
        return row;
    }

    private static String table(List<String> first, List<Map<String, String>> rows) {
        Set<String> columns = new LinkedHashSet<>(first);
        rows.forEach(row -> columns.addAll(row.keySet()));
        StringBuilder text = new StringBuilder(String.join(",", columns)).append('\n');
        for (Map<String, String> row : rows) {
            text.append(CSVFormat.DEFAULT.format(columns.stream()
                            .map(column -> cell(column, row.getOrDefault(column, "")))
                            .toArray()))
                    .append('\n');
        }
        return text.toString();
    }

    private static String cell(String column, String text) {
        return column.equals("min") || column.equals("max") ? text : SheetText.withoutFormulas(oneLine(text));
    }

    private static String oneLine(String text) {
        String cut = text.length() > LONGEST_CELL ? text.substring(0, LONGEST_CELL) + "..." : text;
        return cut.replaceAll("[\\p{Cc}\\p{Cs}\\uFFFD]+", " ").strip();
    }
}
