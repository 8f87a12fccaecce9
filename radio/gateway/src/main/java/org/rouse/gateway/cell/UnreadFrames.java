package org.rouse.gateway.cell;

import org.rouse.platform.Loop;

/** Bounds how long a frame may have lain unread, after a standstill that is too short for {@link GatewayStalls} to have it repeated. */
final class UnreadFrames {
    private static final long LOOK_EVERY_US = 200_000;

    /** A look that is less late than this shows no standstill. */
    private static final long LATE_US = 50_000;

    private final Loop loop;
    private long lookedUs;
    private long stoodFromUs;
    private long drainedUs = Long.MIN_VALUE;

    UnreadFrames(Loop loop) {
        this.loop = loop;
        lookedUs = loop.nowUs();
        look();
    }

    /** For a frame that is read now. Zero unless the process has just stood still. */
    int mayHaveWaitedMs() {
        long nowUs = loop.nowUs();
        long sinceUs = nowUs < drainedUs ? stoodFromUs : isLate(nowUs) ? lookedUs : nowUs;
        return (int) Math.min((nowUs - sinceUs) / 1_000, Integer.MAX_VALUE);
    }

    private void look() {
        long nowUs = loop.nowUs();
        if (isLate(nowUs)) {
            stoodFromUs = lookedUs;
            drainedUs = nowUs + GatewayStalls.DRAINS_US;
        }
        lookedUs = nowUs;
        loop.poll(LOOK_EVERY_US, this::look);
    }

    private boolean isLate(long nowUs) {
        return nowUs - lookedUs > loop.longestPollUs(LOOK_EVERY_US) + LATE_US;
    }
}
