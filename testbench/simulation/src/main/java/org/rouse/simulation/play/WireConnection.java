package org.rouse.simulation.play;

import java.util.random.RandomGenerator;
import org.rouse.scenario.Settings;

/**
 * One direction of a TCP connection between two coordinators. TCP loses no message: a lost packet holds up all that is
 * behind it until it has been sent again, and each further loss of it doubles that wait.
 */
public final class WireConnection {
    /** Linux adds this to the round trip before it sends a packet again. */
    private static final long LEAST_TIMEOUT_US = 200_000;

    private static final int MOST_RESENDS = 6;

    private final long delayUs;
    private final double loss;
    private long flowsAtUs = Long.MIN_VALUE;

    public WireConnection(Settings.Wire wire) {
        delayUs = wire.delay().toNanos() / 1000;
        loss = wire.loss();
    }

    /** When a message that is sent now arrives, which is never before an earlier one. */
    public long arrivalUs(long nowUs, RandomGenerator random) {
        if (nowUs > flowsAtUs) {
            flowsAtUs = nowUs;
            for (int resends = 0; loss > 0 && resends < MOST_RESENDS && random.nextDouble() < loss; resends++) {
                flowsAtUs += (LEAST_TIMEOUT_US + 2 * delayUs) << resends;
            }
        }
        return flowsAtUs + delayUs;
    }
}
