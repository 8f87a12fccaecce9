package org.rouse.site;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/** Reads the cells of a row of points.csv that map a point to a JSON field. A wrong mapping throws {@link BadCell}. */
final class MqttFieldRow {
    static final String FIELD = "mqtt_field";
    private static final String COMMAND_FIELD = "mqtt_command_field";
    private static final String TRUE = "mqtt_true";
    private static final String FALSE = "mqtt_false";
    private static final String TOLERANCE = "tolerance";
    static final List<String> COLUMNS = List.of(FIELD, COMMAND_FIELD, TRUE, FALSE);

    private MqttFieldRow() {}

    static MqttLink.Field read(Row row, Point point, SiteFindings warnings) {
        boolean isActuator = point.role() == Point.Role.ACTUATOR;
        if (!isActuator && point.role() != Point.Role.SENSOR) {
            throw row.bad("role", "is neither sensor nor actuator, as a point over MQTT must be");
        }
        if (point.momentary()) {
            throw row.bad("momentary", "cannot be so over MQTT, where a command may arrive twice; empty the cell");
        }
        if (row.has(OpenPoints.COLUMN)) {
            throw row.bad(
                    OpenPoints.COLUMN, "would make timed holds, which a point over MQTT does not take; empty the cell");
        }
        Stream.concat(RegisterRow.COLUMNS.stream(), ObjectRow.COLUMNS.stream())
                .filter(column -> row.has(column) && !column.equals(TOLERANCE))
                .findFirst()
                .ifPresent(column -> {
                    throw row.bad(
                            column,
                            "is a setting of wired equipment, which a point over MQTT would ignore; empty the cell, or rename the column");
                });
        if (!isActuator && row.has(COMMAND_FIELD)) {
            throw row.bad(COMMAND_FIELD, "is for an actuator, and this is a sensor; empty the cell");
        }
        boolean hasTolerance = PointRow.applies(
                row,
                TOLERANCE,
                isActuator && point.type() == Point.Type.NUMBER,
                "a point that is no actuator of numbers",
                warnings);
        return new MqttLink.Field(
                MqttCells.path(row, FIELD),
                isActuator ? MqttCells.path(row, row.has(COMMAND_FIELD) ? COMMAND_FIELD : FIELD) : "",
                row.has(TRUE) || row.has(FALSE) ? words(row, point) : null,
                hasTolerance ? tolerance(row, point) : null);
    }

    private static BigDecimal tolerance(Row row, Point point) {
        BigDecimal tolerance = RegisterRow.tolerance(row);
        if (point.isSpannedBy(tolerance)) {
            throw row.bad(
                    TOLERANCE,
                    "spans the point's whole range, so any report would pass for any command; make it smaller");
        }
        return tolerance;
    }

    private static MqttLink.Words words(Row row, Point point) {
        if (point.type() != Point.Type.BOOLEAN) {
            throw new BadCell(TRUE + " and " + FALSE + " are for a point of the type boolean; empty them");
        }
        MqttLink.Words words = new MqttLink.Words(MqttCells.word(row, TRUE), MqttCells.word(row, FALSE));
        if (words.forTrue().equals(words.forFalse())) {
            throw row.bad(
                    FALSE, "is the same as " + TRUE + "; write the two values as the device does, such as ON and OFF");
        }
        return words;
    }
}
