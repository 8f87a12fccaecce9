package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.rouse.site.SiteFiles.DEVICES;
import static org.rouse.site.SiteFiles.POINTS;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rouse.rules.Names;
import org.rouse.tuples.Value;

/** The columns that map a device to the topics of an MQTT bridge. */
final class MqttColumns implements WiredColumns {
    private static final String STATE = "mqtt_state_topic";
    private static final String COMMAND = "mqtt_command_topic";
    private static final String STAMP = "mqtt_stamp";
    private static final String VERBATIM = "mqtt_verbatim";
    private static final String MAX_AGE = "mqtt_max_age_s";
    private static final String EXTRAS = "mqtt_command_extras";
    static final List<String> OF_DEVICES = List.of(STATE, COMMAND, STAMP, VERBATIM, MAX_AGE, EXTRAS);

    private static final Pattern COUNTER = Pattern.compile("(?i).*(cnt|count|seq|frame).*");
    private static final Duration LONGEST_AGE = Duration.ofDays(7);
    /** Stands in for a cell that has a mistake, so that the device's points are still checked. No topic or path is written so. */
    private static final String MISTAKEN = "[#]";

    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final Map<String, Listed> devices = new HashMap<>();
    private final Map<String, String> columnsByTopic = new HashMap<>();
    private final Map<Written, Long> linesByWritten = new HashMap<>();

    private record Listed(MqttLink link, long line, Map<String, Point> points) {}

    private record Written(String topic, Map<String, Value> extras, String path) {}

    MqttColumns(SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** No row that release 0.3.0 accepted is one, so a stored site in which the column is a label means what it did. */
    static boolean isDevice(Row row) {
        return row.has(STATE)
                && Stream.of("wake_period_s", ModbusColumns.HOST, BacnetColumns.DEVICE)
                        .noneMatch(row::has);
    }

    @Override
    public void addDevice(String name, Row row) {
        if (!isDevice(row)) {
            OF_DEVICES.stream().filter(row::has).findFirst().ifPresent(column -> mistakes.stricter()
                    .add(
                            DEVICES,
                            row.line(),
                            "this row has an " + column + "; for a device over MQTT, fill in " + STATE
                                    + " and leave wake_period_s, modbus_host and bacnet_device empty"));
            return;
        }
        refuseLookalikes(DEVICES, row, OF_DEVICES);
        MqttLink link = new MqttLink(
                topic(row, STATE),
                row.has(COMMAND) ? topic(row, COMMAND) : "",
                mistakes.cell(DEVICES, row, () -> stamp(row), MISTAKEN),
                row.has(VERBATIM) && mistakes.cell(DEVICES, row, () -> row.truth(VERBATIM), true),
                mistakes.cell(DEVICES, row, () -> maxAge(row), LONGEST_AGE),
                row.has(EXTRAS)
                        ? mistakes.cell(DEVICES, row, () -> MqttCells.extras(row, EXTRAS), new TreeMap<>())
                        : new TreeMap<>(),
                new TreeMap<>());
        if (COUNTER.matcher(link.stamp()).matches()) {
            warnings.add(
                    DEVICES,
                    row.line(),
                    STAMP
                            + " seems to be a counter, which tells no report's age. The device shows fault unless its messages"
                            + " also have a time or received_at, as those of ChirpStack and The Things Stack do."
                            + " Write the name of that field here, or none if the bridge never holds a message up or repeats one");
        }
        devices.put(name, new Listed(link, row.line(), new LinkedHashMap<>()));
    }

    @Override
    public boolean isWired(String device) {
        return devices.containsKey(device);
    }

    @Override
    public Map<String, Point> pointsOf(String device) {
        return requireNonNull(devices.get(device)).points;
    }

    @Override
    public void addPoint(String device, Point point, Row row) {
        MqttLink link = requireNonNull(devices.get(device)).link;
        pointsOf(device).put(point.name(), point);
        refuseLookalikes(POINTS, row, MqttFieldRow.COLUMNS);
        MqttLink.Field field = MqttFieldRow.read(row, point, warnings);
        if (point.role() == Point.Role.ACTUATOR) {
            checkCommand(device, link, field.commandPath(), row);
        }
        link.fields().put(point.name(), field);
    }

    @Override
    public SiteDevice completed(SiteDevice device) {
        Listed listed = devices.get(device.name());
        return listed == null ? device : device.with(List.copyOf(listed.points.values()), listed.link);
    }

    private void checkCommand(String device, MqttLink link, String path, Row row) {
        if (link.commandTopic().isEmpty()) {
            throw new BadCell("this is an actuator, so give " + device + " an " + COMMAND + " in " + DEVICES);
        }
        if ((link.stamp().isEmpty() && !link.verbatim()) || link.stamp().equals(path)) {
            throw new BadCell("this is an actuator, so " + device + " needs an " + STAMP
                    + " that dates its reports, such as last_seen or time");
        }
        if (MqttBridge.of(link.stateTopic(), link.stamp(), link.verbatim()) == MqttBridge.UNKNOWN
                && !link.stateTopic().equals(MISTAKEN)
                && !link.stamp().equals(MISTAKEN)) {
            mistakes.stricter()
                    .add(
                            DEVICES,
                            requireNonNull(devices.get(device)).line,
                            "this device has an actuator, and its bridge's echo of a command would pass for its report."
                                    + " Make sure that the bridge publishes only what the device has sent, and write yes in a column "
                                    + VERBATIM + ". Until then it shows fault, and is sent nothing");
        }
        if (link.extras().keySet().stream().anyMatch(extra -> MqttCells.overlap(extra, path))) {
            throw new BadCell("the " + EXTRAS + " of " + device + " already fill the place of " + Names.quoted(path));
        }
        Long earlier = linesByWritten.putIfAbsent(new Written(link.commandTopic(), link.extras(), path), row.line());
        if (earlier != null && !link.commandTopic().equals(MISTAKEN)) {
            throw new BadCell("the actuator on line " + earlier + " also commands " + Names.quoted(path) + " on "
                    + Names.quoted(link.commandTopic()));
        }
    }

    private String topic(Row row, String column) {
        return mistakes.cell(
                DEVICES,
                row,
                () -> {
                    String topic = MqttCells.topic(row, column);
                    String use = columnsByTopic.computeIfAbsent(topic, first -> column);
                    if (!use.equals(column)) {
                        throw row.bad(
                                column,
                                "is also an " + use
                                        + ", so a command would pass for a report; give each its own topic");
                    }
                    return topic;
                },
                MISTAKEN);
    }

    private static String stamp(Row row) {
        if (!row.has(STAMP)) {
            throw new BadCell(STAMP
                    + " is empty; name the field that has the time of the device's last transmission, such as last_seen or time,"
                    + " or write none if the bridge never holds a message up or repeats one");
        }
        return row.text(STAMP).equalsIgnoreCase("none") ? "" : MqttCells.path(row, STAMP);
    }

    private static Duration maxAge(Row row) {
        if (!row.has(MAX_AGE)) {
            throw new BadCell(
                    MAX_AGE
                            + " is empty; write for how many seconds a report may stand for the device, such as three of its reporting periods");
        }
        return row.seconds(MAX_AGE, LONGEST_AGE);
    }

    /** As a label, a misspelt column would leave its setting out, and a password would be shown to every reader of the site. */
    private void refuseLookalikes(String file, Row row, List<String> columns) {
        List<String> known = columns.stream().map(Header::letters).toList();
        row.labels().keySet().stream()
                .filter(heading -> Header.letters(heading).matches("(mqtt|broker).*|password")
                        && !known.contains(Header.letters(heading)))
                .forEach(heading -> mistakes.add(
                        file,
                        0,
                        "the column " + Names.quoted(heading)
                                + " looks like an MQTT setting, and would only be a label; remove or rename it."
                                + " The broker and its password are options of 'rouse gateway', and the settings of this table are "
                                + String.join(", ", columns)));
    }
}
