package org.rouse.site;

import static org.rouse.site.SiteFiles.DEVICES;
import static org.rouse.site.SiteFiles.GATEWAYS;
import static org.rouse.site.SiteFiles.POINTS;

import java.io.StringReader;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.BatteryLabel;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.tuples.BatteryBudget;

/** The gateways, devices and points of a site's three tables, checked against one another. */
final class Inventory {
    private static final Table GATEWAY_TABLE = new Table(GATEWAYS, List.of("gateway"), List.of("backup"));
    private static final Table DEVICE_TABLE = new Table(
                    DEVICES,
                    List.of("device", "gateway", "wake_period_s", "on_demand"),
                    List.of("allowance_ua", "out_of_service"))
            .withLabelColumns(List.of("mains", HeartbeatPolicy.COLUMN, HardwareIds.COLUMN))
            .withLabelColumns(ModbusColumns.OF_DEVICES)
            .withLabelColumns(BacnetColumns.OF_DEVICES)
            .withLabelColumns(MqttColumns.OF_DEVICES);
    static final Table POINT_TABLE = new Table(
                    POINTS,
                    List.of("device", "point", "role", "type"),
                    List.of("min", "max", "initial", "expires_s", "deadband", "momentary"))
            .withLabelColumns(RegisterRow.COLUMNS)
            .withLabelColumns(ObjectRow.COLUMNS)
            .withLabelColumns(MqttFieldRow.COLUMNS);
    private static final Duration LONGEST_WAKE_PERIOD = Duration.ofDays(1);
    private static final Duration SHORTEST_WITHOUT_CALLS = Duration.ofMillis(300);

    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final Set<Double> smallAllowances = new HashSet<>();
    private final DeclaredNames gatewayNames = new DeclaredNames(GATEWAYS, "gateway");
    private final DeclaredNames deviceNames = new DeclaredNames(DEVICES, "device");
    private final HardwareIds hardwareIds = new HardwareIds();
    private final List<WiredColumns> protocols;
    private final OpenPoints open;
    private final List<SiteGateway> gateways = new ArrayList<>();
    private final Map<String, SiteDevice> devices = new LinkedHashMap<>();
    private final Set<String> withUnreadPoints = new HashSet<>();
    private final Set<String> labelHeadings = new LinkedHashSet<>();
    private final boolean pointsWereRead;

    Inventory(SiteFiles files, Set<String> declaredLabels, SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes;
        this.warnings = warnings;
        open = new OpenPoints(mistakes.stricter());
        protocols = List.of(
                new ModbusColumns(declaredLabels, mistakes, warnings),
                new BacnetColumns(mistakes, warnings),
                new MqttColumns(mistakes, warnings));
        readGateways(files);
        deviceNames.setComplete(read(files, DEVICE_TABLE, this::addDevice));
        pointsWereRead = read(files, POINT_TABLE, this::addPoint);
        protocols.forEach(protocol -> devices.replaceAll((name, device) -> protocol.completed(device)));
        for (SiteDevice device : devices.values()) {
            open.check(device);
            if (device.points().isEmpty()) {
                (device.wiring() == null ? warnings : mistakes)
                        .add(DEVICES, deviceNames.lineOf(device.name()), device.name() + " has no row in " + POINTS);
            }
        }
    }

    /** The headings of the columns of devices.csv that are labels. */
    Set<String> labelHeadings() {
        return labelHeadings;
    }

    List<SiteGateway> gateways() {
        return gateways;
    }

    List<SiteDevice> devices() {
        return List.copyOf(devices.values());
    }

    @Nullable
    SiteDevice device(String name) {
        return devices.get(name);
    }

    OpenPoints open() {
        return open;
    }

    DeclaredNames deviceNames() {
        return deviceNames;
    }

    boolean knowsAllPointsOf(SiteDevice device) {
        return pointsWereRead && !withUnreadPoints.contains(device.name());
    }

    private boolean read(SiteFiles files, Table table, Consumer<Row> rows) {
        String text = files.files().get(table.file());
        if (text == null) {
            mistakes.add(table.missing());
            return false;
        }
        Consumer<Row> warnOfHeader = row -> row.doubts().forEach(doubt -> warnings.add(table.file(), 0, doubt));
        return table.read(new StringReader(text), warnOfHeader.andThen(rows), mistakes::add);
    }

    private void readGateways(SiteFiles files) {
        List<Row> backedUp = new ArrayList<>();
        gatewayNames.setComplete(read(files, GATEWAY_TABLE, row -> {
            String name = gatewayNames.declare(row, mistakes);
            gateways.add(new SiteGateway(name, row.has("backup") ? row.text("backup") : null, row.labels()));
            if (row.text("backup").equals(name)) {
                throw row.bad("backup", "is the gateway itself; name another, or leave the cell empty");
            }
            if (row.has("backup")) {
                backedUp.add(row);
            }
        }));
        for (Row row : backedUp) {
            mistakes.cell(GATEWAYS, row, () -> gatewayNames.referTo(row, "backup"), "");
        }
    }

    private void addDevice(Row row) {
        if (row.number() == 1) {
            labelHeadings.addAll(row.header().labels().keySet());
        }
        String name = mistakes.cell(DEVICES, row, () -> deviceNames.declare(row, mistakes), "");
        boolean wired = row.has(ModbusColumns.HOST) || BacnetColumns.isController(row) || MqttColumns.isDevice(row);
        SiteDevice device = new SiteDevice(
                name,
                mistakes.cell(DEVICES, row, () -> gatewayNames.referTo(row, "gateway"), ""),
                wired
                        ? ModbusColumns.POLL_PERIOD
                        : mistakes.cell(
                                DEVICES, row, () -> row.seconds("wake_period_s", LONGEST_WAKE_PERIOD), Duration.ZERO),
                wired || mistakes.cell(DEVICES, row, () -> row.truth("on_demand"), true),
                wired || isOnMains(row)
                        ? SiteDevice.MAINS_ALLOWANCE_UA
                        : mistakes.cell(DEVICES, row, () -> allowanceUa(row), 0.0),
                List.of(),
                row.labels(),
                mistakes.cell(DEVICES, row, () -> row.has("out_of_service") && row.truth("out_of_service"), false),
                row.has(HeartbeatPolicy.COLUMN)
                        ? mistakes.stricter()
                                .cell(DEVICES, row, () -> HeartbeatPolicy.read(row), HeartbeatPolicy.DEPENDED_ON)
                        : null,
                hardwareIds.read(row, mistakes.stricter()),
                null);
        warnOfASmallAllowance(device, row);
        warnOfAnUnreadableBatteryDate(device, row);
        protocols.forEach(protocol -> protocol.addDevice(name, row));
        mistakes.stricter().cell(DEVICES, row, () -> reachable(row, device), device);
        if (!name.isEmpty()) {
            devices.put(name, device);
        }
    }

    private void warnOfAnUnreadableBatteryDate(SiteDevice device, Row row) {
        BatteryLabel.in(device.labels())
                .filter(label -> BatteryLabel.date(label).isEmpty())
                .ifPresent(label -> warnings.add(
                        DEVICES,
                        row.line(),
                        "battery_fitted " + Names.quoted(label)
                                + " is not a date such as 2027-01-05, so this battery has no due date"));
    }

    /** A period of zero stands for one that is a mistake already. */
    private static SiteDevice reachable(Row row, SiteDevice device) {
        if (!device.onDemand()
                && !device.wakePeriod().isZero()
                && device.wakePeriod().compareTo(SHORTEST_WITHOUT_CALLS) < 0) {
            throw row.bad(
                    "wake_period_s",
                    "is below 0.3 seconds: with no wake-up receiver the device listens for a hundredth of that, too short for a frame");
        }
        return device;
    }

    /** One warning stands for all devices with that allowance. */
    private void warnOfASmallAllowance(SiteDevice device, Row row) {
        double allowanceUa = device.allowanceUa();
        if (allowanceUa > 0 && allowanceUa < SiteDevice.DEFAULT_ALLOWANCE_UA && smallAllowances.add(allowanceUa)) {
            long pingS = BatteryBudget.pingEveryUs(allowanceUa) / 1_000_000;
            warnings.add(
                    DEVICES,
                    row.line(),
                    "with an allowance_ua of " + row.text("allowance_ua") + ", a rule that keeps failing on "
                            + device.name()
                            + " or a device like it waits " + pingS + " to " + 4 * pingS
                            + " s for each probe, instead of 20 to 80 s; raise the allowance to 6 if that is too long");
        }
    }

    private boolean isOnMains(Row row) {
        return row.text("allowance_ua").equalsIgnoreCase("mains")
                || (row.has("mains") && mistakes.stricter().cell(DEVICES, row, () -> row.truth("mains"), false));
    }

    private static double allowanceUa(Row row) {
        if (!row.has("allowance_ua")) {
            return SiteDevice.DEFAULT_ALLOWANCE_UA;
        }
        BigDecimal allowance = row.decimal("allowance_ua");
        if (allowance.signum() <= 0) {
            throw row.bad("allowance_ua", "is not above zero");
        }
        return allowance.doubleValue();
    }

    private void addPoint(Row row) {
        SiteDevice device = devices.get(mistakes.cell(POINTS, row, () -> deviceNames.referTo(row, "device"), ""));
        Point point = new PointRow(row, mistakes, warnings).read();
        if (device == null) {
            return;
        }
        if (point == null) {
            withUnreadPoints.add(device.name());
            return;
        }
        var unused = open.read(device.name(), point, row);
        WiredColumns wired = protocols.stream()
                .filter(protocol -> protocol.isWired(device.name()))
                .findFirst()
                .orElse(null);
        if (wired != null
                ? wired.pointsOf(device.name()).containsKey(point.name())
                : device.point(point.name()) != null) {
            throw new BadCell(device.name() + " already has a point " + Names.quoted(point.name()));
        }
        int most = wired != null ? Limits.WIRED_POINTS : Limits.DEVICE_POINTS;
        if ((wired != null
                        ? wired.pointsOf(device.name()).size()
                        : device.points().size())
                == most) {
            withUnreadPoints.add(device.name());
            throw new BadCell(device.name() + " has more than " + most + " points");
        }
        if (wired != null) {
            wired.addPoint(device.name(), point, row);
            return;
        }
        devices.put(device.name(), device.with(point));
        if (row.has(ObjectRow.OBJECT)) {
            mistakes.stricter()
                    .add(
                            POINTS,
                            row.line(),
                            "this point has a " + ObjectRow.OBJECT + ", and " + device.name()
                                    + " is no BACnet controller");
        }
        if (row.has(MqttFieldRow.FIELD)) {
            mistakes.stricter()
                    .add(
                            POINTS,
                            row.line(),
                            "this point has an " + MqttFieldRow.FIELD + ", and " + device.name()
                                    + " is no device over MQTT");
        }
        if (row.has("register")) {
            mistakes.stricter()
                    .add(
                            POINTS,
                            row.line(),
                            "this point has a register, and " + device.name() + " has no " + ModbusColumns.HOST);
        }
    }
}
