package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.List;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.messages.proto.PointSpec;

/**
 * Lets the devices of a later stage sleep for as long as their commit can hardly come: the commit above must go down, its acknowledgement
 * must go up, and the leader must decide. Their naps share the frame of the commit above. See journal/decisions/holds-and-stages/stage-radio.md.
 */
final class HeldNaps {
    /** A nap costs a waking, and its bytes delay the commit above. */
    private static final long SHORTEST_US = 6_000;

    /** A new command, which may be for {@code safety}, waits for the nap's end. */
    private static final long LONGEST_US = 100_000;

    /** A decision may also have waited for another cell, so a slow one counts for little. */
    private static final int RISES_IN_DECISIONS = 32;

    private record Above(Contact contact, long transaction) {}

    private final List<Above> fresh = new ArrayList<>();

    /** From a transaction's last vote until its outcome is here, at the least. */
    private long decidingUs = LONGEST_US;

    /** Its books have changed. */
    void note(Contact contact) {
        for (Part part : contact.peer.parts()) {
            if (part.notes() == null && PromptAck.isWanted(contact, part)) {
                fresh.add(new Above(contact, part.effort().getTransaction()));
            }
        }
    }

    /** Adds those that are to nap to the told. */
    void offer(List<Contact> locked, List<Contact> told, long nowUs) {
        for (Above above : fresh) {
            List<Contact> held = locked.stream()
                    .filter(contact -> isHeldFor(contact, above.transaction))
                    .toList();
            if (held.isEmpty() || held.size() > PromptAck.MOST_DEVICES) {
                continue;
            }
            long tookUs = nowUs
                    - held.stream().mapToLong(contact -> contact.lockedUs).reduce(above.contact.lockedUs, Math::max);
            decidingUs = Math.min(tookUs, decidingUs + (tookUs - decidingUs) / RISES_IN_DECISIONS);
            long ackUs = RadioTiming.WRITING_US + 2 * above.contact.peer.path().crossingUs();
            for (Contact contact : held) {
                long napUs = Math.min(LONGEST_US, ackUs + decidingUs + contact.leadUs());
                boolean sharesFrame = contact.hops() <= above.contact.hops();
                if (napUs >= SHORTEST_US && sharesFrame && contact.isIdlyListening(nowUs)) {
                    contact.nap(nowUs + napUs, told);
                }
            }
        }
        fresh.clear();
    }

    private static boolean isHeldFor(Contact contact, long transaction) {
        return contact.peer.has(PointSpec.Role.ACTUATOR)
                && contact.peer.hasPart(part ->
                        part.stage() == Part.Stage.VOTED && part.effort().getTransaction() == transaction);
    }
}
