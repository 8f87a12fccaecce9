package org.rouse.shard.cells;

import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.ShardItem;
import org.rouse.shard.leading.LeaderContext;

/**
 * How rarely the gateway that serves a cell may send its heartbeats, and so from when its silence counts.
 *
 * <pre>
 * brisk --a second without work, and a batch says so--> resting --work, or a missed heartbeat--> brisk
 * </pre>
 */
final class CellRest {
    /** A standby is called when it is needed. This only keeps it in touch if that call is lost. */
    static final int STANDBY_MS = 5_000;

    /** The backup takes over from a silent gateway that much later. */
    private static final int BACKED_UP_MS = 500;

    private static final int ALONE_MS = 1_000;
    private static final long BRISK_HEARTBEAT_US = 200_000;
    private static final long BRISK_FOR_US = 1_000_000;

    /** While the leader is short of processor time. */
    private static final int SLOW_BEAT_MS = 1_000;

    private final LeaderContext context;
    private long workedUs;
    private long wokeUs = Long.MIN_VALUE;
    private long allowedUs;
    private long slowUntilUs = Long.MIN_VALUE;
    private boolean resting;

    CellRest(LeaderContext context) {
        this.context = context;
        workedUs = context.steadyUs() - BRISK_FOR_US;
    }

    boolean isResting() {
        return resting;
    }

    /** A reading that sets nothing off is no work. */
    void note(GatewayItem item) {
        if (item.hasOffer() || item.hasVote() || item.hasJoin()) {
            workedUs = context.steadyUs();
        }
    }

    void note(ShardItem item) {
        if (!item.getProbe().getRoutine() && !item.hasLogged()) {
            workedUs = context.steadyUs();
        }
    }

    /** A short stall shows only between brisk heartbeats. */
    void noteProbe() {
        workedUs = context.steadyUs();
    }

    /** What a batch that is sent now allows. Zero means no rest. */
    int allowMs(boolean isCalm, boolean hasBackup) {
        if (!isCalm || context.steadyUs() - workedUs < BRISK_FOR_US) {
            end();
            return 0;
        }
        int restMs = hasBackup ? BACKED_UP_MS : ALONE_MS;
        resting = true;
        allowedUs = restMs * 1_000L - BRISK_HEARTBEAT_US;
        return restMs;
    }

    /** What a batch that is sent now asks for, if the leader is short of processor time. */
    int slowBeatMs() {
        slowUntilUs = Long.MAX_VALUE;
        return SLOW_BEAT_MS;
    }

    /** A batch that is sent now asks for the usual heartbeats. */
    void usualBeat() {
        slowUntilUs = Math.min(slowUntilUs, context.steadyUs());
    }

    /** How long after the leader's last batch a heartbeat deserves another. */
    long answerAfterUs() {
        return slowUntilUs == Long.MAX_VALUE ? SLOW_BEAT_MS * 1_000L - BRISK_HEARTBEAT_US : BRISK_HEARTBEAT_US / 2;
    }

    void end() {
        wokeUs = resting ? context.steadyUs() : wokeUs;
        resting = false;
    }

    /** How long a gateway that was heard at that time had been silent by this one, less what its rest excuses. */
    long silentUs(long heardUs, long byUs) {
        long excusedUntilUs = resting ? heardUs + allowedUs : Math.min(wokeUs, heardUs + allowedUs);
        long slowBeatDueUs = Math.min(slowUntilUs, heardUs + SLOW_BEAT_MS * 1_000L);
        return byUs - Math.max(heardUs, Math.max(excusedUntilUs, slowBeatDueUs));
    }

    /** By the messages that the leader has had time to read. */
    long silentUs(long heardUs) {
        return silentUs(heardUs, context.leaderLag().readUpToUs());
    }
}
