package org.rouse.gateway.scheduler;

import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.PathEstimate;
import org.rouse.wire.Downlink;

/**
 * How to get the acknowledgement that a later stage or a client waits for. It comes at once and in copies. The commit is repeated whenever it could
 * have come and has not, which takes less airtime than blind copies do, and soon the device is called too. See journal/decisions/holds-and-stages/stage-radio.md.
 */
final class PromptAck {
    /** The copies of more devices than this would queue behind each other for longer than a poll takes. */
    static final int MOST_DEVICES = 6;

    private static final double ALL_COPIES_LOST = 0.05;

    /** The commit's own way, and then the copies with their gaps. */
    private static final int OVERDUE_AFTER_CROSSINGS = 7;

    private PromptAck() {}

    static boolean isWanted(Contact contact, Part part) {
        return part.moves()
                && part.effort().getAwaited()
                && part.effort().getWidth() <= MOST_DEVICES
                && !contact.channel.isSwamped();
    }

    static Downlink.Copies copies(Contact contact) {
        double count = StrictMath.log(ALL_COPIES_LOST) / StrictMath.log(1 - contact.delivery());
        return new Downlink.Copies(contact.peer.address(), (int) Math.max(1, Math.ceil(count)));
    }

    /** Counted from the commit's first copy. */
    static long overdueAfterUs(Contact contact) {
        PathEstimate path = contact.peer.path();
        return OVERDUE_AFTER_CROSSINGS * path.crossingUs()
                + 2 * path.queuesUs()
                + path.linkUs()
                + contact.channel.lagUs();
    }
}
