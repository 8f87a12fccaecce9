package org.rouse.wire;

/**
 * The nonce of each kind of frame. Its first byte, which is not sent, is the format's version and the kind, so a frame
 * of another version fails its tag.
 */
final class Nonces {
    private static final int DOWNLINK = 0x10;
    private static final int UPLINK = 0x11;
    private static final int JOIN = 0x12;

    private Nonces() {}

    /** The log issues an epoch to one boot of one gateway, which counts its frames. */
    static byte[] downlink(long epoch, long counter) {
        return new ByteWriter().u8(DOWNLINK).fixed(epoch, 6).fixed(counter, 6).toArray();
    }

    /** The counter holds the incarnation, and a count that flash keeps ahead of. */
    static byte[] uplink(long counter) {
        return new ByteWriter().u8(UPLINK).fixed(0, 6).fixed(counter, 6).toArray();
    }

    /** A blank device has nothing to count from, so it draws 64 bits at each boot. */
    static byte[] join(long drawn, long count) {
        return new ByteWriter().u8(JOIN).fixed(drawn, 8).fixed(count, 4).toArray();
    }
}
