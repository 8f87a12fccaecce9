package org.rouse.simulation.equipment;

import org.jspecify.annotations.Nullable;

/**
 * One thing that a drive can be told, or tells. A boolean is 0 or 1.
 *
 * @param at where it is written, or read if it is no output
 * @param shownAt where an output is read. If that is elsewhere or nowhere, the written register clears itself.
 */
public record DrivePoint(
        String name, Kind kind, Address at, @Nullable Address shownAt, Coding coding, Rounding rounding) {
    /** What the point is for. */
    public enum Kind {
        OUTPUT,
        SENSOR,
        UPTIME,
        RESTARTS,
        LOCAL
    }

    /** The four address spaces of Modbus. */
    public enum Table {
        COIL,
        DISCRETE,
        HOLDING,
        INPUT;

        public boolean holdsBits() {
            return this == COIL || this == DISCRETE;
        }
    }

    /** The first register of a value. */
    public record Address(Table table, int number) {}

    /** What a drive makes of a value that it is written. */
    public enum Rounding {
        NONE,
        /** It keeps tenths in a float32, or an even number of steps in an integer. */
        LAST_PLACE,
        /** It keeps whole numbers, which the site must allow for with a tolerance. */
        WHOLE;

        double apply(double value, Coding coding) {
            return switch (this) {
                case NONE -> value;
                case LAST_PLACE ->
                    coding.type().isFloat()
                            ? Math.round(value * 10) * 0.1f
                            : (Math.round((value - coding.offset()) / coding.scale()) & ~1L) * coding.scale()
                                    + coding.offset();
                case WHOLE -> Math.rint(value);
            };
        }
    }

    public static DrivePoint plain(String name, Kind kind, Table table, int number) {
        Address at = new Address(table, number);
        return new DrivePoint(name, kind, at, at, Coding.PLAIN, Rounding.NONE);
    }

    public boolean isBoolean() {
        return at.table.holdsBits();
    }

    int width() {
        return coding.type().width;
    }
}
