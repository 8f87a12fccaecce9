package org.rouse.wire;

/**
 * How a device is to use its radio for one prepare. No safety rests on any of it.
 *
 * @param safety the part is of a {@code safety} transaction
 * @param copies how many times the vote is sent
 * @param restsAfterMs if not zero, the outcome is far off: listen this long, and then sleep until called. It is rounded
 *     down to a multiple of 8, and is at most 120.
 */
public record Hints(boolean safety, int copies, int restsAfterMs) {
    private static final int STEP_MS = 8;
    private static final int MOST_STEPS = 15;

    /** One vote, and listening as the {@link Brief} says. It takes no bytes. */
    public static final Hints PLAIN = new Hints(false, 1, 0);

    public Hints {
        if (copies < 1 || copies > Brief.MOST_COPIES) {
            throw new IllegalArgumentException("a vote has from 1 to " + Brief.MOST_COPIES + " copies, not " + copies);
        }
        restsAfterMs = Math.max(0, Math.min(restsAfterMs / STEP_MS, MOST_STEPS)) * STEP_MS;
    }

    int toByte() {
        return (restsAfterMs / STEP_MS) << 4 | (copies - 1) << 1 | (safety ? 1 : 0);
    }

    static Hints ofByte(int bits) {
        return new Hints((bits & 1) != 0, (bits >> 1 & 3) + 1, (bits >> 4) * STEP_MS);
    }
}
