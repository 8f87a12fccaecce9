package org.rouse.simulation.soak;

import static org.rouse.record.FaultLine.Target.COORDINATOR;
import static org.rouse.replication.disk.simulated.SimulatedDisk.USUAL_SYNC_US;
import static org.rouse.simulation.SimulatedNetwork.USUAL_JITTER_US;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.scenario.Fault;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.SimulatedNetwork;
import org.rouse.simulation.play.Play;

/** The faults that a scenario file cannot name: those of the wired network, of disks and clocks, and site edits. */
final class ExtraFaults {

    private final Dice dice;
    private final RandomSite randomSite;
    private final SiteEdits edits;
    private final Victims victims;
    private final List<Prank> pranks = new ArrayList<>();
    private final List<String> badDisks = new ArrayList<>();
    private final List<String> corrupted = new ArrayList<>();

    @SuppressWarnings("NullAway.Init")
    private SimulatedCampus campus;

    /** How long the fault that is striking now will last. */
    private Duration length = Duration.ZERO;

    private record Prank(Moments.Spell spell, Runnable kind) {}

    ExtraFaults(Dice dice, RandomSite randomSite, String rules, Moments moments, Victims victims) {
        this.dice = dice;
        this.randomSite = randomSite;
        this.edits = new SiteEdits(dice.split(), randomSite, rules, moments);
        this.victims = victims;
        List<Runnable> kinds = List.of(
                this::loseMessages,
                this::crossTalk,
                this::cutCoordinators,
                this::cutGateway,
                this::slowDisk,
                this::fillDisk,
                this::failSync,
                this::corruptDisk,
                this::jumpClock);
        for (Runnable kind : dice.pick(kinds, dice.pick(List.of(0, 0, 1, 2, 4)))) {
            for (int count = dice.between(1, 3); count > 0; count--) {
                pranks.add(new Prank(moments.spell(), kind));
            }
        }
    }

    /** Call at time 0. */
    void begin(SimulatedCampus running) {
        campus = running;
        campus.onFatal(this::restart);
        edits.begin(campus);
        for (Prank prank : pranks) {
            after(prank.spell().start(), () -> {
                length = prank.spell().length();
                prank.kind().run();
            });
        }
    }

    private void loseMessages() {
        double loss = victims.anyMayStop() ? dice.pick(List.of(0.0, 0.02, 0.1, 0.3)) : 0.01;
        long jitterUs = dice.pick(List.of(USUAL_JITTER_US, 5_000L, 50_000L));
        forAWhile(begins -> {
            campus.note(COORDINATOR, "coordinators", "lossy", begins);
            campus.network().degrade(begins ? jitterUs : USUAL_JITTER_US, begins ? loss : 0);
        });
    }

    private void crossTalk() {
        Crosstalk crosstalk = new Crosstalk(dice.split(), campus.loop());
        forAWhile(begins -> {
            campus.note(COORDINATOR, "coordinators", "lossy", begins);
            campus.network().meddle(begins ? crosstalk : SimulatedNetwork.Meddler.NONE);
        });
    }

    private void cutCoordinators() {
        String one = stoppable();
        List<String> others = campus.membersOf(dice.pick(randomSite.buildings()));
        List<String> unreached = dice.pick(others, dice.between(1, 4));
        forAWhile(
                begins -> unreached.forEach(other -> campus.note(COORDINATOR, one + " " + other, "cut-link", begins)));
        cut(one, unreached);
    }

    /** The record counts each of those coordinators as cut from all gateways. */
    private void cutGateway() {
        List<String> others = campus.membersOf(dice.pick(randomSite.buildings()));
        List<String> unreached = dice.pick(others, dice.between(1, 5));
        forAWhile(begins -> unreached.forEach(coordinator -> campus.note(COORDINATOR, coordinator, "cut", begins)));
        cut(dice.pick(randomSite.gateways()), unreached);
    }

    /** Perhaps only one way. */
    private void cut(String one, List<String> others) {
        boolean mute = dice.chance(0.6);
        boolean deaf = !mute || dice.chance(0.3);
        forAWhile(begins -> {
            for (String other : others) {
                campus.network().cut(one, other, begins && mute);
                campus.network().cut(other, one, begins && deaf);
            }
        });
    }

    private void slowDisk() {
        String name = stoppable();
        long syncUs = dice.pick(List.of(5_000L, 40_000L, 400_000L));
        forAWhile(begins -> {
            campus.note(COORDINATOR, name, "slow-disk", begins);
            campus.disk(name).setSyncUs(begins ? syncUs : USUAL_SYNC_US);
        });
    }

    private void fillDisk() {
        String name = stoppable();
        badDisks.add(name);
        campus.disk(name).setCapacityBytes(campus.disk(name).usedBytes() + dice.between(0, 2_000));
        after(length, () -> campus.disk(name).setCapacityBytes(Long.MAX_VALUE));
    }

    private void failSync() {
        String name = stoppable();
        badDisks.add(name);
        campus.disk(name).failNextSync();
    }

    private void corruptDisk() {
        if (victims.fragile().isEmpty()) {
            return;
        }
        String name = Play.coordinator(dice.pick(victims.fragile()));
        forAWhile(begins -> {
            campus.strike(COORDINATOR, name, Fault.Action.KILL, begins);
            if (begins) {
                corrupted.add(name);
                campus.disk(name).corrupt();
            }
        });
    }

    private void jumpClock() {
        String name = stoppable();
        campus.note(COORDINATOR, name, "clock-jump", true);
        campus.jumpWallClock(name, dice.pick(List.of(1, -1)) * dice.pick(List.of(2L, 90L, 86_400L)) * 1_000_000);
    }

    private void restart(String name, String why) {
        if (why.startsWith("Cannot read") && corrupted.contains(name)) {
            // As the message tells the operator to. A rollback can bring the damage back.
            campus.disk(name).wipe();
        } else if (!badDisks.remove(name)) {
            throw new IllegalStateException(name + " stopped itself, though its disk took every write: " + why);
        }
        campus.note(COORDINATOR, name, "kill", true);
        after(Duration.ofMillis(dice.between(1, 1_000)), () -> {
            campus.strike(COORDINATOR, name, Fault.Action.KILL, false);
        });
    }

    private String stoppable() {
        return Play.coordinator(dice.pick(victims.stoppable()));
    }

    private void forAWhile(Consumer<Boolean> fault) {
        fault.accept(true);
        after(length, () -> fault.accept(false));
    }

    private void after(Duration delay, Runnable task) {
        campus.loop().after(delay.toNanos() / 1000, task);
    }
}
