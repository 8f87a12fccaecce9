package org.rouse.simulation.wired;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.equipment.DrivePoint;

/** Trials of a plant room that has come to rest. Nothing else ails it then, so they demand more than a judge of random faults can. */
final class PlantDrills {
    private static final long IDLE_US = 20_000_000;
    /** Two dead units are meant to have a quarter of the line, and a time-out may lie across each end of the trial. */
    private static final long MOST_WASTED_US = IDLE_US / 4 + 2_000_000;
    /** An override may show for the length of one request. */
    private static final long LOOK_EVERY_US = 10_000;

    private static final long WATCH_US = 3_000_000;

    private final PlantRun plant;
    private final Set<String> findings = new TreeSet<>();

    private PlantDrills(PlantRun plant) {
        this.plant = plant;
    }

    static List<String> findings(PlantRun plant) {
        PlantDrills drills = new PlantDrills(plant);
        if (!plant.room.dead.isEmpty()) {
            drills.deadUnitsLeaveTheLineFree();
        }
        plant.room.drives.stream()
                .filter(drive -> drive.point(DrivePoint.Kind.RESTARTS) != null)
                .findFirst()
                .ifPresent(drills::aCountedRestartIsNeverAnOverride);
        return List.copyOf(drills.findings);
    }

    private void deadUnitsLeaveTheLineFree() {
        Map<String, Long> beforeUs = new TreeMap<>();
        plant.bridges.forEach((host, bridge) -> beforeUs.put(host, bridge.wastedUs()));
        plant.clock.advance(IDLE_US);
        plant.bridges.forEach((host, bridge) -> {
            long wastedUs = bridge.wastedUs() - beforeUs.getOrDefault(host, 0L);
            if (wastedUs > MOST_WASTED_US) {
                findings.add("line-is-free: dead units held " + host + " for " + OutputJudge.seconds(wastedUs) + " of "
                        + OutputJudge.seconds(IDLE_US));
            }
        });
    }

    /** The second restart is one that only the gateway's file can show. */
    private void aCountedRestartIsNeverAnOverride(DrawnDrive drive) {
        restart(drive);
        watch(drive);
        plant.clock.advance(Calm.ACTION_US);
        plant.site.campus().fault(Target.GATEWAY, PlantRoom.GATEWAY, Action.KILL, true);
        restart(drive);
        plant.site.campus().fault(Target.GATEWAY, PlantRoom.GATEWAY, Action.KILL, false);
        plant.clock.advance(WATCH_US);
        watch(drive);
    }

    private void restart(DrawnDrive drive) {
        plant.tell("DRILL: " + drive.name + " restarts");
        plant.drive(drive).cutPower(true);
        plant.drive(drive).cutPower(false);
    }

    private void watch(DrawnDrive drive) {
        Inspect.Builder list =
                Inspect.newBuilder().setView(Inspect.View.DEVICES).setLimit(100);
        for (long watchedUs = 0; watchedUs < WATCH_US; watchedUs += LOOK_EVERY_US) {
            plant.ask(ShardRequest.newBuilder().setInspect(list), reply -> {
                if (reply.getInspection().getDevicesList().stream()
                        .anyMatch(row -> row.getName().equals(drive.name)
                                && row.getHealth().equals("override"))) {
                    findings.add("no-false-override: " + drive.name
                            + " showed override after a restart that it had counted");
                }
            });
            plant.clock.advance(LOOK_EVERY_US);
        }
    }
}
