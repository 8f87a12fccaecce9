package org.rouse.wire;

/**
 * What the log knows of a device's time from one join to the next. Every tag of a joined device, in both directions, is XORed with
 * its life's <em>mark</em>: 32 secret bits that follow from its key and the nonce of its join. So a recorded frame passes in no other
 * life, even if a lost log gives the same numbers again.
 *
 * @param isMarked whether the device is known to have joined in this incarnation, and with firmware that has marks. Otherwise its
 *     mark may be zero, or that of a join which the log has lost
 */
public record DeviceLife(int incarnation, long nonce, boolean isMarked) {
    public static final DeviceLife UNKNOWN = new DeviceLife(0, 0, false);

    /** The mark of a blank device, and of one that joined with firmware of protocol 4. */
    public static final int UNMARKED = 0;

    static int markOf(FrameCipher own, long nonce) {
        int mark = own.tag(Nonces.mark(nonce), FrameCipher.NOTHING);
        return mark == UNMARKED ? 1 : mark;
    }
}
