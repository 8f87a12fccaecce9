package org.rouse.simulation.soak;

import static org.rouse.record.FaultLine.Target.COORDINATOR;
import static org.rouse.replication.disk.simulated.SimulatedDisk.USUAL_SYNC_US;

import java.util.List;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.play.Play;

/** Makes some gateways and disks serve badly for a part of the traffic. It has dice of its own, so a seed's other draws stay as they are. */
public final class SickNodes {
    /** Lower seeds are known by the bugs that they found, and keep their meaning. */
    public static final long FIRST_SEED = 100_000_000;

    private SickNodes() {}

    public static boolean areIn(long seed) {
        return seed >= FIRST_SEED && seed % 2 == 0;
    }

    /** Call at time 0. All is well again by the end of the span. */
    public static void begin(
            SimulatedCampus campus, long seed, List<String> gateways, List<Integer> coordinators, int spanMs) {
        if (!areIn(seed)) {
            return;
        }
        Dice dice = new Dice(Long.reverse(seed));
        for (String gateway : dice.pick(gateways, dice.between(1, 2))) {
            Ailment ailment = ailment(dice, seed);
            int fromMs = dice.between(0, spanMs / 2);
            long forUs = dice.between(spanMs / 4, spanMs - fromMs) * 1_000L;
            campus.loop().after(fromMs * 1_000L, () -> ailment.strike(campus, gateway, forUs));
        }
        for (int number : dice.pick(coordinators, dice.pick(List.of(0, 0, 1, 2)))) {
            long syncUs = dice.pick(List.of(60_000L, 150_000L, 500_000L));
            int fromMs = dice.between(0, spanMs / 2);
            campus.loop().after(fromMs * 1_000L, () -> setSync(campus, number, syncUs));
            campus.loop()
                    .after(dice.between(fromMs + 1, spanMs) * 1_000L, () -> setSync(campus, number, USUAL_SYNC_US));
        }
    }

    private static Ailment ailment(Dice dice, long seed) {
        List<Long> delaysMs = List.of(0L, 60L, 300L, 1_000L);
        long everyMs = dice.pick(List.of(100L, 400L, 2_000L));
        return dice.pick(List.of(
                Ailment.slowLink(dice.pick(delaysMs), dice.pick(delaysMs)),
                Ailment.badRadioLink(0, dice.pick(List.of(0.03, 0.1, 0.3, 0.6)), seed),
                Ailment.badRadioLink(dice.pick(List.of(60L, 300L)), 0, seed),
                Ailment.stutter(everyMs * 3 / 4, everyMs)));
    }

    private static void setSync(SimulatedCampus campus, int number, long syncUs) {
        campus.note(COORDINATOR, Play.coordinator(number), "slow-disk", syncUs != USUAL_SYNC_US);
        campus.disk(Play.coordinator(number)).setSyncUs(syncUs);
    }
}
