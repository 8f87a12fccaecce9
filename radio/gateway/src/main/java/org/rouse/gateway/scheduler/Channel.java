package org.rouse.gateway.scheduler;

import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.RadioTiming;

/**
 * What the scheduler believes of the data channel, and the tuning that follows. The gateway cannot see the channel's
 * queue, so it adds up the frames that it has sent and the answers that they should draw, and corrects itself by how long
 * its own frames wait.
 */
final class Channel {
    /** A frame that waited less than this found the channel empty. */
    private static final long NO_WAIT_US = 700;

    /** After a frame that waited longer than this, a missing answer says nothing of its device. */
    private static final long CONGESTED_US = 60_000;

    final Bursts bursts = new Bursts();
    private final Air air;
    private final Tuning tuning;
    private double reviewedLoad;
    private boolean inBursts;
    private boolean backlogged;
    private int devicesAsked;
    private long queueUs;
    private long clearUs;
    private long ownClearUs;
    private long congestedUntilUs;

    Channel(Air air, Tuning tuning) {
        this.air = air;
        this.tuning = tuning;
    }

    /** At the start of each plan. */
    void review(int devicesWaiting) {
        backlogged = devicesWaiting > 2 * Contact.WIDE;
        reviewedLoad = air.use();
        inBursts = bursts.areLikely();
    }

    Tuning.Values knobs(int hops) {
        return isSwamped() ? tuning.swamped() : usualKnobs(hops);
    }

    boolean isSwamped() {
        return backlogged || devicesAsked >= Contact.WIDE;
    }

    /** For what outlasts a rush. */
    Tuning.Values usualKnobs(int hops) {
        return tuning.at(reviewedLoad, inBursts, hops);
    }

    RadioTiming timing() {
        return air.timing();
    }

    double load() {
        return air.use();
    }

    /** When all that is known to be on the channel should be over. */
    long clearUs() {
        return clearUs;
    }

    /** How long the gateway's last frames waited for each hop. */
    long queueUs() {
        return queueUs;
    }

    /** Where frames collide, the next one waits until the relays are done with the last. */
    long nextFrameUs() {
        return ownClearUs;
    }

    /** Whether so many devices wait that none should expect its outcome soon. */
    boolean isBacklogged() {
        return backlogged;
    }

    int devicesAsked() {
        return devicesAsked;
    }

    void setDevicesAsked(int count) {
        devicesAsked = count;
    }

    boolean isCongested(long nowUs) {
        return nowUs < congestedUntilUs;
    }

    /** A frame's first hop is over. Whatever it waited for has about as long again to go. */
    void sent(long nowUs, long waitedUs, long otherHopsUs) {
        long othersUs = Math.max(0, Math.max(clearUs - nowUs, waitedUs));
        long noWaitUs = NO_WAIT_US + timing().jitterUs();
        clearUs = nowUs + (waitedUs < noWaitUs ? Math.min(othersUs, NO_WAIT_US) : othersUs) + otherHopsUs;
        ownClearUs = nowUs + (long) (otherHopsUs * timing().contention());
        queueUs = Math.max(waitedUs, (queueUs + waitedUs) / 2);
        if (waitedUs > CONGESTED_US) {
            congestedUntilUs = nowUs + 4 * waitedUs;
        }
    }

    /** Answers that take this long will join the queue then. */
    void expect(long atUs, double airtimeUs) {
        clearUs = Math.max(clearUs, atUs) + (long) airtimeUs;
    }

    /** Every answer that was waited for has come. */
    void answered(long nowUs) {
        clearUs = Math.min(clearUs, nowUs);
    }
}
