package org.rouse.wire;

/**
 * Decides whether a frame bears a mark that its device may have. A tag gives away the mark that it was made with, and a forged tag
 * gives a random one. So where the log does not say which {@link DeviceLife} the device is in, two frames that agree vouch for each other.
 */
final class HeardMarks {
    private final FrameCipher own;
    private long nonce;
    private int markOfNonce;
    private int learnt;
    private int claimed;
    private long claimedCounter = -1;

    HeardMarks(FrameCipher own) {
        this.own = own;
    }

    int of(DeviceLife life) {
        if (life.nonce() != nonce || markOfNonce == DeviceLife.UNMARKED) {
            nonce = life.nonce();
            markOfNonce = DeviceLife.markOf(own, nonce);
        }
        return markOfNonce;
    }

    /** A frame of the incarnation that the log has given must be of the very life that it was given to. */
    static boolean isExact(DeviceLife life, int incarnation) {
        return life.isMarked() && incarnation == life.incarnation();
    }

    boolean accepts(int mark, DeviceLife life, int incarnation) {
        return mark == of(life) || (!isExact(life, incarnation) && (mark == DeviceLife.UNMARKED || mark == learnt));
    }

    /** For a frame that nothing else has vouched for. True if the one before it had the same mark, which is accepted from now on. */
    boolean learns(int mark, long counter) {
        boolean agrees = claimedCounter >= 0 && counter != claimedCounter && mark == claimed;
        claimed = mark;
        claimedCounter = counter;
        learnt = agrees ? mark : learnt;
        return agrees;
    }
}
