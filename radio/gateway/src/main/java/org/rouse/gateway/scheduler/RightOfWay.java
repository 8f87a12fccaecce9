package org.rouse.gateway.scheduler;

import java.util.Comparator;
import java.util.List;
import org.rouse.gateway.scheduler.AnswerRequester.Rank;

/**
 * Clears a busy cell's channels for a {@code safety} transaction. Going first is not enough there, since the work that
 * fills each gap draws answers, and those queue ahead of the next safety frame. Safety work that never pauses loses the
 * right, and then takes its turn by age, so nobody starves.
 */
final class RightOfWay {
    /** On an emptier channel this costs the others more than it gains. */
    private static final double ABOVE_LOAD = 0.3;

    private static final double MEMORY_US = 3_000_000;
    private static final double MOST_SHARE = 0.6;

    /** A cell does not wait for a device that may well be dead. */
    private static final int TRIES = 16;

    /** So few devices of a wide transaction leave most of the channel idle, and it is likely to wait for another cell anyway. */
    private static final int STRAGGLERS = 8;

    private static final int PRESSED_POLLS = 2;

    /** How much of the recent past safety work has been waiting. */
    private double share;

    private boolean waited;
    private long reviewedUs;

    /**
     * Puts the oldest overdue polls first. Their parts have about a second left to show as applied, which any queue can outlast. They
     * are so few that the others lose little. Those that are asked something are in order, before and after.
     */
    static void pressOverduePolls(List<Contact> asked) {
        if (asked.isEmpty() || asked.get(0).answerRequester.rank() != Rank.SAFETY) {
            return;
        }
        asked.stream()
                .filter(RightOfWay::isPressed)
                .limit(PRESSED_POLLS)
                .forEach(contact -> contact.answerRequester.press());
        asked.sort(AnswerRequester.ORDER);
    }

    /** Whether its poll is overdue, and it is not yet likely to be dead. */
    static boolean isPressed(Contact contact) {
        return contact.answerRequester.isAckOverdue()
                && contact.peer.retryBackoff().tries() < 2 * TRIES;
    }

    /** Takes out those that must stand back. Those that are asked something are in order, before and after. */
    void enforce(List<Contact> asked, List<Contact> told, double load, long nowUs) {
        if (waited || share > 0) {
            double kept = StrictMath.exp((double) (reviewedUs - nowUs) / MEMORY_US);
            share = waited ? 1 - (1 - share) * kept : share < 0.01 ? 0 : share * kept;
        }
        reviewedUs = nowUs;
        waited = false;
        for (int place = 0;
                !waited
                        && place < asked.size()
                        && asked.get(place).answerRequester.rank() == Rank.SAFETY;
                place++) {
            Contact contact = asked.get(place);
            waited = contact.answerRequester.wantsVote()
                    && contact.peer.hearsCalls()
                    && contact.peer.retryBackoff().tries() < TRIES;
        }
        if (!waited || (load < ABOVE_LOAD && asked.size() + told.size() < Contact.WIDE)) {
            return;
        }
        if (asked.stream()
                        .filter(contact -> contact.answerRequester.rank() == Rank.SAFETY)
                        .mapToInt(contact -> contact.answerRequester.isOfWide() ? 1 : STRAGGLERS + 1)
                        .sum()
                <= STRAGGLERS) {
            return;
        }
        if (share < MOST_SHARE) {
            asked.removeIf(contact ->
                    contact.answerRequester.rank() != Rank.SAFETY && !contact.answerRequester.isAckOverdue());
            told.removeIf(contact ->
                    contact.outcomeSender.onlyLogsToASleeper() && contact.answerRequester.rank() != Rank.SAFETY);
        } else {
            asked.sort(Comparator.comparingLong(contact ->
                    contact.answerRequester.rank() == Rank.SPARE ? Long.MAX_VALUE : contact.answerRequester.orderUs()));
        }
    }
}
