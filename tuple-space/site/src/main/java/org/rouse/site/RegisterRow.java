package org.rouse.site;

import static org.rouse.site.SiteFiles.POINTS;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Limits;
import org.rouse.rules.Spelling;
import org.rouse.site.ModbusLink.Address;
import org.rouse.site.ModbusLink.Format;
import org.rouse.site.ModbusLink.Function;
import org.rouse.site.ModbusLink.Order;
import org.rouse.site.ModbusLink.Place;
import org.rouse.site.ModbusLink.Signal;
import org.rouse.site.ModbusLink.Writing;
import org.rouse.tuples.Value;

/** Reads the cells of a row of points.csv that map a point of wired equipment. A wrong mapping throws {@link BadCell}. */
final class RegisterRow {
    static final List<String> COLUMNS = List.of(
            "register",
            "data_type",
            "scale",
            "value_offset",
            "word_order",
            "byte_order",
            "write_function",
            "tolerance",
            "feedback",
            "write_only",
            InDoubt.COLUMN,
            "restart_value",
            "signal");

    private static final int ADDRESSES = 1 << 16;
    private static final Pattern REGISTER =
            Pattern.compile("(holding|input|coil|discrete)[ :]*(0x[0-9a-f]{1,4}|[0-9]{1,5})(?: +bit ?([0-9]|1[0-5]))?");
    private static final Pattern BIT = Pattern.compile("bit ?([0-9]|1[0-5])");
    private static final Pattern FUNCTION = Pattern.compile("(?:fc ?)?0?(5|6|15|16)(?:[.,]0{1,2})?");
    /** Manuals name the bytes of a number from A, its highest, and give them in the order of the wire. */
    private static final Map<String, Order> LETTERED = Map.of(
            "abcd", new Order(false, false),
            "cdab", new Order(true, false),
            "badc", new Order(false, true),
            "dcba", new Order(true, true));

    private static final BigDecimal LARGEST_NUMBER =
            BigDecimal.TEN.pow(Limits.WHOLE_DIGITS).subtract(BigDecimal.ONE);

    private final Row row;
    private final Point point;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;

    RegisterRow(Row row, Point point, SiteFindings mistakes, SiteFindings warnings) {
        this.row = row;
        this.point = point;
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** {@code usualFunction} is that of the device's row. */
    Place read(Function usualFunction) {
        if ((!isActuator() && point.role() != Point.Role.SENSOR)
                || point.type() == Point.Type.STRING
                || point.momentary()) {
            throw new BadCell(
                    "Modbus equipment has only sensors and actuators, of numbers and booleans, and none is momentary");
        }
        Address at = address("register");
        Matcher bit = BIT.matcher(lower("data_type"));
        if (bit.matches() && !at.table().holdsBits()) {
            if (at.bit() != null && at.bit() != Integer.parseInt(bit.group(1))) {
                throw row.bad("data_type", "is another bit than the register's; give it once");
            }
            at = new Address(at.table(), at.number(), Integer.valueOf(bit.group(1)));
        }
        Format format = at.table().holdsBits() || at.bit() != null ? Format.BIT : format();
        checkFits("register", at, format);
        if (isActuator()) {
            checkWritable(at);
        }
        return new Place(
                at,
                format,
                scale(),
                optional("value_offset", isNumber(), "a boolean", () -> row.decimal("value_offset"))
                        .orElse(BigDecimal.ZERO)
                        .stripTrailingZeros(),
                order(format),
                writing(at, format, usualFunction),
                optional("signal", !isActuator(), "an actuator", this::signal).orElse(Signal.NONE));
    }

    /** An actuator's range is never wider than its register's, so that a value which does not fit gets a nok. */
    Point narrowedTo(Place place) {
        if (!isActuator() || !isNumber()) {
            return point;
        }
        BigDecimal least = valueOf(place.format().least, place);
        BigDecimal most = valueOf(place.format().most, place);
        Point narrowed = point.narrowedTo(least, most)
                .orElseThrow(() -> new BadCell("its register holds only " + least.toPlainString() + " to "
                        + most.toPlainString() + "; change min, max or initial, or else data_type or scale"));
        if (narrowed.isSpannedBy(place.writing().tolerance())) {
            mistakes.stricter()
                    .add(
                            POINTS,
                            row.line(),
                            "tolerance spans the point's whole range, so any value would pass for any command;"
                                    + " make it smaller, or set write_only");
        }
        return narrowed;
    }

    /** The function that a cell names by its number, or by {@code single} or {@code multiple}. */
    static Function function(Row row, String column) {
        String written = Spelling.folded(row.text(column));
        Matcher code = FUNCTION.matcher(written);
        if (code.matches()) {
            return code.group(1).length() == 1 ? Function.SINGLE : Function.MULTIPLE;
        }
        if (!written.equals("single") && !written.equals("multiple")) {
            throw row.bad(
                    column, "is not a function that writes: 6 or 16 for registers, and 5 or 15 for coils, in decimal");
        }
        return Function.valueOf(written.toUpperCase(Locale.ROOT));
    }

    private static BigDecimal valueOf(BigDecimal raw, Place place) {
        return raw.multiply(place.scale())
                .add(place.offset())
                .min(LARGEST_NUMBER)
                .max(LARGEST_NUMBER.negate())
                .stripTrailingZeros();
    }

    private Address address(String column) {
        Matcher register = REGISTER.matcher(Spelling.folded(row.required(column)));
        if (!register.matches()) {
            throw row.bad(
                    column,
                    "is not holding, input, coil or discrete and then an address from 0; a manual's 40001 is holding 0");
        }
        ModbusLink.Table table = ModbusLink.Table.valueOf(register.group(1).toUpperCase(Locale.ROOT));
        String digits = register.group(2);
        int number = digits.startsWith("0x") ? Integer.parseInt(digits.substring(2), 16) : Integer.parseInt(digits);
        if (digits.matches("[34][0-9]{4}")) {
            warnings.add(
                    POINTS,
                    row.line(),
                    "the address " + number
                            + " is sent as it is; a manual's 40001 is holding 0, and its 30001 is input 0");
        }
        if (register.group(3) != null && table.holdsBits()) {
            throw row.bad(column, "is one bit already; leave out 'bit'");
        }
        return new Address(table, number, register.group(3) == null ? null : Integer.valueOf(register.group(3)));
    }

    private void checkFits(String column, Address at, Format format) {
        if (at.number() + format.width > ADDRESSES) {
            throw row.bad(column, "is beyond the last address, 65535");
        }
        if (isNumber() ? at.table().holdsBits() || at.bit() != null : format.width > 1) {
            throw new BadCell(
                    "a " + point.type() + " cannot be kept in " + (isNumber() ? "one bit" : "several registers"));
        }
    }

    private void checkWritable(Address at) {
        if (at.table() == ModbusLink.Table.INPUT || at.table() == ModbusLink.Table.DISCRETE) {
            throw row.bad("register", "can only be read; an actuator is a holding register or a coil");
        }
        if (at.bit() != null) {
            throw row.bad(
                    row.has("data_type") ? "data_type" : "register",
                    "cannot be written without the register's other bits; command the whole word as a number");
        }
    }

    private Format format() {
        String written = row.has("data_type") ? lower("data_type") : Format.UINT16.toString();
        return Arrays.stream(Format.values())
                .filter(format -> format != Format.BIT && format.toString().equals(written))
                .findFirst()
                .orElseThrow(
                        () -> row.bad(
                                "data_type",
                                "is not one of uint16, int16, uint32, int32, float32, uint64, int64, float64, or bit 0 to bit 15"));
    }

    private BigDecimal scale() {
        BigDecimal scale = row.has("scale") ? row.decimal("scale").stripTrailingZeros() : BigDecimal.ONE;
        if (scale.signum() <= 0 || scale.compareTo(BigDecimal.valueOf(10_000)) > 0) {
            throw row.bad("scale", "is not above 0 and at most 10000");
        }
        return scale;
    }

    /** Makers differ in the order of words, and the wrong one is another number, so that has no default. */
    private Order order(Format format) {
        String words = Header.letters(row.text("word_order"));
        String bytes = Header.letters(row.text("byte_order"));
        Order lettered = LETTERED.getOrDefault(words, LETTERED.get(bytes));
        boolean lowByteFirst = optional("byte_order", true, "", () -> isLowFirst("byte_order", Order::lowByteFirst))
                .orElse(lettered != null && lettered.lowByteFirst());
        boolean lowWordFirst = format.width > 1
                && ((lettered != null && words.isEmpty())
                        ? lettered.lowWordFirst()
                        : isLowFirst("word_order", Order::lowWordFirst));
        Order order = new Order(lowWordFirst, lowByteFirst);
        if (format.width > 1
                && !(LETTERED.getOrDefault(words, order).equals(order)
                        && LETTERED.getOrDefault(bytes, order).equals(order))) {
            mistakes.stricter().add(POINTS, row.line(), "word_order and byte_order disagree; keep one of them");
        }
        return order;
    }

    private boolean isLowFirst(String column, Predicate<Order> inLetters) {
        String written = Header.letters(row.text(column));
        Order lettered = LETTERED.get(written);
        if (lettered == null && !written.equals("highfirst") && !written.equals("lowfirst")) {
            throw row.bad(
                    column,
                    "must be high-first or low-first, or one of ABCD, CDAB, BADC and DCBA; the equipment's manual says which");
        }
        return lettered == null ? written.equals("lowfirst") : inLetters.test(lettered);
    }

    private Writing writing(Address at, Format format, Function usual) {
        Function function = optional("write_function", isActuator(), "a sensor", () -> function(row, "write_function"))
                .orElse((format.width > 1 && usual == Function.SINGLE) ? Function.EITHER : usual);
        BigDecimal tolerance = optional(
                        "tolerance",
                        isActuator() && isNumber(),
                        "a point that is not an actuator of numbers",
                        () -> tolerance(row))
                .orElse(null);
        Address feedback = optional("feedback", isActuator(), "a sensor", () -> feedback(format))
                .filter(address -> !address.equals(at))
                .orElse(null);
        boolean writeOnly = optional("write_only", isActuator(), "a sensor", () -> row.truth("write_only"))
                .orElse(false);
        InDoubt inDoubt = optional(InDoubt.COLUMN, isActuator(), "a sensor", () -> InDoubt.read(row))
                .orElse(InDoubt.UNSAID);
        Value restartValue = optional(
                        "restart_value", isActuator(), "a sensor", () -> row.value("restart_value", point.type()))
                .orElse(null);
        // Feedback already spares the written register from being read.
        return isActuator()
                ? new Writing(function, tolerance, feedback, writeOnly && feedback == null, inDoubt, restartValue)
                : Writing.USUAL;
    }

    static BigDecimal tolerance(Row row) {
        if (row.decimal("tolerance").signum() < 0) {
            throw row.bad("tolerance", "is below zero");
        }
        return row.decimal("tolerance").stripTrailingZeros();
    }

    private Address feedback(Format format) {
        Address feedback = address("feedback");
        checkFits("feedback", feedback, format);
        return feedback;
    }

    private Signal signal() {
        List<Signal> fitting =
                isNumber() ? List.of(Signal.UPTIME, Signal.RESTARTS) : List.of(Signal.LOCAL, Signal.REMOTE);
        return fitting.stream()
                .filter(signal -> signal.name().equalsIgnoreCase(lower("signal")))
                .findFirst()
                .orElseThrow(() -> row.bad(
                        "signal",
                        "is not local or remote on a boolean, nor uptime or restarts on a number;"
                                + " if the column is only a label, rename it"));
    }

    /** Reads a column that was a label in release 0.3.0, so a stored site with anything in it must still open. */
    private <T> Optional<T> optional(String column, boolean meaningful, String otherwise, Supplier<T> reader) {
        if (!PointRow.applies(row, column, meaningful, otherwise, warnings)) {
            return Optional.empty();
        }
        return mistakes.stricter().cell(POINTS, row, () -> Optional.of(reader.get()), Optional.empty());
    }

    private boolean isActuator() {
        return point.role() == Point.Role.ACTUATOR;
    }

    private boolean isNumber() {
        return point.type() == Point.Type.NUMBER;
    }

    private String lower(String column) {
        return Spelling.folded(row.text(column));
    }
}
