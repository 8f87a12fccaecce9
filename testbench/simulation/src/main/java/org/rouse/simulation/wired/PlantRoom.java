package org.rouse.simulation.wired;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.SimulatedBridge;
import org.rouse.simulation.equipment.SimulatedBridge.Absence;
import org.rouse.site.SiteFiles;

/** A random site of one cell: drives behind one or two bridges or else BACnet controllers, and on the radio a damper and a smoke detector. */
final class PlantRoom {
    static final String BUILDING = "b";
    static final String GATEWAY = "b/gw";
    static final String DAMPER = "b/damper";
    static final String SMOKE = "b/smoke";

    private static final long DEAD_UNIT_HOLDS_THE_LINE_US = 1_000_000;
    private static final long ACKNOWLEDGED_WRITE_US = 400_000;

    final Map<String, SimulatedBridge.Habits> bridges = new LinkedHashMap<>();
    final List<DrawnDrive> drives = new ArrayList<>();
    /** Units that the site lists and that never answer. */
    final List<DrawnDrive> dead = new ArrayList<>();

    final List<DrawnController> controllers = new ArrayList<>();

    final int coordinators;
    private final boolean hasBackup;

    PlantRoom(Dice dice, WiredSoak.Bus bus) {
        coordinators = dice.chance(0.15) ? 3 : 1;
        hasBackup = dice.chance(0.2);
        if (bus == WiredSoak.Bus.BACNET) {
            IntStream.rangeClosed(1, dice.between(1, 3))
                    .forEach(number -> controllers.add(new DrawnController(dice, number)));
        } else {
            drawDrives(dice);
        }
    }

    List<DrawnEquipment> equipment() {
        return Stream.<DrawnEquipment>concat(drives.stream(), controllers.stream())
                .toList();
    }

    private void drawDrives(Dice dice) {
        for (int count = dice.chance(0.25) ? 2 : 1; count > 0; count--) {
            String host = "bridge-" + count;
            bridges.put(
                    host,
                    new SimulatedBridge.Habits(
                            dice.pick(List.of(1, 1, 2, 4)), dice.chance(0.2), dice.pick(List.of(Absence.values()))));
            boolean isSlow = dice.chance(0.05);
            int units = isSlow ? 1 : dice.pick(List.of(1, 1, 2, 3));
            for (int unit = 1; unit <= units; unit++) {
                drives.add(new DrawnDrive(dice, "b/fan-" + (drives.size() + 1), host, unit, isSlow));
            }
            for (int unit = 9; !isSlow && unit < 11 && dice.chance(0.25); unit++) {
                dead.add(new DrawnDrive(dice, "b/dead-" + (dead.size() + 1), host, unit, false));
            }
        }
    }

    /**
     * The longest that the drive's line may take over a write and the readings round it. Each request may wait for one of every other unit, and a
     * unit that has died holds the line for a time-out, twice.
     */
    long writeUs(DrawnDrive drive) {
        List<DrawnDrive> neighbours =
                drives.stream().filter(other -> other.host.equals(drive.host)).toList();
        long turnUs = neighbours.stream()
                .mapToLong(other -> other.habits.answerUs() + 2_000)
                .sum();
        long requests = drive.isSlow() ? 5 : 3L * drive.points.size();
        boolean mayWaitForTheDead =
                neighbours.size() > 1 || dead.stream().anyMatch(other -> other.host.equals(drive.host));
        return requests * turnUs
                + (drive.habits.acknowledges() || drive.habits.busyShare() > 0
                        ? drive.outputs().size() * ACKNOWLEDGED_WRITE_US
                        : 0)
                + (mayWaitForTheDead ? 2 * DEAD_UNIT_HOLDS_THE_LINE_US : 0);
    }

    SiteFiles files() {
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,"
                + (controllers.isEmpty() ? DrawnDrive.DEVICE_COLUMNS : DrawnController.DEVICE_COLUMNS) + "\n");
        StringBuilder points = new StringBuilder(
                (controllers.isEmpty() ? DrawnDrive.POINT_COLUMNS : DrawnController.POINT_COLUMNS) + "\n");
        devices.append(DAMPER + "," + GATEWAY + ",1,yes\n" + SMOKE + "," + GATEWAY + ",1,yes\n");
        points.append(DAMPER + ",position,actuator,number,0,100,0\n" + SMOKE + ",alarm,sensor,boolean,,,no\n");
        for (List<DrawnDrive> some : List.of(drives, dead)) {
            for (DrawnDrive drive : some) {
                int connections = requireNonNull(bridges.get(drive.host)).connections();
                devices.append(drive.name + "," + GATEWAY + ",,," + drive.deviceCells(connections) + "\n");
                for (DrivePoint point : drive.points) {
                    points.append(drive.row(point)).append('\n');
                }
            }
        }
        for (DrawnController controller : controllers) {
            devices.append(controller.name + "," + GATEWAY + ",,," + controller.deviceCells() + "\n");
            points.append(controller.pointRows());
        }
        return SiteFiles.of(Map.of(
                "gateways.csv",
                hasBackup ? "gateway,backup\n" + GATEWAY + ",b/spare\nb/spare,\n" : "gateway\n" + GATEWAY + "\n",
                "devices.csv",
                devices.toString(),
                "points.csv",
                points.toString(),
                "rules/smoke.rules",
                """
                rule smoke; priority safety; when; rd b/smoke ("alarm", true)
                do; hold b/fan-1 ("speed", 0); hold b/damper ("position", 0); end
                rule clear; priority safety; when; rd b/smoke ("alarm", false)
                do; release b/fan-1 ("speed") as smoke; release b/damper ("position") as smoke; end
                """));
    }
}
