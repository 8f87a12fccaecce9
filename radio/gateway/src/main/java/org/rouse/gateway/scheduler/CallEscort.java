package org.rouse.gateway.scheduler;

import java.util.Collection;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.OutgoingFrame;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.wire.Downlink;

/**
 * Gets outcomes to sleepers from a gateway that is frozen or behind for longer than they listen. It cannot send a frame once a call has
 * ended, so it hands the radio both together, with copies of the frame that last until the call's devices are awake.
 */
final class CallEscort {
    private static final long CALL_US_AN_ADDRESS = 2_000;
    private static final int COPIES_ONCE_AWAKE = 3;

    /** The radio drops a frame that has waited for 250 ms. */
    private static final long LONGEST_US = 200_000;

    private CallEscort() {}

    /** The call has just been handed to the radio. */
    static void send(Air air, int addresses, Collection<Contact> called) {
        OutgoingFrame frame = air.newFrame();
        for (Contact contact : called) {
            for (Part part : contact.peer.parts()) {
                if (part.isOutcome()) {
                    frame.addOutcome(contact.peer, part, Downlink.Ack.NOW);
                }
            }
        }
        for (Contact contact : called) {
            long spacingUs = air.spacingUs(contact.peer);
            if (spacingUs > 0 && contact.peer.knowsNewItems()) {
                frame.add(contact.peer, new Downlink.Spacing(contact.peer.address(), (int) (spacingUs / 1_000)));
            }
        }
        if (frame.isEmpty()) {
            return;
        }
        long awakeAfterUs = air.timing().callUs() + (addresses - 1) * CALL_US_AN_ADDRESS + RadioTiming.WAKING_US;
        long hopUs = air.timing().hopUs(frame.sizeBytes());
        // A copy's first hop need not wait for the last hop of the one before.
        long copies = Math.min(awakeAfterUs / hopUs + 1 + COPIES_ONCE_AWAKE, LONGEST_US / (hopUs * frame.hops()));
        for (int copy = 0; copy < copies; copy++) {
            air.send(frame, left -> {});
        }
    }
}
