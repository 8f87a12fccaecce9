package org.rouse.gateway.scheduler;

import java.util.List;
import org.rouse.gateway.scheduler.AnswerRequester.Rank;

/**
 * Clears the channel while a {@code safety} transaction seeks devices in windows of a few milliseconds. A frame must fit such a window
 * whole, so only short ones that follow each other closely have a chance. New work stands back, and outcomes go on.
 */
final class ShortWindows {
    /** A device that is not found in this time may be dead, and holds nobody up again until it has been heard. */
    private static final long CLEARS_FOR_US = 8_000_000;

    /** A vote that waited for longer could miss its deadline, and its device would be blamed. */
    private static final long STANDS_BACK_US = 1_000_000;

    private ShortWindows() {}

    static boolean isSoughtForSafety(Contact contact, long nowUs) {
        return !contact.peer.hearsCalls()
                && contact.peer.isSoughtForSafety(CLEARS_FOR_US, nowUs)
                && contact.peer.listenWindows().areShort()
                && FrameDraft.isSought(contact, nowUs);
    }

    /** Takes out those that must stand back. */
    static void clearChannel(List<Contact> asked, long nowUs) {
        for (Contact sought : asked) {
            if (isSoughtForSafety(sought, nowUs)) {
                asked.removeIf(other -> other.answerRequester.wantsVote()
                        && other.answerRequester.rank() != Rank.SAFETY
                        && other.answerRequester.ageUs(nowUs) < STANDS_BACK_US);
                return;
            }
        }
    }
}
