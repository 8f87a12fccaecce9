package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.rouse.site.SiteFiles.DEVICES;
import static org.rouse.site.SiteFiles.POINTS;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Spelling;
import org.rouse.site.ModbusLink.Function;
import org.rouse.site.ModbusLink.Place;

/** The columns that map a device to Modbus equipment. */
final class ModbusColumns implements WiredColumns {
    static final String HOST = "modbus_host";
    static final List<String> OF_DEVICES = List.of(
            HOST,
            "modbus_port",
            "modbus_unit",
            "modbus_timeout_s",
            "modbus_largest_read",
            "modbus_connections",
            "modbus_write_function");

    static final Duration POLL_PERIOD = Duration.ofSeconds(1);

    private static final int USUAL_PORT = 502;
    private static final int LAST_PORT = 65_535;
    private static final int MOST_REGISTERS_A_READ = 125;
    private static final int MOST_CONNECTIONS = 32;
    private static final Duration SHORTEST_TIMEOUT = Duration.ofMillis(50);
    /** A vote rests on a reading, and a transaction's deadline is 5 s by default. */
    private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(5);

    private static final Pattern ENDPOINT =
            Pattern.compile("(?:\\[([0-9a-f:.]+)]|([a-z0-9][a-z0-9._-]*))(?::([0-9]{1,5}))?");
    /** Stands in for an endpoint that has a mistake, so that the device's points are still checked. */
    private static final Endpoint NOWHERE = new Endpoint("", 0);

    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final LookalikeColumns lookalikes;
    private final Map<String, Wired> wired = new HashMap<>();
    private final Map<Endpoint, Integer> connections = new HashMap<>();
    private final Map<Endpoint, Integer> lastUnits = new HashMap<>();
    private final Map<Written, Long> linesByWritten = new HashMap<>();

    private record Endpoint(String host, int port) {}

    private record Written(Endpoint endpoint, int unit, ModbusLink.Table table, int address) {}

    /** A device's row, and the points that have been read for it so far. */
    private record Wired(
            Row row,
            Endpoint endpoint,
            int unit,
            Duration timeout,
            int largestRead,
            Function function,
            Map<String, Point> points,
            SortedMap<String, Place> registers) {}

    ModbusColumns(Set<String> declaredLabels, SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes;
        this.warnings = warnings;
        this.lookalikes = new LookalikeColumns(declaredLabels, mistakes.stricter());
    }

    @Override
    public void addDevice(String name, Row row) {
        if (!row.has(HOST)) {
            if (!row.has("wake_period_s")
                    && BacnetColumns.OF_DEVICES.stream().noneMatch(row::has)
                    && MqttColumns.OF_DEVICES.stream().noneMatch(row::has)) {
                lookalikes.checkDevice(row);
            }
            return;
        }
        lookalikes.checkDevice(row);
        lookalikes.checkNumbersOfDevice(row);
        Endpoint endpoint = mistakes.cell(DEVICES, row, () -> endpoint(row), NOWHERE);
        int unit = row.has("modbus_unit") ? mistakes.cell(DEVICES, row, () -> row.whole("modbus_unit", 0, 255), 1) : 1;
        setting(row, "modbus_connections", 0, () -> agreedConnections(row, endpoint));
        warnOfBroadcast(row, endpoint, unit);
        wired.put(
                name,
                new Wired(
                        row,
                        endpoint,
                        unit,
                        setting(row, "modbus_timeout_s", Duration.ZERO, () -> timeout(row, "modbus_timeout_s")),
                        setting(
                                row,
                                "modbus_largest_read",
                                0,
                                () -> row.whole("modbus_largest_read", 1, MOST_REGISTERS_A_READ)),
                        setting(
                                row,
                                "modbus_write_function",
                                Function.EITHER,
                                () -> RegisterRow.function(row, "modbus_write_function")),
                        new LinkedHashMap<>(),
                        new TreeMap<>()));
    }

    @Override
    public boolean isWired(String device) {
        return wired.containsKey(device);
    }

    @Override
    public Map<String, Point> pointsOf(String device) {
        return requireNonNull(wired.get(device)).points;
    }

    @Override
    public void addPoint(String device, Point point, Row row) {
        Wired equipment = requireNonNull(wired.get(device));
        equipment.points.put(point.name(), point);
        lookalikes.checkPoint(row, equipment.row);
        RegisterRow cells = new RegisterRow(row, point, mistakes, warnings);
        Place place = cells.read(equipment.function);
        if (equipment.largestRead != 0 && place.format().width > equipment.largestRead) {
            mistakes.stricter()
                    .add(
                            POINTS,
                            row.line(),
                            "this " + place.format() + " takes " + place.format().width
                                    + " registers, which is more than the modbus_largest_read of " + device);
        }
        if (point.role() == Point.Role.ACTUATOR && !equipment.endpoint.equals(NOWHERE)) {
            claim(row, equipment, place);
        }
        equipment.points.put(point.name(), cells.narrowedTo(place));
        equipment.registers.put(point.name(), place);
    }

    @Override
    public SiteDevice completed(SiteDevice device) {
        Wired equipment = wired.get(device.name());
        if (equipment == null) {
            return device;
        }
        return device.with(
                List.copyOf(equipment.points.values()),
                new ModbusLink(
                        equipment.endpoint.host,
                        equipment.endpoint.port,
                        equipment.unit,
                        equipment.timeout,
                        equipment.largestRead,
                        connections.getOrDefault(equipment.endpoint, 0),
                        equipment.registers));
    }

    private Endpoint endpoint(Row row) {
        Matcher written = ENDPOINT.matcher(Spelling.folded(row.text(HOST)));
        int port = !written.matches() ? 0 : written.group(3) == null ? USUAL_PORT : Integer.parseInt(written.group(3));
        if (port < 1 || port > LAST_PORT) {
            throw row.bad(HOST, "is not a host, or a host and a port, such as 10.0.4.21:502");
        }
        return new Endpoint(
                written.group(1) != null ? written.group(1) : written.group(2),
                setting(row, "modbus_port", port, () -> {
                    int own = row.whole("modbus_port", 1, LAST_PORT);
                    if (written.group(3) != null && own != port) {
                        throw row.bad("modbus_port", "is not the port in " + HOST + "; give it once");
                    }
                    return own;
                }));
    }

    private int agreedConnections(Row row, Endpoint endpoint) {
        int count = row.whole("modbus_connections", 1, MOST_CONNECTIONS);
        Integer earlier = connections.putIfAbsent(endpoint, count);
        if (earlier != null && earlier != count && !endpoint.equals(NOWHERE)) {
            throw row.bad(
                    "modbus_connections",
                    "differs from the " + earlier
                            + " of an earlier row with this host and port; it counts for them all");
        }
        return count;
    }

    private void warnOfBroadcast(Row row, Endpoint endpoint, int unit) {
        Integer other = lastUnits.put(endpoint, unit);
        if (other != null && (other == 0) != (unit == 0) && !endpoint.equals(NOWHERE)) {
            warnings.add(
                    DEVICES,
                    row.line(),
                    "this host has unit 0 and other units; on a serial line, a write to unit 0 goes to all of them");
        }
    }

    private void claim(Row row, Wired equipment, Place place) {
        for (int word = 0; word < place.format().width; word++) {
            Written written = new Written(
                    equipment.endpoint,
                    equipment.unit,
                    place.at().table(),
                    place.at().number() + word);
            Long earlier = linesByWritten.putIfAbsent(written, row.line());
            if (earlier != null) {
                throw row.bad("register", "is also written by the actuator on line " + earlier);
            }
        }
    }

    /** Reads a column that was a label in release 0.3.0, so a stored site with anything in it must still open. */
    private <T> T setting(Row row, String column, T usual, Supplier<T> reader) {
        return row.has(column) ? mistakes.stricter().cell(DEVICES, row, reader, usual) : usual;
    }

    static Duration timeout(Row row, String column) {
        double seconds = row.decimal(column).doubleValue();
        if (seconds * 1_000 < SHORTEST_TIMEOUT.toMillis() || seconds > LONGEST_TIMEOUT.toSeconds()) {
            throw row.bad(column, "is not between 0.05 and 5; it is in seconds, not milliseconds");
        }
        return row.seconds(column, LONGEST_TIMEOUT);
    }
}
