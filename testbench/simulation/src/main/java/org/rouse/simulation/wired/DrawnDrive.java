package org.rouse.simulation.wired;

import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.equipment.Coding;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.DrivePoint.Address;
import org.rouse.simulation.equipment.DrivePoint.Kind;
import org.rouse.simulation.equipment.DrivePoint.Rounding;
import org.rouse.simulation.equipment.DrivePoint.Table;
import org.rouse.simulation.equipment.SimulatedDrive.Habits;
import org.rouse.simulation.equipment.SimulatedDrive.Writes;

/** A random drive, and the rows that tell a site no more of it than its manual says that they must. */
final class DrawnDrive extends DrawnEquipment {
    static final String DEVICE_COLUMNS =
            "modbus_host,modbus_unit,modbus_timeout_s,modbus_largest_read,modbus_write_function,modbus_connections";
    static final String POINT_COLUMNS = "device,point,role,type,min,max,initial,register,data_type,scale,value_offset,"
            + "word_order,byte_order,tolerance,feedback,write_only,signal,in_doubt,restart_value";
    static final long SLOW_ANSWER_US = 1_200_000;

    final String host;
    final int unit;
    final Habits habits;

    String inDoubt = "";
    /** Of its outputs of numbers. */
    int restartValue;

    private final Dice dice;
    private final boolean isFunctionTold;
    private final Map<Table, Integer> nextAddresses = new EnumMap<>(Table.class);

    /** A slow drive has all its points in one run of registers, since it could not be polled otherwise. */
    DrawnDrive(Dice dice, String name, String host, int unit, boolean isSlow) {
        super(name);
        this.dice = dice;
        this.host = host;
        this.unit = unit;
        habits = new Habits(
                dice.pick(List.of(Writes.ANY, Writes.ANY, Writes.MULTIPLE, Writes.SINGLE)),
                dice.chance(0.15) && !isSlow,
                (dice.chance(0.2) && !isSlow) ? 0.1 : 0,
                (dice.chance(0.2) && !isSlow) ? 4 : 125,
                isSlow ? SLOW_ANSWER_US : dice.pick(List.of(2_000L, 10_000L, 25_000L)));
        isFunctionTold = habits.writes() != Writes.ANY && dice.chance(0.3);
        initial = dice.pick(List.of(0.0, 25.0));
        addNumber("speed");
        if (dice.chance(0.4)) {
            addNumber("setpoint");
        }
        if (dice.chance(0.6) && !isSlow) {
            addOutput("run", Table.COIL, Table.DISCRETE, Coding.PLAIN, Rounding.NONE);
        }
        Coding sensed = coding(true);
        Address at = place(Table.INPUT, sensed);
        points.add(new DrivePoint("load", Kind.SENSOR, at, at, sensed, Rounding.NONE));
        if (dice.chance(0.5)) {
            Kind kind = dice.pick(List.of(Kind.UPTIME, Kind.RESTARTS));
            points.add(DrivePoint.plain(
                    "boot", kind, readTable(), place(readTable(), Coding.PLAIN).number()));
        }
        if (dice.chance(0.3) && !isSlow) {
            points.add(DrivePoint.plain(
                    "hand",
                    Kind.LOCAL,
                    Table.DISCRETE,
                    place(Table.DISCRETE, Coding.PLAIN).number()));
        }
    }

    void drawRecovery(Dice own) {
        inDoubt = own.pick(List.of("", "wait", "write"));
        restartValue = own.chance(0.3) ? 14 : 0;
    }

    boolean waitsInDoubt() {
        return !inDoubt.equals("write");
    }

    boolean isSlow() {
        return habits.answerUs() == SLOW_ANSWER_US;
    }

    /** How far the point may stand from a command. */
    static double slack(DrivePoint point) {
        return switch (point.rounding()) {
            case NONE -> 0;
            case LAST_PLACE ->
                point.coding().type().isFloat() ? 0 : point.coding().scale();
            case WHOLE -> 0.5;
        };
    }

    String deviceCells(int connections) {
        return String.join(
                ",",
                host,
                Integer.toString(unit),
                isSlow() ? "2.5" : "",
                habits.largestRead() < 125 ? Integer.toString(habits.largestRead()) : "",
                !isFunctionTold ? "" : habits.writes() == Writes.SINGLE ? "6" : "16",
                connections > 1 ? Integer.toString(connections) : "");
    }

    String row(DrivePoint point) {
        boolean isOutput = point.kind() == Kind.OUTPUT;
        Coding coding = point.coding();
        Address shownAt = point.shownAt();
        return String.join(
                ",",
                name,
                point.name(),
                isOutput ? "actuator" : "sensor",
                point.isBoolean() ? "boolean" : "number",
                !isOutput ? ",," : point.isBoolean() ? ",,no" : "0,100," + initial,
                text(point.at()),
                point.isBoolean() ? "" : word(coding.type()),
                BigDecimal.valueOf(coding.scale()).toPlainString(),
                coding.offset() == 0 ? "" : Double.toString(coding.offset()),
                coding.lowWordFirst() ? "low-first" : "high-first",
                coding.lowByteFirst() ? "low-first" : "",
                point.rounding() == Rounding.WHOLE ? "0.5" : "",
                shownAt == null || shownAt.equals(point.at()) ? "" : text(shownAt),
                shownAt == null ? "yes" : "",
                isOutput || point.kind() == Kind.SENSOR ? "" : word(point.kind()),
                isOutput ? inDoubt : "",
                isOutput && !point.isBoolean() && restartValue != 0 ? Integer.toString(restartValue) : "");
    }

    private void addNumber(String point) {
        Coding coding = coding(habits.writes() != Writes.SINGLE);
        boolean hasFractions = coding.type().isFloat() || coding.scale() < 1;
        Rounding rounding = hasFractions
                ? dice.pick(List.of(Rounding.NONE, Rounding.NONE, Rounding.LAST_PLACE, Rounding.WHOLE))
                : Rounding.NONE;
        addOutput(point, Table.HOLDING, readTable(), coding, rounding);
    }

    /** The first output can always be read, so that a restart or a person leaves a trace. */
    private void addOutput(String point, Table table, Table feedbackTable, Coding coding, Rounding rounding) {
        Address at = place(table, coding);
        int form = isSlow() ? 9 : dice.between(points.isEmpty() ? 1 : 0, 5);
        Address shownAt = form == 0 ? null : form == 1 ? place(feedbackTable, coding) : at;
        points.add(new DrivePoint(point, Kind.OUTPUT, at, shownAt, coding, rounding));
    }

    private Coding coding(boolean mayBeWide) {
        Coding.Type type = dice.pick(
                mayBeWide && dice.chance(0.5)
                        ? List.of(Coding.Type.values())
                        : List.of(Coding.Type.UINT16, Coding.Type.INT16));
        return type.isFloat()
                ? new Coding(type, 1, 0, dice.chance(0.5), dice.chance(0.2))
                : new Coding(
                        type,
                        dice.pick(List.of(1.0, 0.1, 0.1, 0.01)),
                        dice.chance(0.2) ? -40 : 0,
                        dice.chance(0.5),
                        dice.chance(0.2));
    }

    private Table readTable() {
        return isSlow() ? Table.HOLDING : Table.INPUT;
    }

    private Address place(Table wanted, Coding coding) {
        Table table = isSlow() ? Table.HOLDING : wanted;
        int number = nextAddresses.getOrDefault(table, 0) + ((dice.chance(0.25) && !isSlow()) ? 7 : 0);
        nextAddresses.put(table, number + coding.type().width);
        return new Address(table, number);
    }

    private static String text(Address address) {
        return word(address.table()) + " " + address.number();
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
