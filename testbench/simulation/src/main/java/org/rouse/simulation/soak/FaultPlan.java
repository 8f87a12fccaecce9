package org.rouse.simulation.soak;

import static org.rouse.scenario.Fault.Action.ISOLATE;
import static org.rouse.scenario.Fault.Action.JAM;
import static org.rouse.scenario.Fault.Action.KILL;
import static org.rouse.scenario.Fault.Action.OVERRIDE;
import static org.rouse.scenario.Fault.Action.PAUSE;
import static org.rouse.scenario.Fault.Action.ROLLBACK;
import static org.rouse.scenario.Fault.Action.WIPE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rouse.rules.Rule;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;

/** Draws the faults that a scenario file can name. Each seed tries some of the kinds, so that none drowns the rest. */
final class FaultPlan {
    private final Dice dice;
    private final RandomSite randomSite;
    private final List<Rule> rules;
    private final Moments moments;
    private final Victims victims;
    private final List<Fault> faults = new ArrayList<>();

    FaultPlan(RandomSite randomSite, List<Rule> rules, Moments moments, Victims victims) {
        this.dice = moments.dice();
        this.randomSite = randomSite;
        this.rules = rules;
        this.moments = moments;
        this.victims = victims;
    }

    List<Fault> draw() {
        List<Runnable> kinds = List.of(
                () -> add(KILL, coordinator()),
                () -> add(PAUSE, coordinator()),
                () -> add(ISOLATE, coordinator()),
                () -> add(KILL, victims.anyMayStop() ? new Fault.AllCoordinators() : coordinator()),
                () -> add(Fault.Action.CUT, coordinator()),
                () -> add(Fault.Action.SLOW, coordinator()),
                () -> add(Fault.Action.SLOW_DISK, coordinator()),
                () -> loseDisk(WIPE),
                () -> loseDisk(ROLLBACK),
                () -> add(KILL, gateway()),
                () -> add(PAUSE, gateway()),
                () -> add(ISOLATE, gateway()),
                () -> add(JAM, gateway()),
                () -> add(KILL, devices()),
                () -> add(WIPE, devices()),
                () -> add(JAM, devices()),
                () -> add(
                        randomSite.wordy
                                ? dice.pick(List.of(OVERRIDE, Fault.Action.FAULT, Fault.Action.LOW_BATTERY))
                                : OVERRIDE,
                        devices()));
        int most = dice.pick(List.of(1, 2, 4));
        for (Runnable kind : dice.pick(kinds, dice.pick(List.of(0, 1, 2, 3, 4, 6, 9)))) {
            for (int count = dice.between(1, most); count > 0; count--) {
                kind.run();
            }
        }
        if (randomSite.lastGatewayIsBackedUp() && dice.chance(0.15)) {
            String last = randomSite.gateways().get(randomSite.gateways().size() - 1);
            faults.add(new Fault(new Fault.At(moments.spell().start()), KILL, new Fault.Gateway(last), null));
        }
        return faults;
    }

    private void loseDisk(Fault.Action action) {
        dice.pick(victims.fragile(), 1).forEach(number -> add(action, new Fault.Coordinator(number)));
    }

    private void add(Fault.Action action, Fault.Target target) {
        Moments.Spell spell = moments.spell();
        Duration start = spell.start();
        String rule = dice.pick(rules).name();
        Fault.Trigger trigger =
                switch (dice.between(0, 4)) {
                    case 0 -> new Fault.Locked(rule, Duration.ofSeconds(start.toSeconds() / 2));
                    case 1 -> new Fault.Decided(rule, Duration.ofSeconds(start.toSeconds() / 2));
                    default -> new Fault.At(start);
                };
        if (!(trigger instanceof Fault.At) || target instanceof Fault.Leader || target instanceof Fault.Follower) {
            moments.mayWait(spell);
        }
        faults.add(new Fault(trigger, action, target, spell.length()));
    }

    private Fault.Target coordinator() {
        String building = dice.pick(randomSite.buildings());
        return switch (victims.anyMayStop() ? dice.between(0, 4) : 0) {
            case 0 -> new Fault.Coordinator(dice.pick(victims.stoppable()));
            case 1 -> new Fault.Follower(building);
            default -> new Fault.Leader(building);
        };
    }

    private Fault.Target gateway() {
        return new Fault.Gateway(dice.pick(randomSite.gateways()));
    }

    private Fault.Target devices() {
        return new Fault.Devices(
                dice.chance(0.2) ? dice.pick(randomSite.buildings()) + "/*" : dice.pick(randomSite.devices()));
    }
}
