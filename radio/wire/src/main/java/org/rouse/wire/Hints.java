package org.rouse.wire;

import java.util.List;

/**
 * How a device is to use its radio for one prepare. No safety rests on any of it. The time is rounded up to one of
 * sixteen steps, the longest of which is 2 s.
 *
 * @param safety the part may overdraw the battery account
 * @param copies how many times the vote is sent, from 1 to 4
 * @param listenMs how long to listen for the outcome; after that it must be woken, or asks by itself
 */
public record Hints(boolean safety, int copies, int listenMs) {
    public static final int MAX_COPIES = 4;
    static final List<Integer> STEPS_MS =
            List.of(0, 10, 20, 30, 45, 60, 80, 100, 130, 170, 220, 300, 450, 700, 1000, 2000);

    /** One vote, and 300 ms of listening. It takes no bytes. */
    public static final Hints PLAIN = new Hints(false, 1, 300);

    public Hints {
        if (copies < 1 || copies > MAX_COPIES) {
            throw new IllegalArgumentException("a vote has from 1 to " + MAX_COPIES + " copies, not " + copies);
        }
        listenMs = STEPS_MS.get(step(listenMs));
    }

    static int step(int ms) {
        int step = 0;
        while (step < STEPS_MS.size() - 1 && STEPS_MS.get(step) < ms) {
            step++;
        }
        return step;
    }
}
