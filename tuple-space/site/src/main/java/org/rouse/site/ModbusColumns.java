package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.rouse.site.SiteFiles.POINTS;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Spelling;
import org.rouse.site.ModbusLink.Format;
import org.rouse.site.ModbusLink.Place;

/** Reads the columns of devices.csv and points.csv that map wired equipment. A wrong cell throws {@link BadCell}. */
final class ModbusColumns {
    static final String HOST = "modbus_host";
    static final List<String> OF_DEVICES = List.of(HOST, "modbus_unit");
    static final List<String> OF_POINTS = List.of("register", "data_type", "scale", "word_order");

    static final Duration POLL_PERIOD = Duration.ofSeconds(1);
    /** Stands in for a link that has a mistake, so that its points are still checked. */
    static final ModbusLink NOWHERE = new ModbusLink("", 0, 0, new TreeMap<>());

    private static final int USUAL_PORT = 502;
    private static final int ADDRESSES = 1 << 16;
    private static final Pattern ENDPOINT =
            Pattern.compile("(?:\\[([0-9a-f:.]+)]|([a-z0-9][a-z0-9._-]*))(?::([0-9]{1,5}))?");
    private static final Pattern REGISTER =
            Pattern.compile("(holding|input|coil|discrete)[ :]*(0x[0-9a-f]{1,4}|[0-9]{1,5})");
    private static final Pattern BIT = Pattern.compile("bit ?([0-9]|1[0-5])");

    private final SiteFindings warnings;
    private final Map<Written, Long> linesByWritten = new HashMap<>();

    private record Written(String host, int port, int unit, ModbusLink.Table table, int address) {}

    ModbusColumns(SiteFindings warnings) {
        this.warnings = warnings;
    }

    static ModbusLink link(Row row) {
        Matcher endpoint = ENDPOINT.matcher(lower(row, HOST));
        int port =
                !endpoint.matches() ? 0 : endpoint.group(3) == null ? USUAL_PORT : Integer.parseInt(endpoint.group(3));
        if (port < 1 || port >= ADDRESSES) {
            throw row.bad(HOST, "is not a host, or a host and a port, such as 10.0.4.21:502");
        }
        long unit = row.has("modbus_unit") ? row.whole("modbus_unit") : 1;
        if (unit < 0 || unit > 255) {
            throw row.bad("modbus_unit", "is not between 0 and 255");
        }
        return new ModbusLink(
                endpoint.group(1) != null ? endpoint.group(1) : endpoint.group(2), port, (int) unit, new TreeMap<>());
    }

    Place place(Row row, ModbusLink link, Point point) {
        boolean written = point.role() == Point.Role.ACTUATOR;
        if ((!written && point.role() != Point.Role.SENSOR) || point.type() == Point.Type.STRING || point.momentary()) {
            throw new BadCell(
                    "Modbus equipment has only sensors and actuators, of numbers and booleans, and none is momentary");
        }
        Matcher register = REGISTER.matcher(Spelling.folded(row.required("register")));
        if (!register.matches()) {
            throw row.bad(
                    "register",
                    "is not holding, input, coil or discrete and then an address from 0; a manual's 40001 is holding 0");
        }
        ModbusLink.Table table = ModbusLink.Table.valueOf(register.group(1).toUpperCase(Locale.ROOT));
        String digits = register.group(2);
        int address = digits.startsWith("0x") ? Integer.parseInt(digits.substring(2), 16) : Integer.parseInt(digits);
        Matcher bit = BIT.matcher(lower(row, "data_type"));
        Format format = table.holdsBits() || bit.matches() ? Format.BIT : format(row);
        Place place = new Place(
                table,
                address,
                format,
                bit.matches() && !table.holdsBits() ? Integer.parseInt(bit.group(1)) : 0,
                scale(row),
                format.width > 1 && isLowWordFirst(row));
        if (address + format.width > ADDRESSES) {
            throw row.bad("register", "is beyond the last address, 65535");
        }
        if (digits.matches("[34][0-9]{4}")) {
            warnings.add(
                    POINTS,
                    row.line(),
                    "the address " + address
                            + " is sent as it is; a manual's 40001 is holding 0, and its 30001 is input 0");
        }
        checkFormat(row, place, point);
        if (written && !link.host().isEmpty()) {
            claim(row, link, place);
        }
        return place;
    }

    /** An actuator's range is never wider than its register's, so that a value which does not fit gets a nok. */
    static Point narrowed(Point point, Place place) {
        if (point.role() != Point.Role.ACTUATOR || point.type() != Point.Type.NUMBER) {
            return point;
        }
        BigDecimal least = place.format().least.multiply(place.scale()).stripTrailingZeros();
        BigDecimal most = place.format().most.multiply(place.scale()).stripTrailingZeros();
        Point narrowed =
                point.within(point.min() == null ? least : point.min(), point.max() == null ? most : point.max());
        if (requireNonNull(narrowed.min()).compareTo(least) < 0
                || requireNonNull(narrowed.max()).compareTo(most) > 0
                || (point.initial() != null && narrowed.objectionTo(point.initial()) != null)) {
            throw new BadCell("its register holds only " + least.toPlainString() + " to " + most.toPlainString()
                    + "; change min, max or initial, or else data_type or scale");
        }
        return narrowed;
    }

    private static void checkFormat(Row row, Place place, Point point) {
        boolean isBoolean = point.type() == Point.Type.BOOLEAN;
        if (isBoolean ? place.format().width > 1 : place.format() == Format.BIT) {
            throw new BadCell("a " + point.type() + " cannot be kept in " + (isBoolean ? "two registers" : "one bit"));
        }
        if (point.role() != Point.Role.ACTUATOR) {
            return;
        }
        if (place.table() == ModbusLink.Table.INPUT || place.table() == ModbusLink.Table.DISCRETE) {
            throw row.bad("register", "can only be read; an actuator is a holding register or a coil");
        }
        if (place.format() == Format.BIT && !place.table().holdsBits()) {
            throw row.bad(
                    "data_type",
                    "cannot be written without the register's other bits; command the whole word as a number");
        }
    }

    private void claim(Row row, ModbusLink link, Place place) {
        for (int address = place.address(); address < place.address() + place.format().width; address++) {
            Long earlier = linesByWritten.putIfAbsent(
                    new Written(link.host(), link.port(), link.unit(), place.table(), address), row.line());
            if (earlier != null) {
                throw row.bad("register", "is also written by the actuator on line " + earlier);
            }
        }
    }

    private static Format format(Row row) {
        String written = row.has("data_type") ? lower(row, "data_type") : Format.UINT16.toString();
        return Arrays.stream(Format.values())
                .filter(format -> format != Format.BIT && format.toString().equals(written))
                .findFirst()
                .orElseThrow(() -> row.bad(
                        "data_type", "is not one of uint16, int16, uint32, int32, float32, or bit 0 to bit 15"));
    }

    private static BigDecimal scale(Row row) {
        BigDecimal scale = row.has("scale") ? row.decimal("scale").stripTrailingZeros() : BigDecimal.ONE;
        if (scale.signum() <= 0 || scale.compareTo(BigDecimal.valueOf(10_000)) > 0) {
            throw row.bad("scale", "is not above 0 and at most 10000");
        }
        return scale;
    }

    /** Makers differ, and the wrong order is another number, so there is no default. */
    private static boolean isLowWordFirst(Row row) {
        String order = Header.letters(row.text("word_order"));
        if (!order.equals("highfirst") && !order.equals("lowfirst")) {
            throw row.bad(
                    "word_order",
                    "must be high-first or low-first for a value in two registers; the equipment's manual says which");
        }
        return order.equals("lowfirst");
    }

    private static String lower(Row row, String column) {
        return Spelling.folded(row.text(column));
    }
}
