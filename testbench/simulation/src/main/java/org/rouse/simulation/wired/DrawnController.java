package org.rouse.simulation.wired;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.NetworkAddress;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.equipment.Coding;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.SimulatedController.Habits;
import org.rouse.simulation.equipment.SimulatedController.Support;
import org.rouse.simulation.equipment.SimulatedObject;
import org.rouse.site.BacnetType;
import org.rouse.site.UdpAddress;

/** A random BACnet controller, and its rows, which say nothing of its habits. */
final class DrawnController extends DrawnEquipment {
    static final String DEVICE_COLUMNS = "bacnet_device,bacnet_host,bacnet_network,bacnet_mac,bacnet_slots";
    static final String POINT_COLUMNS = "device,point,role,type,min,max,initial,bacnet_object";

    private static final List<Integer> USUAL_SLOTS = List.of(13, 12, 11, 10, 9);
    private static final long TIMEOUT_US = 1_000_000;

    final int device;
    final BacnetAddress address;
    final Habits habits;
    /** By level, that of the base value first. */
    final List<Integer> slots;

    final List<SimulatedObject> objects = new ArrayList<>();

    private final boolean isSought;
    private final boolean hasInitialValues;

    DrawnController(Dice dice, int number) {
        super("b/fan-" + number);
        device = 1_000 * number;
        boolean isRouted = dice.chance(0.4);
        address = new BacnetAddress(
                new UdpAddress("10.0.0." + (isRouted ? 100 : number), UdpAddress.BACNET_PORT),
                isRouted
                        ? new NetworkAddress(2_001, ByteString.copyFrom(new byte[] {(byte) number}))
                        : NetworkAddress.LOCAL);
        List<Support> support = List.of(
                Support.SERVES, Support.SERVES, Support.SERVES, Support.SERVES, Support.REJECTS, Support.IGNORES);
        int largest = dice.pick(isRouted ? List.of(128, 206, 480) : List.of(480, Apdu.LARGEST_BYTES));
        habits = new Habits(
                dice.pick(support),
                dice.pick(support),
                dice.pick(List.of(2, 100, 100)),
                dice.chance(0.3) ? Apdu.LARGEST_BYTES : largest,
                largest,
                dice.chance(0.5),
                dice.chance(0.3),
                dice.chance(0.3) ? 0.1 : 0,
                isRouted ? 15_000 : 2_000);
        slots = dice.pick(List.of(
                USUAL_SLOTS,
                USUAL_SLOTS,
                List.of(16, 14, 14, 9, 9),
                List.of(12, 12, 12, 12, 12),
                anySlots(dice),
                anySlots(dice),
                anySlots(dice)));
        isSought = dice.chance(0.3);
        hasInitialValues = dice.chance(0.6);
        initial = hasInitialValues ? 25 : 0;
        add("speed", BacnetType.ANALOG_OUTPUT);
        if (dice.chance(0.4)) {
            add("setpoint", BacnetType.ANALOG_VALUE);
        }
        if (dice.chance(0.6)) {
            add("run", dice.pick(List.of(BacnetType.BINARY_OUTPUT, BacnetType.BINARY_VALUE)));
        }
        add("load", BacnetType.ANALOG_INPUT);
        for (int more = dice.pick(List.of(0, 3, 12)); more > 0; more--) {
            add(
                    "more-" + more,
                    dice.pick(List.of(BacnetType.ANALOG_INPUT, BacnetType.BINARY_INPUT, BacnetType.MULTI_STATE_INPUT)));
        }
    }

    /** The longest that a write and the readings round it may take. A subscription that is ignored holds them up for a time-out. */
    long writeUs() {
        return 5L * points.size() * (habits.answerUs() + 1_000)
                + (habits.subscribes() == Support.IGNORES ? TIMEOUT_US : 0);
    }

    /** How long a gateway that has just started may take to find it, and to learn what it ignores. */
    long learningUs() {
        return (isSought ? TIMEOUT_US : 0) + (habits.readsMany() == Support.IGNORES ? 3 * TIMEOUT_US : 0);
    }

    String deviceCells() {
        String where = isSought
                ? ",,"
                : address.host() + ","
                        + (address.isRouted()
                                ? address.behind().network() + ","
                                        + address.behind().macText()
                                : ",");
        return device + "," + where + ","
                + (slots.equals(USUAL_SLOTS)
                        ? ""
                        : slots.stream().map(String::valueOf).collect(Collectors.joining(" ")));
    }

    String pointRows() {
        StringBuilder rows = new StringBuilder();
        for (int index = 0; index < points.size(); index++) {
            DrivePoint point = points.get(index);
            boolean isOutput = point.kind() == DrivePoint.Kind.OUTPUT;
            rows.append(String.join(
                    ",",
                    name,
                    point.name(),
                    isOutput ? "actuator" : "sensor",
                    point.isBoolean() ? "boolean,," : "number,0,100",
                    isOutput && hasInitialValues ? (point.isBoolean() ? "no" : "" + initial) : "",
                    objects.get(index).id + "\n"));
        }
        return rows.toString();
    }

    /** Any map that a site may have: slot 6 is the controller's. */
    private static List<Integer> anySlots(Dice dice) {
        return Stream.generate(() -> dice.between(1, 16))
                .filter(slot -> slot != 6)
                .limit(USUAL_SLOTS.size())
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** The plant's clients know a point by the register that it would have in a drive. */
    private void add(String point, BacnetType type) {
        objects.add(new SimulatedObject(point, type, points.size(), !type.isInput()));
        DrivePoint.Address at =
                new DrivePoint.Address(type.isBinary() ? DrivePoint.Table.COIL : DrivePoint.Table.HOLDING, 0);
        points.add(new DrivePoint(
                point,
                type.isInput() ? DrivePoint.Kind.SENSOR : DrivePoint.Kind.OUTPUT,
                at,
                at,
                new Coding(Coding.Type.FLOAT32, 1, 0, false, false),
                DrivePoint.Rounding.NONE));
    }
}
