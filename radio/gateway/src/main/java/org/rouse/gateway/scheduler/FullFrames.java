package org.rouse.gateway.scheduler;

import java.util.List;

/**
 * Puts off frames that would ask only a few devices, while a reserved channel has many votes to gather. Such a frame takes about twice as
 * long for a vote as a full one does, or a call.
 */
final class FullFrames {
    /** As many as can answer one frame in turn. */
    private static final int DEVICES = 6;

    private static final long LONGEST_WAIT_US = 150_000;
    private static final long STILL_LISTENS_IN_US = 100_000;
    private static final double LIKELY_LISTENS = 0.3;

    private FullFrames() {}

    /** Takes out a wide transaction's devices that need a frame, while they are few and calls have enough others to ask. */
    static void deferStragglers(List<Contact> asked, long nowUs) {
        long stragglers =
                asked.stream().filter(contact -> isStraggler(contact, nowUs)).count();
        if (stragglers < 2 * DEVICES) {
            asked.removeIf(contact -> isStraggler(contact, nowUs)
                    && !contact.answerRequester.refreshes()
                    && areManyCalledWith(contact, asked, nowUs));
        }
    }

    /** Whether a frame for these should wait for more, since they will go on listening. */
    static boolean waitForMore(List<Contact> toAsk, int devicesAsked, long lastFrameUs, long nowUs) {
        return toAsk.size() < DEVICES
                && devicesAsked >= 2 * DEVICES
                && nowUs - lastFrameUs < LONGEST_WAIT_US
                && toAsk.stream()
                        .allMatch(contact ->
                                contact.answerRequester.missingAnswer().listensAt(nowUs + STILL_LISTENS_IN_US)
                                        > LIKELY_LISTENS);
    }

    private static boolean isStraggler(Contact contact, long nowUs) {
        return contact.answerRequester.isOfWide()
                && contact.peer.hearsCalls()
                && !contact.answerRequester.isAskedByCalls(nowUs);
    }

    /** A straggler stands back only for its own transaction. */
    private static boolean areManyCalledWith(Contact straggler, List<Contact> asked, long nowUs) {
        return asked.stream()
                        .filter(other -> other.answerRequester.transaction() == straggler.answerRequester.transaction()
                                && other.answerRequester.isAskedByCalls(nowUs))
                        .count()
                >= DEVICES;
    }
}
