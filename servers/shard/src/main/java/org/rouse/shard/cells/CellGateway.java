package org.rouse.shard.cells;

import org.rouse.messages.proto.FromGateway;
import org.rouse.shard.leading.LeaderContext;

/**
 * What a cell's keeper knows of one of its two gateways.
 *
 * <p>Some trouble shows only under the cell's load. So a gateway that has lost the cell is judged by how it served, until its
 * <b>probation</b> is over. That is longer each time that it fails again soon after getting the cell.
 */
final class CellGateway {
    private static final long STEADY_WITHIN_US = 600_000;

    private static final long FIRST_PROBATION_US = 3_000_000;
    private static final long LONGEST_PROBATION_US = 600_000_000;
    private static final int PROBATION_GROWTH = 4;
    private static final long PROVEN_AFTER_US = 60_000_000;

    final GatewayGauge gauge;
    private final LeaderContext context;
    private long boot;
    private long heardUs;
    private long steadySinceUs = Long.MAX_VALUE;
    private long handicap;
    private boolean tooOld;
    private long tookUs = Long.MIN_VALUE / 2;
    private long lostUs = Long.MIN_VALUE / 2;
    private long probationUs;
    private long servedWithUs;

    CellGateway(LeaderContext context) {
        this.context = context;
        gauge = new GatewayGauge(context);
        heardUs = context.steadyUs();
    }

    void hear(FromGateway message, long cameUs, boolean isTooOld) {
        long nowUs = context.steadyUs();
        if (message.getBoot() != boot) {
            boot = message.getBoot();
            probationUs = 0;
        }
        steadySinceUs = nowUs - heardUs > STEADY_WITHIN_US ? nowUs : Math.min(steadySinceUs, nowUs);
        heardUs = nowUs;
        tooOld = isTooOld;
        handicap = (message.getRadioLost() ? 1L << Integer.SIZE : 0)
                + (isTooOld ? Integer.MAX_VALUE : 0)
                + message.getShardsUnheard();
        gauge.hear(message, cameUs);
    }

    /** When it was last heard, or else when this leader began to listen. */
    long heardUs() {
        return heardUs;
    }

    /** Since when its heartbeats have been brisk and unbroken. */
    long steadySinceUs() {
        return steadySinceUs;
    }

    /** What it cannot reach at all. To lose the radio is worst, then to be too old, then to lose shards. */
    long handicap() {
        return handicap;
    }

    boolean hasLostRadio() {
        return handicap >= 1L << Integer.SIZE;
    }

    /** Its release cannot hear some of the cell's firmware. */
    boolean isTooOld() {
        return tooOld;
    }

    boolean isOnProbation() {
        return context.steadyUs() - lostUs < probationUs;
    }

    /** The delay to expect if it were given the cell. */
    long expectedUs() {
        return Math.max(gauge.mostUs(), isOnProbation() ? servedWithUs : 0);
    }

    void take() {
        tookUs = context.steadyUs();
    }

    void lose() {
        lostUs = context.steadyUs();
        servedWithUs = gauge.leastUs();
        probationUs = lostUs - tookUs >= PROVEN_AFTER_US
                ? FIRST_PROBATION_US
                : Math.max(FIRST_PROBATION_US, Math.min(PROBATION_GROWTH * probationUs, LONGEST_PROBATION_US));
    }
}
