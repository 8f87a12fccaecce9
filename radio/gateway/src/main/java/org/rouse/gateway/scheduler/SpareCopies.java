package org.rouse.gateway.scheduler;

/**
 * Times the spare copies of a commit. Most of them are needless, so one goes when the work that it would delay is small beside the
 * chance that it is needed. Its worth grows while it waits, so a busy channel only puts it off.
 */
final class SpareCopies {
    /** A fuller channel is never clear. Copies then go at fixed gaps, so that many rooms share each frame. */
    static final double BELOW_LOAD = 0.7;

    /** The airtime that a copy may delay if it is surely needed. */
    private static final double SURE_WORTH_US = 60_000;

    private static final double GROWS_IN_US_A_HOP = 6_000;
    private static final double SHARE_OF_AWAITED_VOTES = 0.1;
    private static final long LEAST_GAP_US = 1_000;
    private static final long STEP_US = 2_000;

    private SpareCopies() {}

    /** For a device that lacks its commit with the chance {@code missed}, which is above zero, after a copy at {@code toldUs}. */
    static long dueUs(Contact contact, double missed, long toldUs, long nowUs) {
        double growsInUs = GROWS_IN_US_A_HOP * contact.hops();
        double worthUs =
                SURE_WORTH_US * missed * Math.sqrt(missed) * StrictMath.exp((double) (nowUs - toldUs) / growsInUs);
        double votesUs = SHARE_OF_AWAITED_VOTES * contact.channel.votesAwaitedUs();
        long dueUs = nowUs;
        while ((double) Math.max(0, contact.channel.clearUs() - dueUs) + votesUs > worthUs) {
            dueUs += STEP_US;
            worthUs *= 1 + STEP_US / growsInUs;
        }
        return Math.max(dueUs, toldUs + LEAST_GAP_US);
    }
}
