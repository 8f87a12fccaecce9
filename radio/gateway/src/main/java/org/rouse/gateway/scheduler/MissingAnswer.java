package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.List;
import org.rouse.gateway.cell.Peer;

/**
 * What may have become of an answer that has not come: the device is asleep, or it listens and has to be asked, or the
 * answer is on its way. Each has a weight. A call or a prepare moves weight by the path's delivery, and an answer that is
 * overdue takes its weight with it, which is Bayes' rule.
 */
final class MissingAnswer {
    /** Losses are never quite independent, so no run of calls makes it sure that a device is awake. */
    private static final double NEVER_SURE = 0.01;

    private static final int MOST_GUESSES = 8;

    /** It listens for this stretch, and then sleeps. */
    private static final class Awake {
        double weight;
        long fromUs;
        long untilUs;
    }

    /** {@code chance} is the least that it had of coming from a live device, or zero if the try was not fair. */
    private record OnItsWay(double weight, long dueUs, double chance) {}

    private final List<Awake> awake = new ArrayList<>(2);
    private final List<OnItsWay> onItsWay = new ArrayList<>(2);
    private double asleep = 1;
    private double total = 1;

    /** Starts afresh, with this chance that the device listens for this stretch. */
    void begin(double chance, long fromUs, long untilUs) {
        awake.clear();
        onItsWay.clear();
        asleep = 1 - chance;
        total = 1;
        listens(chance, fromUs, untilUs);
    }

    /** Catches up with the clock, and tells the books of each try that has gone unanswered. */
    void review(Peer peer, long nowUs) {
        for (int index = awake.size() - 1; index >= 0; index--) {
            asleep += awake.get(index).untilUs <= nowUs ? awake.remove(index).weight : 0;
        }
        for (int index = onItsWay.size() - 1; index >= 0; index--) {
            if (onItsWay.get(index).dueUs <= nowUs) {
                OnItsWay overdue = onItsWay.remove(index);
                asleep += NEVER_SURE * overdue.weight;
                total -= (1 - NEVER_SURE) * overdue.weight;
                if (overdue.chance > 0) {
                    peer.unanswered(nowUs, overdue.chance);
                }
            }
        }
        if (total < NEVER_SURE) {
            rescale();
        }
    }

    double asleep() {
        return asleep / total;
    }

    /** The chance that it listens then, with no answer on its way. */
    double listensAt(long atUs) {
        double weight = 0;
        for (Awake guess : awake) {
            weight += guess.fromUs <= atUs && atUs < guess.untilUs ? guess.weight : 0;
        }
        return weight / total;
    }

    /** Until when it may be listening. */
    long listensUntilUs() {
        long untilUs = Contact.LONG_AGO;
        for (Awake guess : awake) {
            untilUs = Math.max(untilUs, guess.untilUs);
        }
        return untilUs;
    }

    boolean awaitsAnswer() {
        return !onItsWay.isEmpty();
    }

    /** When these beliefs next change by themselves. */
    long nextUs(long nowUs, long leadUs) {
        long nextUs = Contact.NEVER;
        for (Awake guess : awake) {
            nextUs = Math.min(nextUs, guess.fromUs - leadUs > nowUs ? guess.fromUs - leadUs : guess.untilUs);
        }
        for (OnItsWay answer : onItsWay) {
            nextUs = Math.min(nextUs, answer.dueUs);
        }
        return nextUs;
    }

    /** Takes out, and gives, the share in which the device was asleep and has been reached. */
    double reachSleeper(double delivery) {
        double reached = asleep * delivery;
        asleep -= reached;
        return reached / total;
    }

    /** The same for the share in which it listened then. */
    double reachListener(double delivery, long atUs) {
        double reached = 0;
        for (Awake guess : awake) {
            double share = guess.fromUs <= atUs && atUs < guess.untilUs ? guess.weight * delivery : 0;
            guess.weight -= share;
            reached += share;
        }
        return reached / total;
    }

    /** Puts back a share in which it listens for this stretch. */
    void listens(double share, long fromUs, long untilUs) {
        if (share > 0) {
            Awake guess = awake.size() < MOST_GUESSES ? new Awake() : awake.remove(0);
            guess.weight += share * total;
            guess.fromUs = fromUs;
            guess.untilUs = untilUs;
            awake.add(guess);
        }
    }

    /** Puts back a share in which it sleeps. */
    void sleeps(double share) {
        asleep += share * total;
    }

    /** Puts back a share in which its answer will have come by then. */
    void answers(double share, long dueUs, double leastChance) {
        if (share > 0) {
            onItsWay.add(new OnItsWay(share * total, dueUs, leastChance));
        }
    }

    private void rescale() {
        double sum = asleep
                + awake.stream().mapToDouble(guess -> guess.weight).sum()
                + onItsWay.stream().mapToDouble(OnItsWay::weight).sum();
        asleep /= sum;
        awake.forEach(guess -> guess.weight /= sum);
        onItsWay.replaceAll(answer -> new OnItsWay(answer.weight / sum, answer.dueUs, answer.chance));
        total = 1;
    }
}
