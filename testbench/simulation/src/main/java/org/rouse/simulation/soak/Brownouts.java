package org.rouse.simulation.soak;

import static org.rouse.record.FaultLine.Target.DEVICE;
import static org.rouse.scenario.Fault.Action.KILL;

import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;

/** Cuts the power of some devices while they write or erase flash, as a weak battery does. A cut at a random moment rarely would. */
final class Brownouts {
    private static final int MOST_OFF_US = 50_000;

    private final Dice dice;
    private final Site site;
    private final long untilUs;

    /** It has dice of its own, so that the other faults of a seed are what they were without it. */
    Brownouts(long seed, Site site, int spanMs) {
        this.dice = new Dice(Long.reverse(seed));
        this.site = site;
        this.untilUs = spanMs * 1_000L - MOST_OFF_US;
    }

    /** Call at time 0. */
    void begin(SimulatedCampus campus) {
        if (dice.chance(0.3)) {
            for (SiteDevice device : dice.pick(site.devices(), dice.between(1, 4))) {
                watch(campus, device.name(), campus.loop().nowUs() + untilUs, dice.between(1, 6));
            }
        }
    }

    private void watch(SimulatedCampus campus, String device, long endUs, int cutsLeft) {
        if (cutsLeft == 0 || campus.loop().nowUs() >= endUs) {
            return;
        }
        if (campus.isFlashBusy(device) && dice.chance(0.25)) {
            campus.strike(DEVICE, device, KILL, true);
            campus.loop().after(dice.between(1, MOST_OFF_US), () -> {
                campus.strike(DEVICE, device, KILL, false);
                watch(campus, device, endUs, cutsLeft - 1);
            });
        } else {
            campus.loop().after(dice.between(500, 1_500), () -> watch(campus, device, endUs, cutsLeft));
        }
    }
}
