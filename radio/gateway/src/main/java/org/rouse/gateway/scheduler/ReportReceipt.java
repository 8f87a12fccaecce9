package org.rouse.gateway.scheduler;

import static org.rouse.gateway.scheduler.Contact.MARGIN_US;
import static org.rouse.gateway.scheduler.Contact.NEVER;

/** Whether a device knows that its offer was heard. It takes any wake call for that, and repeats its report until one comes. */
final class ReportReceipt {
    private final Contact contact;

    /** The chance that its newest offer has been followed by no call that it heard. */
    private double lacking;

    private long reportedUs;
    private long calledUs;

    ReportReceipt(Contact contact) {
        this.contact = contact;
    }

    /** Once it listens for its outcome, a receipt is of no more use. */
    double lacking(long nowUs) {
        return nowUs < contact.listensFromUs() ? lacking : 0;
    }

    /** When it is worth a call of its own. Until the shard has answered its offer, its room's call may be about to be wanted. */
    long dueUs(long nowUs) {
        if (lacking(nowUs) < 1) {
            return NEVER;
        }
        boolean unanswered = contact.peer.hasUnloggedSamples() || contact.awaitsOutcome();
        return unanswered ? reportedUs + MARGIN_US * 3 / 2 : reportedUs;
    }

    void called(long endUs) {
        lacking *= 1 - contact.delivery();
        calledUs = endUs;
    }

    /** A frame has gone to it, which serves as well if it says "logged". */
    void told(double delivery) {
        lacking *= contact.peer.hasUnloggedSamples() ? 1 : 1 - delivery;
    }

    void heard(boolean reportsOffer, boolean fresh, long nowUs) {
        boolean missedCalls = nowUs > calledUs + 2 * contact.leadUs() + MARGIN_US && lacking < 1;
        lacking = !reportsOffer ? 0 : fresh || missedCalls ? 1 : lacking;
        reportedUs = fresh ? nowUs : reportedUs;
    }
}
