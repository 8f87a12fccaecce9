package org.rouse.simulation.soak;

import static org.rouse.record.FaultLine.Target.COORDINATOR;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.play.Play;

/** What operators do to coordinators amid the faults: replace disks, restart nodes gently, and change the members. */
final class OperatorActions {
    private static final long LONGEST_HAND_OVER_US = 300_000;

    private final Dice dice;
    private final Victims victims;
    private final List<Consumer<SimulatedCampus>> chores = new ArrayList<>();
    private @Nullable String lastWiped;

    OperatorActions(Dice dice, Moments moments, Victims victims) {
        this.dice = dice;
        this.victims = victims;
        for (int count = victims.fragile().isEmpty() ? dice.between(1, 6) : 0; count > 0; count--) {
            Moments.Spell spell = moments.spell();
            Duration length = spell.length().dividedBy(dice.between(1, 10));
            at(spell.start(), campus -> replaceDisk(campus, length));
        }
        for (int count = dice.chance(0.1) ? dice.between(1, 3) : 0; count > 0; count--) {
            Moments.Spell spell = moments.spell();
            at(spell.start(), campus -> restartGently(campus, spell.length()));
        }
        if (victims.all().size() > victims.replicas() && dice.chance(0.7)) {
            String leaver = Play.coordinator(dice.pick(victims.all()));
            Moments.Spell spell = moments.spell();
            at(spell.start(), campus -> ask(campus, node -> ignore(node.removeCoordinator(leaver, "admin"))));
            if (dice.chance(0.5)) {
                at(
                        spell.start().plus(spell.length()),
                        campus -> ask(campus, node -> ignore(node.addCoordinator(leaver, "admin"))));
            }
        }
    }

    /** Call at time 0. */
    void begin(SimulatedCampus campus) {
        chores.forEach(chore -> chore.accept(campus));
    }

    private void replaceDisk(SimulatedCampus campus, Duration length) {
        if (lastWiped == null
                || campus.node(lastWiped).filter(CoordinatorNode::hasRejoined).isPresent()) {
            lastWiped = Play.coordinator(dice.pick(victims.all()));
            stop(campus, lastWiped, Fault.Action.WIPE, length);
        }
    }

    private void restartGently(SimulatedCampus campus, Duration length) {
        String name = Play.coordinator(dice.pick(victims.stoppable()));
        campus.node(name).ifPresent(node -> {
            ignore(node.handOver());
            long graceUs = Math.min(LONGEST_HAND_OVER_US, length.toNanos() / 2000);
            campus.loop().after(graceUs, () -> stop(campus, name, Fault.Action.KILL, length.dividedBy(2)));
        });
    }

    private void ask(SimulatedCampus campus, Consumer<CoordinatorNode> request) {
        campus.node(Play.coordinator(dice.pick(victims.all()))).ifPresent(request);
    }

    private static void stop(SimulatedCampus campus, String name, Fault.Action action, Duration length) {
        campus.strike(COORDINATOR, name, action, true);
        campus.loop().after(length.toNanos() / 1000, () -> campus.strike(COORDINATOR, name, action, false));
    }

    private void at(Duration time, Consumer<SimulatedCampus> chore) {
        chores.add(campus -> campus.loop().after(time.toNanos() / 1000, () -> chore.accept(campus)));
    }

    /** Amid the faults any request may fail, and nothing rests on it. */
    private static void ignore(CompletableFuture<?> unused) {}
}
