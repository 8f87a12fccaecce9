package org.rouse.site;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the cells of a row of points.csv that map a point to a BACnet object. A wrong mapping throws {@link BadCell}. */
final class ObjectRow {
    static final String OBJECT = "bacnet_object";
    private static final String COMMANDABLE = "commandable";
    private static final String TOLERANCE = "tolerance";
    static final List<String> COLUMNS = List.of(OBJECT, COMMANDABLE, OpenPoints.COLUMN);

    private static final Pattern WRITTEN = Pattern.compile("([^0-9]*[a-zA-Z])(?:[\\h:,_]*|-)([0-9]{1,7})");
    private static final BigDecimal MOST_STATES = new BigDecimal("4294967295");

    private final Row row;
    private final Point point;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;

    ObjectRow(Row row, Point point, SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes;
        this.row = row;
        this.point = point;
        this.warnings = warnings;
    }

    BacnetLink.Mapped read() {
        boolean isActuator = point.role() == Point.Role.ACTUATOR;
        if (!isActuator && point.role() != Point.Role.SENSOR) {
            throw row.bad("role", "is neither sensor nor actuator, as a BACnet object must be");
        }
        for (String column : RegisterRow.COLUMNS) {
            if (row.has(column) && !column.equals(TOLERANCE) && !column.equals(InDoubt.COLUMN)) {
                throw row.bad(
                        column,
                        "is a setting of Modbus, which a BACnet object would ignore; empty the cell, or rename the column");
            }
        }
        Matcher written = WRITTEN.matcher(row.required(OBJECT));
        BacnetType type = written.matches() ? BacnetType.named(written.group(1)).orElse(null) : null;
        if (type == null || Integer.parseInt(written.group(2)) > BacnetLink.LAST_INSTANCE) {
            throw row.bad(
                    OBJECT,
                    "is not an analog, binary or multi-state object and its number, such as analog-output 3 or AO3");
        }
        Point.Type holds = type.isBinary() ? Point.Type.BOOLEAN : Point.Type.NUMBER;
        if (point.type() != holds) {
            throw row.bad("type", "does not fit the object " + type + "; write " + holds);
        }
        if (isActuator && type.isInput()) {
            throw row.bad(OBJECT, "is an input, which cannot be commanded; make the point a sensor");
        }
        boolean commandable = isActuator && (!row.has(COMMANDABLE) || row.truth(COMMANDABLE));
        if (isActuator && !commandable && type.isOutput()) {
            throw row.bad(COMMANDABLE, "cannot be so, since every BACnet output has a priority array; empty the cell");
        }
        boolean hasTolerance = PointRow.applies(
                row, TOLERANCE, isActuator && type.isAnalog(), "a point that is no analog actuator", warnings);
        boolean saysInDoubt = PointRow.applies(
                row, InDoubt.COLUMN, isActuator && !commandable, "a sensor or a commandable object", warnings);
        return new BacnetLink.Mapped(
                type,
                Integer.parseInt(written.group(2)),
                commandable,
                hasTolerance ? RegisterRow.tolerance(row) : null,
                saysInDoubt
                        ? mistakes.stricter().cell(SiteFiles.POINTS, row, () -> InDoubt.read(row), InDoubt.UNSAID)
                        : InDoubt.UNSAID);
    }

    /** The point with a range that its object can hold. */
    Point narrowedTo(BacnetLink.Mapped object) {
        if (point.role() != Point.Role.ACTUATOR || object.type().isBinary()) {
            return point;
        }
        BigDecimal least = object.type().isAnalog() ? ModbusLink.Format.FLOAT32.least : BigDecimal.ONE;
        BigDecimal most = object.type().isAnalog() ? ModbusLink.Format.FLOAT32.most : MOST_STATES;
        Point narrowed = point.narrowedTo(least, most)
                .orElseThrow(() -> new BadCell("its object holds only " + least.toPlainString() + " to "
                        + most.toPlainString() + "; change min, max or initial"));
        if (narrowed.isSpannedBy(object.tolerance())) {
            throw row.bad(
                    TOLERANCE,
                    "spans the point's whole range, so any value would pass for any command; make it smaller");
        }
        return narrowed;
    }
}
