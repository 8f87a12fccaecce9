package org.rouse.simulation.rooms;

import static org.rouse.scenario.Fault.Action.CUT;
import static org.rouse.scenario.Fault.Action.ISOLATE;
import static org.rouse.scenario.Fault.Action.JAM;
import static org.rouse.scenario.Fault.Action.KILL;
import static org.rouse.scenario.Fault.Action.PAUSE;
import static org.rouse.scenario.Fault.Action.WIPE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;

/** Draws what goes wrong round a room. Each seed tries a few of the kinds, so that a failing history is short. */
final class RoomFaults {
    final List<Fault> faults = new ArrayList<>();

    private final Dice dice;
    private final RoomEvents roomEvents;
    private final List<String> watched;

    RoomFaults(Dice dice, RoomSite site, RoomEvents roomEvents, RoomOperator operator) {
        this.dice = dice;
        this.roomEvents = roomEvents;
        watched = Stream.concat(site.sensors.stream(), Stream.of(RoomSite.BUTTON))
                .filter(device -> site.names(device) || device.equals(site.sensors.get(0)))
                .toList();
        List<Runnable> kinds = List.of(
                this::jamSome,
                this::jamSome,
                this::jamSome,
                () -> add(KILL, device()),
                () -> add(WIPE, device()),
                () -> operator.misdate(dice.between(1, 3), dice.pick(List.of(-90, 90, 86_400)), roomEvents.spell()),
                this::loseADevice,
                () -> add(
                        dice.pick(List.of(KILL, PAUSE, ISOLATE, JAM)), new Fault.Gateway(dice.pick(RoomSite.GATEWAYS))),
                () -> add(
                        dice.pick(List.of(KILL, KILL, PAUSE, ISOLATE, CUT)),
                        new Fault.Leader(dice.pick(site.buildings))),
                () -> add(dice.pick(List.of(KILL, KILL, PAUSE)), new Fault.AllCoordinators()),
                () -> operator.pause(dice.pick(site.buildings), roomEvents.spell()),
                () -> operator.edit(dice.chance(0.5) ? dice.pick(site.rules).name() : null, roomEvents.spell()),
                () -> operator.disable(dice.pick(site.rules).name(), roomEvents.spell()));
        dice.pick(kinds, dice.pick(List.of(0, 1, 1, 1, 1, 2, 2, 2, 3, 4))).forEach(Runnable::run);
    }

    private void jamSome() {
        for (String device : watched) {
            if (dice.chance(0.7)) {
                add(JAM, new Fault.Devices(device));
            }
        }
    }

    /** It dies with whatever it showed, and is never replaced. */
    private void loseADevice() {
        faults.add(new Fault(new Fault.At(roomEvents.spell().start()), KILL, device(), null));
    }

    private Fault.Target device() {
        return new Fault.Devices(dice.pick(watched));
    }

    private void add(Fault.Action action, Fault.Target target) {
        RoomEvents.Spell spell = roomEvents.spell();
        faults.add(new Fault(new Fault.At(spell.start()), action, target, spell.length()));
    }
}
