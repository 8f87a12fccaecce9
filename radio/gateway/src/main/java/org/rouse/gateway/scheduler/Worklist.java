package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Which contacts a plan looks at, so that its cost follows the work and not the size of the cell.
 *
 * <pre>
 * any --something changes--> active --nothing to do before a known time--> resting --that time--> active
 * active --nothing to do--> on no list
 * </pre>
 *
 * Most of those with work rest, for the seconds until an acknowledgement is overdue.
 */
final class Worklist {
    /** A rest counts only while its contact names the same time. One that was broken off stays queued until it comes first. */
    private record Rest(long untilUs, int address, Contact contact) implements Comparable<Rest> {
        @Override
        public int compareTo(Rest other) {
            return untilUs != other.untilUs
                    ? Long.compare(untilUs, other.untilUs)
                    : Integer.compare(address, other.address);
        }

        private boolean counts() {
            return contact.restsUntilUs == untilUs;
        }
    }

    private final List<Contact> active = new ArrayList<>();
    private final PriorityQueue<Rest> rests = new PriorityQueue<>();
    private long nextUs = Contact.NEVER;

    /** In the order in which they became so. */
    List<Contact> active() {
        return active;
    }

    /** When the first rest ends. */
    long nextUs() {
        return nextUs;
    }

    void activate(Contact contact) {
        if (!contact.isActive) {
            contact.isActive = true;
            active.add(contact);
        }
    }

    /** Reviews the active contacts and those whose rest is over, and puts each on the lists that it belongs on. */
    void review(List<Contact> asked, List<Contact> told, long nowUs) {
        while (nextUs <= nowUs) {
            Contact contact = rests.remove().contact;
            contact.restsUntilUs = Contact.NEVER;
            activate(contact);
            findNext();
        }
        int kept = 0;
        for (int place = 0; place < active.size(); place++) {
            Contact contact = active.get(place);
            long untilUs = contact.peer.isServed() ? list(contact, asked, told, nowUs) : Contact.NEVER;
            contact.isActive = untilUs <= nowUs;
            if (contact.isActive && kept++ != place) {
                active.set(kept - 1, contact);
            }
            setRest(contact, contact.isActive ? Contact.NEVER : untilUs);
        }
        while (active.size() > kept) {
            active.remove(active.size() - 1);
        }
    }

    /** Gives the time until which the contact can be left alone. */
    private static long list(Contact contact, List<Contact> asked, List<Contact> told, long nowUs) {
        contact.review(nowUs);
        boolean asks = contact.answerRequester.rank() != AnswerRequester.Rank.NONE;
        boolean tells = !contact.outcomeSender.isIdle(nowUs) || contact.peer.hasReplies();
        if (asks) {
            asked.add(contact);
        }
        if (tells) {
            told.add(contact);
        }
        return asks || tells ? nowUs : contact.outcomeSender.pollsUs();
    }

    private void setRest(Contact contact, long untilUs) {
        long formerUs = contact.restsUntilUs;
        if (untilUs == formerUs) {
            return;
        }
        contact.restsUntilUs = untilUs;
        if (untilUs != Contact.NEVER) {
            rests.add(new Rest(untilUs, contact.peer.address(), contact));
        }
        if (untilUs < nextUs || formerUs == nextUs) {
            findNext();
        }
    }

    private void findNext() {
        while (!rests.isEmpty() && !rests.element().counts()) {
            rests.remove();
        }
        nextUs = rests.isEmpty() ? Contact.NEVER : rests.element().untilUs;
    }
}
