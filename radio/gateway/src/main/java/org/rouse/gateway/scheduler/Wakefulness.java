package org.rouse.gateway.scheduler;

import java.util.ArrayDeque;
import org.rouse.gateway.cell.Air;
import org.rouse.wire.Pacing;

/**
 * The chance that a device is listening. What the device has said is certain. The rest is a few guesses at when it will
 * fall asleep, one for each call or prepare that may be the last it heard, weighed by Bayes' rule.
 */
final class Wakefulness {
    /** A frame needs some time to reach the device, and the device must listen to its end. */
    private static final long MARGIN_US = 16_000;

    private static final int MAX_GUESSES = 8;

    private final ArrayDeque<Guess> guesses = new ArrayDeque<>(1);
    private long surelyUntilUs;
    private long lockedUntilUs;
    private long wakesUs;
    private double beforeWaking;
    private boolean assumesLock;

    private static final class Guess {
        final long untilUs;
        double chance;

        Guess(long untilUs, double chance) {
            this.untilUs = untilUs - MARGIN_US;
            this.chance = chance;
        }
    }

    /** With {@code ifLocked}, it is taken that the device still waits for an outcome. */
    double chance(long atUs, boolean ifLocked) {
        if (isSure(atUs, ifLocked)) {
            return 1;
        }
        return atUs < wakesUs ? Math.min(beforeWaking, guessed(atUs)) : guessed(atUs);
    }

    boolean isSure(long atUs, boolean ifLocked) {
        return atUs < surelyUntilUs || (ifLocked && atUs < lockedUntilUs);
    }

    /** When the newest call takes effect. */
    long wakesUs() {
        return wakesUs;
    }

    void called(long endUs, double delivery) {
        beforeWaking = guessed(endUs);
        wakesUs = endUs + Air.WAKING_US;
        assumesLock = false;
        scale(1 - delivery);
        guess(wakesUs + Pacing.AFTER_CALL_US, delivery);
    }

    /** A call that it answers unless it has heard one before. From now on it is taken that no answer came. */
    void calledToAnswer(long endUs, double delivery, long listensAfterUs) {
        beforeWaking = guessed(endUs);
        wakesUs = endUs + Air.WAKING_US;
        assumesLock = false;
        double asleep = 1 - beforeWaking;
        double silent = 1 - asleep * delivery * delivery;
        scale(1 / silent);
        guess(wakesUs + listensAfterUs, asleep * delivery * (1 - delivery) / silent);
    }

    /** From now on it is taken that no answer came, since one that comes ends all guessing. */
    void asked(long atUs, double delivery, long listensAfterUs) {
        double awake = guessed(atUs);
        double silent = 1 - awake * delivery * delivery;
        scale((1 - delivery) / silent);
        guess(atUs + listensAfterUs, awake * delivery * (1 - delivery) / silent);
    }

    /** From now on it is taken that the outcome was missed, since nothing more is owed otherwise. */
    void told(long atUs, double delivery) {
        scale((1 - delivery) / (1 - guessed(atUs) * delivery));
        assumesLock = true;
    }

    /** New work has come, for which it does matter that an outcome may have sent the device to sleep. */
    void forgetAssumedLock() {
        if (assumesLock) {
            guesses.clear();
        }
    }

    void listensUntil(long untilUs) {
        surelyUntilUs = untilUs;
    }

    void waitsForOutcomeUntil(long untilUs) {
        lockedUntilUs = Math.max(lockedUntilUs, untilUs - MARGIN_US);
    }

    /** It has had what it was woken for. */
    void served() {
        surelyUntilUs = 0;
        lockedUntilUs = 0;
        guesses.clear();
    }

    private double guessed(long atUs) {
        double chance = 0;
        for (Guess guess : guesses) {
            chance += atUs < guess.untilUs ? guess.chance : 0;
        }
        return Math.min(chance, 0.999);
    }

    private void scale(double factor) {
        guesses.forEach(guess -> guess.chance *= factor);
    }

    private void guess(long untilUs, double chance) {
        if (guesses.size() == MAX_GUESSES) {
            guesses.remove();
        }
        guesses.add(new Guess(untilUs, chance));
    }
}
