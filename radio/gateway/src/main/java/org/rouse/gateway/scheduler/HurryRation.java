package org.rouse.gateway.scheduler;

import org.rouse.gateway.cell.Part;

/** Keeps one device's {@linkplain PromptAck hurried acknowledgements} to a share of its allowance. Those for {@code safety} are not counted. */
final class HurryRation {
    /** So much of a day's allowance may go at once, and as much again in each hour. */
    private static final double MOST_DAYS = 0.1;

    private static final double AWAKE_UA = 6_000;
    private static final double HOUR_US = 3_600e6;

    /** Copies and repeats keep a device awake for about so many more crossings. */
    private static final int CROSSINGS = 2;

    private long paidUpUs = Long.MIN_VALUE;

    /** Whether this one may be hurried, in which case it is booked. */
    boolean admits(Contact contact, Part part, long nowUs) {
        double allowanceUa = contact.peer.spec().getAllowanceUa();
        if (part.isSafety() || allowanceUa <= 0) {
            return true;
        }
        double mostAwakeUs = MOST_DAYS * 24 * HOUR_US * allowanceUa / AWAKE_UA;
        long untilUs = Math.max(paidUpUs, nowUs)
                + (long) (HOUR_US * CROSSINGS * (double) contact.peer.path().crossingUs() / mostAwakeUs);
        if ((double) (untilUs - nowUs) > HOUR_US) {
            return false;
        }
        paidUpUs = untilUs;
        return true;
    }
}
