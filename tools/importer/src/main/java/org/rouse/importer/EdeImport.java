package org.rouse.importer;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.client.ListedController;
import org.rouse.bacnet.client.ListedController.ListedObject;
import org.rouse.bacnet.codec.EngineeringUnits;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.rules.Names;
import org.rouse.site.BacnetLink;
import org.rouse.site.BacnetType;
import org.rouse.site.BadCell;
import org.rouse.site.Mistake;
import org.rouse.site.Row;
import org.rouse.site.SiteMistakes;
import org.rouse.site.Table;

/** Reads a list of objects in BACnet's Engineering Data Exchange format, and the tables of states and units that lie beside it. */
public final class EdeImport {
    private static final String DEVICE = "device-obj-instance";
    private static final String TYPE = "object-type";
    private static final String INSTANCE = "object-instance";
    private static final String NAME = "object-name";
    private static final String MIN = "min-present-value";
    private static final String MAX = "max-present-value";
    private static final String HIGH_LIMIT = "hi-limit";
    private static final String LOW_LIMIT = "low-limit";
    private static final String UNIT = "unit-code";
    private static final String STATES = "state-text";
    private static final String STATES_REFERENCE = "state-text-reference";
    /** Layout 2.3 has the first, and earlier ones the second. */
    private static final List<String> COMMANDABLE = List.of("commandable", "settable");

    private static final List<String> OPTIONAL = List.of(
            "keyname",
            "description",
            MIN,
            MAX,
            HIGH_LIMIT,
            LOW_LIMIT,
            UNIT,
            STATES,
            STATES_REFERENCE,
            COMMANDABLE.get(0),
            COMMANDABLE.get(1));
    private static final List<String> ALARM_LIMITS = List.of(HIGH_LIMIT, LOW_LIMIT);
    private static final int LAST_TYPE = 1_023;
    private static final int MOST_STATES = 256;
    private static final Pattern DEVICE_HEADING =
            Pattern.compile("(?i)\\W*device[\\W_]*(obj(ect)?[\\W_]*)?instance\\W*");
    private static final Pattern MAIN_FILE = Pattern.compile("(?i)(.*?)[-_ ]?(ede)?(\\.\\w+)?");

    private final SiteDraft draft;
    private final List<Mistake> mistakes = new ArrayList<>();
    private final Map<String, String> stateTexts = new HashMap<>();
    private final Map<String, String> unitTexts = new HashMap<>();
    private final Map<Integer, ListedController> controllers = new TreeMap<>();
    private final Map<Integer, String> names = new HashMap<>();
    private final Map<List<Integer>, Long> linesByObject = new HashMap<>();

    private EdeImport(SiteDraft draft) {
        this.draft = draft;
    }

    /** Throws {@link SiteMistakes} if any row does not say which object it is. */
    public static void read(Path file, SiteDraft draft) {
        EdeImport ede = new EdeImport(draft);
        ede.readBeside(
                file,
                "State[-_ ]?Texts?",
                List.of("reference-number"),
                row -> ede.stateTexts.put(
                        row.text("reference-number"), String.join("|", row.cellsAfter("reference-number"))));
        ede.readBeside(
                file,
                "Units?([-_ ]?Texts?)?",
                List.of("code", "unit-text"),
                row -> ede.unitTexts.put(row.text("code"), row.text("unit-text")));
        new Table(file.toString(), List.of(DEVICE, NAME, TYPE, INSTANCE), OPTIONAL)
                .withHeadings(cells -> cells.stream()
                        .map(cell -> DEVICE_HEADING.matcher(cell).matches() ? DEVICE : cell)
                        .toList())
                .read(file, ede::addRow, ede.mistakes::add);
        if (!ede.mistakes.isEmpty()) {
            throw new SiteMistakes(ede.mistakes);
        }
        ede.controllers.forEach((device, listed) -> ControllerRows.add(
                new ListedController(
                        device, ede.names.getOrDefault(device, ""), null, listed.objects(), listed.otherTypes()),
                draft));
    }

    /** {@code kind} is a pattern for the end of the file's name. */
    private void readBeside(Path main, String kind, List<String> columns, Consumer<Row> rows) {
        Matcher name = MAIN_FILE.matcher(String.valueOf(main.getFileName()));
        String start = name.matches() && !name.group(1).isEmpty() ? Pattern.quote(name.group(1)) + "[-_ ]" : "";
        Pattern wanted = Pattern.compile("(?i)" + start + kind + "\\.csv");
        try (Stream<Path> files = Files.list(main.toAbsolutePath().resolveSibling(""))) {
            files.filter(file ->
                            wanted.matcher(String.valueOf(file.getFileName())).matches())
                    .min(Comparator.naturalOrder())
                    .ifPresent(file -> new Table(file.toString(), columns, List.of())
                            .withHeadings(EdeImport::withRoomForMoreTexts)
                            .read(file, rows, mistake -> draft.note("Could not read texts", mistake.toString())));
        } catch (IOException unlisted) {
            draft.note("Could not read texts", unlisted.toString());
        }
    }

    /** The header may name fewer texts than a row has. */
    private static List<String> withRoomForMoreTexts(List<String> headings) {
        return Stream.concat(
                        headings.stream(), IntStream.range(0, MOST_STATES).mapToObj(number -> "further text " + number))
                .toList();
    }

    private void noteWhatIsLeftOut(Row row) {
        ALARM_LIMITS.stream()
                .filter(column -> !row.text(column).matches("-*"))
                .forEach(column -> draft.note(
                        "Left out alarm limits; write those that Rouse should watch in alarms.csv",
                        row.text(NAME) + " has the " + column + " " + row.text(column)));
        row.labels()
                .forEach((heading, cell) ->
                        draft.note("Left out the column " + Names.quoted(heading), row.text(NAME) + " has " + cell));
    }

    private void addRow(Row row) {
        row.doubts()
                .forEach(doubt -> draft.note("Passed over", doubt.replace("is only a label", "is not one of EDE's")));
        if (row.text("keyname").startsWith("#")) {
            draft.note("Took for comments", "line " + row.line());
            return;
        }
        noteWhatIsLeftOut(row);
        int device = row.whole(DEVICE, 0, BacnetLink.LAST_INSTANCE);
        boolean isDevice = row.text(TYPE).equalsIgnoreCase("device");
        if (!isDevice
                && row.text(TYPE).matches("[A-Za-z][A-Za-z_ -]+")
                && BacnetType.named(row.text(TYPE)).isEmpty()) {
            draft.note(ControllerRows.OTHER_TYPES, "the " + row.text(TYPE) + " on line " + row.line());
            return;
        }
        int type = isDevice
                ? ObjectId.DEVICE
                : BacnetType.named(row.text(TYPE))
                        .map(named -> named.code)
                        .orElseGet(() -> row.whole(TYPE, 0, LAST_TYPE));
        int instance = row.whole(INSTANCE, 0, BacnetLink.LAST_INSTANCE);
        Long earlier = linesByObject.putIfAbsent(List.of(device, type, instance), row.line());
        ListedController controller =
                controllers.computeIfAbsent(device, first -> new ListedController(device, "", null));
        if (earlier != null) {
            draft.note("Left out rows that repeat an object", "line " + row.line() + " repeats line " + earlier);
        } else if (type == ObjectId.DEVICE) {
            names.put(device, row.text(NAME));
        } else {
            BacnetType.of(type)
                    .ifPresentOrElse(
                            known -> controller
                                    .objects()
                                    .add(new ListedObject(
                                            known,
                                            instance,
                                            row.text(NAME),
                                            row.text("description"),
                                            unit(row),
                                            states(row),
                                            bound(row, MIN, known),
                                            bound(row, MAX, known),
                                            isCommandable(row, known))),
                            () -> controller.otherTypes().merge(type, 1, Integer::sum));
        }
    }

    private boolean isCommandable(Row row, BacnetType type) {
        Optional<String> column = COMMANDABLE.stream()
                .filter(each -> !row.text(each).matches("-*"))
                .findFirst();
        boolean isCommandable = column.map(each -> allowsWrites(row, each)).orElse(type.isOutput());
        if (!type.isInput() && !type.isOutput()) {
            if (column.isEmpty()) {
                draft.note(
                        "Made sensors of values, since the file does not say that they can be commanded",
                        row.text(NAME));
            } else if (isCommandable) {
                draft.note(
                        "Assumed that values which can be set have a priority array; if one has none, set its commandable to no",
                        row.text(NAME));
            }
        }
        return isCommandable;
    }

    /** The letters for read, write and command stand for no, yes and yes. */
    private static boolean allowsWrites(Row row, String column) {
        return row.text(column).matches("(?i)[rwc]") ? !row.text(column).equalsIgnoreCase("r") : row.truth(column);
    }

    /** Some makers write the unit itself in place of its number. */
    private String unit(Row row) {
        String cell = row.text(UNIT);
        if (!cell.matches("[0-9]{1,5}([.,]0)?")) {
            return cell.matches("-*") ? "" : cell;
        }
        int code = (int) row.whole(UNIT);
        String name = EngineeringUnits.name(code);
        return EngineeringUnits.code(name) == code ? name : unitTexts.getOrDefault(Integer.toString(code), name);
    }

    private String states(Row row) {
        if (!row.has(STATES_REFERENCE)) {
            return row.text(STATES).replaceAll("^\\[|]$", "");
        }
        String texts = stateTexts.get(row.text(STATES_REFERENCE));
        if (texts == null) {
            draft.note(
                    "Found no names for the states, which belong in a file NAME_StateTexts.csv beside NAME_EDE.csv",
                    row.text(NAME));
        }
        return texts == null ? "" : texts;
    }

    private @Nullable BigDecimal bound(Row row, String column, BacnetType type) {
        try {
            return row.has(column) && !type.isBinary() ? row.decimal(column) : null;
        } catch (BadCell bad) {
            draft.note("Left out limits", "line " + row.line() + ": " + bad.getMessage());
            return null;
        }
    }
}
