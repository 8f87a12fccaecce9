package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.rouse.site.SiteFiles.DEVICES;
import static org.rouse.site.SiteFiles.POINTS;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.rouse.rules.Names;

/** The columns that map a device to a BACnet controller. */
final class BacnetColumns implements WiredColumns {
    static final String DEVICE = "bacnet_device";
    private static final String HOST = "bacnet_host";
    private static final String NETWORK = "bacnet_network";
    private static final String MAC = "bacnet_mac";
    private static final String SLOTS = "bacnet_slots";
    private static final String TIMEOUT = "bacnet_timeout_s";
    private static final String COV = "bacnet_cov";
    static final List<String> OF_DEVICES = List.of(DEVICE, HOST, NETWORK, MAC, SLOTS, TIMEOUT, COV);

    /** All are under an operator's 8, and above the 14 to 16 of a controller's own programs and schedules. */
    private static final List<Integer> USUAL_SLOTS = List.of(13, 12, 11, 10, 9);

    private static final int MINIMUM_TIME_SLOT = 6;
    private static final int OPERATOR_SLOT = 8;
    private static final int LAST_NETWORK = 65_534;
    private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(1);

    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final Map<String, BacnetLink> links = new HashMap<>();
    private final Map<String, Map<String, Point>> points = new HashMap<>();
    private final Map<Integer, BacnetLink> firstByNumber = new HashMap<>();
    private final Map<Written, Long> linesByWritten = new HashMap<>();

    private record Written(int device, BacnetType type, int instance) {}

    BacnetColumns(SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** No row that release 0.3.0 accepted is one, so a stored site in which the column is a label means what it did. */
    static boolean isController(Row row) {
        return row.has(DEVICE) && !row.has("wake_period_s") && !row.has(ModbusColumns.HOST);
    }

    @Override
    public void addDevice(String name, Row row) {
        if (!isController(row)) {
            OF_DEVICES.stream().filter(row::has).findFirst().ifPresent(column -> mistakes.stricter()
                    .add(
                            DEVICES,
                            row.line(),
                            "this row has a " + column + "; for a BACnet controller, fill in " + DEVICE
                                    + " and leave wake_period_s and modbus_host empty"));
            return;
        }
        refuseLookalikes(DEVICES, row, OF_DEVICES);
        if ((row.has(NETWORK) || row.has(MAC)) && !(row.has(NETWORK) && row.has(MAC) && row.has(HOST))) {
            mistakes.add(
                    DEVICES,
                    row.line(),
                    "a controller behind a router needs " + NETWORK + ", " + MAC + " and the router's " + HOST);
        }
        BacnetLink link = new BacnetLink(
                setting(row, DEVICE, -(int) row.line(), () -> row.whole(DEVICE, 0, BacnetLink.LAST_INSTANCE)),
                setting(row, HOST, Optional.<UdpAddress>empty(), () -> Optional.of(host(row)))
                        .orElse(null),
                setting(row, NETWORK, 0, () -> row.whole(NETWORK, 1, LAST_NETWORK)),
                setting(row, MAC, "", () -> macHex(row)),
                setting(row, SLOTS, USUAL_SLOTS, () -> slots(row)),
                setting(row, TIMEOUT, USUAL_TIMEOUT, () -> ModbusColumns.timeout(row, TIMEOUT)),
                !setting(row, COV, true, () -> row.truth(COV)),
                new TreeMap<>());
        BacnetLink first = firstByNumber.putIfAbsent(link.device(), link);
        if (first != null
                && !(Objects.equals(first.host(), link.host())
                        && first.network() == link.network()
                        && first.macHex().equals(link.macHex()))) {
            mistakes.add(
                    DEVICES,
                    row.line(),
                    "an earlier row gives controller " + link.device()
                            + " another address; no two controllers may share a number");
        }
        links.put(name, link);
        points.put(name, new LinkedHashMap<>());
    }

    @Override
    public boolean isWired(String device) {
        return links.containsKey(device);
    }

    @Override
    public Map<String, Point> pointsOf(String device) {
        return requireNonNull(points.get(device));
    }

    @Override
    public void addPoint(String device, Point point, Row row) {
        BacnetLink link = requireNonNull(links.get(device));
        pointsOf(device).put(point.name(), point);
        refuseLookalikes(POINTS, row, ObjectRow.COLUMNS);
        ObjectRow cells = new ObjectRow(row, point, mistakes, warnings);
        BacnetLink.Mapped object = cells.read();
        if (point.role() == Point.Role.ACTUATOR) {
            Long earlier = linesByWritten.putIfAbsent(
                    new Written(link.device(), object.type(), object.instance()), row.line());
            if (earlier != null) {
                throw row.bad(ObjectRow.OBJECT, "is also written by the actuator on line " + earlier);
            }
        }
        pointsOf(device).put(point.name(), cells.narrowedTo(object));
        link.objects().put(point.name(), object);
    }

    @Override
    public SiteDevice completed(SiteDevice device) {
        BacnetLink link = links.get(device.name());
        return link == null
                ? device
                : device.with(List.copyOf(pointsOf(device.name()).values()), link);
    }

    /** As a label, a column such as "BACnet priority" would leave its setting at the default. */
    private void refuseLookalikes(String file, Row row, List<String> columns) {
        for (String heading : row.labels().keySet()) {
            String letters = Header.letters(heading);
            if ((letters.startsWith("bacnet") || letters.matches("(write)?priority|slots?"))
                    && columns.stream()
                            .noneMatch(column -> Header.letters(column).equals(letters))) {
                mistakes.add(
                        file,
                        0,
                        "the column " + Names.quoted(heading)
                                + " looks like a BACnet setting, and would only be a label; rename it. The settings of this table are "
                                + String.join(", ", columns));
            }
        }
    }

    private static UdpAddress host(Row row) {
        return UdpAddress.parse(row.text(HOST))
                .orElseThrow(() -> row.bad(
                        HOST, "is not an IPv4 address, with or without a port, such as 10.0.4.21 or 10.0.4.21:47809"));
    }

    private static String macHex(Row row) {
        String text = row.text(MAC).toLowerCase(Locale.ROOT);
        if (text.matches("0x([0-9a-f]{2}){1,7}|[0-9a-f]{2}(:[0-9a-f]{2}){1,6}")) {
            return text.replace("0x", "").replace(":", "");
        }
        if (!text.matches("[0-9]{1,3}([.,]0+)?")) {
            throw row.bad(MAC, "is neither an MS/TP address such as 12, nor bytes such as 0x0a0b or 0a:0b");
        }
        return HexFormat.of().toHexDigits((byte) row.whole(MAC, 0, 254));
    }

    private List<Integer> slots(Row row) {
        String text = row.text(SLOTS);
        if (!text.matches("(1[0-6]|[1-9])(([ ,;/]+(1[0-6]|[1-9])){4})?")) {
            throw row.bad(
                    SLOTS,
                    "is not one slot from 1 to 16, nor five: for the base value, comfort, normal, manual and safety, such as 13 12 11 10 9");
        }
        List<Integer> given = Pattern.compile("[0-9]+")
                .matcher(text)
                .results()
                .map(slot -> Integer.valueOf(slot.group()))
                .toList();
        if (!given.equals(given.stream().sorted(Comparator.reverseOrder()).toList())) {
            throw row.bad(SLOTS, "rises; it goes from the base value to safety, and in BACnet the smaller number wins");
        }
        if (given.contains(MINIMUM_TIME_SLOT)) {
            throw row.bad(
                    SLOTS, "has slot 6, which a controller keeps for its minimum on and off times; choose another");
        }
        int highest = Collections.min(given);
        if (highest <= OPERATOR_SLOT) {
            warnings.add(
                    DEVICES,
                    row.line(),
                    "with slot " + highest + ", Rouse can outrank "
                            + (highest <= 2 ? "a fire panel" : "an operator at slot 8"));
        }
        return given.size() == 1 ? Collections.nCopies(USUAL_SLOTS.size(), highest) : given;
    }

    private <T> T setting(Row row, String column, T usual, Supplier<T> reader) {
        return row.has(column) ? mistakes.cell(DEVICES, row, reader, usual) : usual;
    }
}
