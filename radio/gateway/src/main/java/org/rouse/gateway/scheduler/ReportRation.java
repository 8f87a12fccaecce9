package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.List;
import org.rouse.wire.Downlink;

/**
 * The share of the data channel that lesser reports may take: those of devices that no {@code safety} rule names.
 *
 * <p>Every sender has an equal place in the channel's queue. Thirty devices that repeat their reports therefore leave the gateway
 * one frame in thirty, with which it cannot answer them, and every other frame waits behind theirs at each hop. So once such reports
 * take more than their share, each of their senders is told the {@link Downlink.Spacing} at which all of them together keep to it.
 * The samples wait in flash meanwhile, and travel many to a frame.
 *
 * <p>Once most of the senders report only once, those no longer count. A busy cell's usual reports would otherwise keep the ration
 * up long after its cause.
 */
final class ReportRation {
    /** A report leads to about three more frames. */
    private static final double SHARE = 0.2;

    private static final double BEGINS_ABOVE = 0.35;
    private static final double MEMORY_US = 400_000;

    /** A device that has not reported for this many spacings has no more to say. */
    private static final int COUNTS_FOR_SPACINGS = 2;

    /** Closer than this, a spacing holds back nothing that a device would not by itself. */
    private static final long LEAST_SPACING_US = 150_000;

    private final List<Contact> reporters = new ArrayList<>();
    private double recentAirtimeUs;
    private long agedUs;
    private long spacingUs;

    /** A frame with samples has come from a lesser device. */
    void reported(Contact contact, long nowUs) {
        recentAirtimeUs = recentAirtimeUs * StrictMath.exp((double) (agedUs - nowUs) / MEMORY_US) + costUs(contact);
        agedUs = nowUs;
        long sinceUs = nowUs - Math.max(COUNTS_FOR_SPACINGS * spacingUs, (long) MEMORY_US);
        contact.keepsReporting = contact.reportedUs >= sinceUs;
        contact.reportedUs = nowUs;
        contact.lacksSpacing = true;
        if (!reporters.contains(contact)) {
            reporters.add(contact);
        }
        reporters.removeIf(other -> other.reportedUs < sinceUs);
        if (spacingUs > MEMORY_US
                && 2 * reporters.stream().filter(other -> other.keepsReporting).count() < reporters.size()) {
            reporters.removeIf(other -> !other.keepsReporting);
        }
        if (spacingUs > 0 || recentAirtimeUs > BEGINS_ABOVE * MEMORY_US) {
            double allUs = reporters.stream().mapToDouble(ReportRation::costUs).sum();
            spacingUs = allUs / SHARE < LEAST_SPACING_US ? 0 : (long) (allUs / SHARE);
        }
    }

    /** Zero while reports are not rationed. */
    long spacingUs() {
        return spacingUs;
    }

    private static double costUs(Contact contact) {
        return contact.answerUs() / contact.delivery();
    }
}
