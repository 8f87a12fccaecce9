package org.rouse.simulation.wired;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedDrive.Ailment;
import org.rouse.simulation.play.Play;
import org.rouse.simulation.wired.PlantHistory.Trouble;
import org.rouse.simulation.wired.PlantHistory.Trouble.Kind;

/** Plans what goes wrong in a plant room. Most faults begin within moments of a request, where they find a part half done. */
final class PlantFaults {
    private final PlantRun plant;
    private final Dice dice;
    private final List<Long> requestsUs;
    private int count;

    PlantFaults(PlantRun plant, Dice dice, List<Long> requestsUs) {
        this.plant = plant;
        this.dice = dice;
        this.requestsUs = requestsUs;
    }

    int count() {
        return count;
    }

    void plan() {
        for (int left = dice.pick(List.of(0, 1, 1, 2, 2, 3, 4, 6)); left > 0; left--) {
            count++;
            DrawnEquipment drive = dice.pick(plant.room.equipment());
            switch (dice.between(0, 11)) {
                case 0, 1, 2 -> ailment(drive);
                case 3, 4 -> {
                    if (drive instanceof DrawnDrive unit) {
                        powerCut(unit);
                    } else {
                        restart(drive);
                    }
                }
                case 5, 6 -> {
                    if (drive instanceof DrawnDrive unit) {
                        panel(unit);
                    } else {
                        outrank((DrawnController) drive);
                    }
                }
                case 7 ->
                    strike(Kind.HUNG_DISK, null, "the gateway's disk hangs", plant.site.disk(PlantRoom.GATEWAY)::hang);
                case 8, 9 -> node(Target.GATEWAY, PlantRoom.GATEWAY);
                case 10 -> node(Target.COORDINATOR, Play.coordinator(dice.between(1, plant.room.coordinators)));
                default -> rarity(drive);
            }
        }
    }

    /** In some rooms the gateway dies as a start arrives, and a person stops the output before it is back. */
    void planADeathAtAStart(Dice own, long untilUs) {
        long fromUs = own.chance(0.3) ? own.pick(requestsUs) : untilUs;
        long lastsUs = 1_000L * own.between(200, 8_000);
        PlantHistory history = plant.history;
        plant.onWrite = move -> {
            long nowUs = move.atUs();
            Boolean isReadable = history.waiting.get(move.output());
            if (isReadable == null
                    || nowUs < fromUs
                    || nowUs >= untilUs
                    || move.stands() == 0
                    || (isReadable && history.standsAt(move.output(), nowUs) != 0)
                    || history.troubles.stream()
                            .anyMatch(other -> other.touches(move.output().device(), nowUs, nowUs))) {
                return;
            }
            plant.onWrite = later -> {};
            count++;
            history.unsavedStarts.add(move);
            history.deathsUs.add(nowUs);
            history.troubles.add(new Trouble(Kind.INTERFERENCE, move.output().device(), nowUs, nowUs + lastsUs));
            strike(new Trouble(Kind.OUTAGE, null, nowUs, nowUs + lastsUs), "the gateway dies at a start", begins -> {
                plant.site.campus().fault(Target.GATEWAY, PlantRoom.GATEWAY, Action.KILL, begins);
                if (begins && isReadable) {
                    plant.room.drives.stream()
                            .filter(drive -> drive.name.equals(move.output().device()))
                            .forEach(drive ->
                                    plant.drive(drive).set(move.output().point(), 0));
                }
            });
        };
    }

    private void ailment(DrawnEquipment drive) {
        Ailment ailment = dice.pick(List.of(Ailment.values()));
        Kind kind = ailment == Ailment.IGNORES_WRITES ? Kind.INTERFERENCE : Kind.OUTAGE;
        Trouble trouble = strike(kind, drive.name, drive.name + " " + ailment, begins -> plant.drive(drive)
                .ail(ailment, begins));
        // A unit that answers late keeps its whole line waiting, past the time-out of the requests behind it.
        if (ailment == Ailment.LATE && drive instanceof DrawnDrive unit) {
            plant.room.drives.stream()
                    .filter(other -> other.host.equals(unit.host) && !other.equals(drive))
                    .forEach(other -> plant.history.troubles.add(
                            new Trouble(Kind.OUTAGE, other.name, trouble.fromUs(), trouble.toUs())));
        }
    }

    private void powerCut(DrawnDrive drive) {
        boolean isSignalled =
                drive.point(DrivePoint.Kind.UPTIME) != null || drive.point(DrivePoint.Kind.RESTARTS) != null;
        strike(
                isSignalled ? Kind.SIGNALLED_RESTART : Kind.INTERFERENCE,
                drive.name,
                drive.name + " loses power",
                begins -> {
                    plant.history.handBacks.add(new PlantHistory.HandBack(drive.name, plant.clock.nowUs()));
                    plant.drive(drive).cutPower(begins);
                });
    }

    private void panel(DrawnDrive drive) {
        DrivePoint speed = drive.outputs().get(0);
        DrivePoint hand = dice.chance(0.7) ? drive.point(DrivePoint.Kind.LOCAL) : null;
        double value = 10 + 20 * dice.between(0, 4);
        long fromUs = moment();
        Trouble trouble =
                new Trouble(Kind.INTERFERENCE, drive.name, fromUs, hand == null ? fromUs : fromUs + lastsUs());
        strike(trouble, "a person is at the panel of " + drive.name, begins -> {
            if (hand != null && begins) {
                plant.takeOver(drive, hand, 1);
            } else if (hand != null) {
                plant.endLocalControl(drive, hand);
            }
            if (begins) {
                plant.takeOver(drive, speed, value);
            }
        });
    }

    /** A controller that has lost its slots is written again, and shows no override. */
    private void restart(DrawnEquipment controller) {
        Trouble cut = strike(
                Kind.OUTAGE, controller.name, controller.name + " loses power", plant.drive(controller)::cutPower);
        plant.history.troubles.add(
                new Trouble(Kind.OUTAGE, controller.name, cut.toUs(), cut.toUs() + SimulatedController.BOOT_US));
    }

    private void outrank(DrawnController controller) {
        int slot = dice.pick(List.of(
                1,
                2,
                SimulatedController.OPERATOR_SLOT,
                SimulatedController.OPERATOR_SLOT,
                dice.pick(controller.slots),
                controller.slots.get(0)));
        Double value = 10.0 + 20 * dice.between(0, 4);
        long fromUs = moment();
        Trouble trouble = new Trouble(Kind.INTERFERENCE, controller.name, fromUs, fromUs + lastsUs());
        strike(trouble, "somebody has slot " + slot + " of " + controller.name, begins -> {
            if (begins) {
                plant.history.foreignCommands.add(new PlantHistory.ForeignCommand(slot, trouble));
            }
            plant.controller(controller).command("speed", slot, begins ? value : null);
        });
    }

    private void node(Target target, String name) {
        Action action = dice.pick(List.of(Action.KILL, Action.KILL, Action.PAUSE, Action.ISOLATE));
        Trouble trouble = strike(Kind.OUTAGE, null, name + " " + action, begins -> plant.site
                .campus()
                .fault(target, name, action, begins));
        if (target == Target.GATEWAY && action == Action.KILL) {
            plant.history.deathsUs.add(trouble.fromUs());
        }
    }

    private void rarity(DrawnEquipment equipment) {
        if (dice.chance(0.5) && equipment instanceof DrawnDrive drive) {
            long atUs = moment();
            strike(
                    new Trouble(Kind.OUTAGE, null, atUs, atUs),
                    drive.host + " drops its connections",
                    begins -> requireNonNull(plant.bridges.get(drive.host)).dropConnections());
            return;
        }
        strike(Kind.WIPE, null, "the gateway loses its files", begins -> {
            plant.site.campus().fault(Target.GATEWAY, PlantRoom.GATEWAY, Action.KILL, begins);
            if (begins) {
                plant.site.disk(PlantRoom.GATEWAY).wipe();
            }
        });
    }

    private Trouble strike(Kind kind, @Nullable String device, String what, Consumer<Boolean> effect) {
        long fromUs = moment();
        Trouble trouble = new Trouble(kind, device, fromUs, fromUs + lastsUs());
        strike(trouble, what, effect);
        return trouble;
    }

    private void strike(Trouble trouble, String what, Consumer<Boolean> effect) {
        plant.history.troubles.add(trouble);
        plant.at(trouble.fromUs(), () -> {
            plant.tell("FAULT: " + what);
            effect.accept(true);
        });
        plant.at(trouble.toUs() + 1, () -> {
            plant.tell("OVER: " + what);
            effect.accept(false);
        });
    }

    private long moment() {
        return dice.pick(requestsUs) + (long) dice.exponential(dice.pick(List.of(30_000, 150_000, 2_000_000)));
    }

    private long lastsUs() {
        return 1_000L * dice.pick(List.of(dice.between(5, 400), dice.between(400, 4_000), dice.between(4_000, 16_000)));
    }
}
