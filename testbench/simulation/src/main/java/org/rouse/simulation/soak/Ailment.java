package org.rouse.simulation.soak;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.rouse.record.FaultLine;
import org.rouse.simulation.SimulatedCampus;

/** A way for a gateway to serve badly while it goes on answering. The record shows it as slow. */
@FunctionalInterface
public interface Ailment {
    /** Begins it now, and ends it after that long. */
    void strike(SimulatedCampus campus, String gateway, long forUs);

    static Ailment slowLink(long upMs, long downMs) {
        return (campus, gateway, forUs) -> during(campus, gateway, forUs, begins -> {
            campus.network().delay(gateway, begins ? upMs * 1_000 : 0);
            campus.network().delayTo(gateway, begins ? downMs * 1_000 : 0);
        });
    }

    /** The loss is that of each direction. */
    static Ailment badRadioLink(long slowerMs, double loss, long seed) {
        return (campus, gateway, forUs) -> {
            SplittableRandom random = new SplittableRandom(seed);
            during(
                    campus,
                    gateway,
                    forUs,
                    begins -> campus.degradeRadioLink(
                            gateway, begins ? slowerMs * 1_000 : 0, () -> begins && random.nextDouble() < loss));
        };
    }

    static Ailment stutter(long frozenMs, long everyMs) {
        return (campus, gateway, forUs) -> {
            during(campus, gateway, forUs, begins -> {});
            for (long atUs = 0; atUs + frozenMs * 1_000 <= forUs; atUs += everyMs * 1_000) {
                campus.loop().after(atUs, () -> campus.freeze(gateway, true));
                campus.loop().after(atUs + frozenMs * 1_000, () -> campus.freeze(gateway, false));
            }
        };
    }

    private static void during(SimulatedCampus campus, String gateway, long forUs, Consumer<Boolean> fault) {
        campus.note(FaultLine.Target.GATEWAY, gateway, "slow", true);
        fault.accept(true);
        campus.loop().after(forUs, () -> {
            campus.note(FaultLine.Target.GATEWAY, gateway, "slow", false);
            fault.accept(false);
        });
    }
}
