package org.rouse.wire;

/**
 * The nonce of each kind of frame. Its first byte, which is not sent, is the protocol's version and the kind, so a frame
 * of another version fails its tag.
 */
final class Nonces {
    static final int VERSION = GatewayLink.VERSION;

    private static final int DOWNLINK = 0;
    private static final int UPLINK = 1;
    private static final int JOIN = 2;
    private static final int UPLINK_MASK = 3;
    private static final int ADDRESSEE = 4;
    private static final int MARK = 5;

    /** A life can outlast an update of its firmware, so its mark stays that of this version. */
    static final int FIRST_MARKED_VERSION = 5;

    private Nonces() {}

    /** The log issues an epoch to one boot of one gateway, which counts its frames from a random place. */
    static byte[] downlink(int version, long epoch, long counter) {
        return begin(version, DOWNLINK).fixed(epoch, 6).fixed(counter, 6).toArray();
    }

    /** For the tags of {@link TaggedItems}. */
    static byte[] addressee(int version, long epoch, long counter) {
        return begin(version, ADDRESSEE).fixed(epoch, 6).fixed(counter, 6).toArray();
    }

    /** For {@link UplinkCipher}. */
    static byte[] uplinkMask(int version, int tag, long counter) {
        return begin(version, UPLINK_MASK)
                .fixed(0, 2)
                .fixed(tag, 4)
                .fixed(counter, 6)
                .toArray();
    }

    /** The counter holds the incarnation, and a count that flash keeps ahead of. */
    static byte[] uplink(int version, long counter) {
        return begin(version, UPLINK).fixed(0, 6).fixed(counter, 6).toArray();
    }

    /** A blank device has nothing to count from, so it draws 64 bits at each boot. */
    static byte[] join(int version, long drawn, long count) {
        return begin(version, JOIN).fixed(drawn, 8).fixed(count, 4).toArray();
    }

    /** For the mark of a {@link DeviceLife}, which is never sent. */
    static byte[] mark(long drawn) {
        return begin(FIRST_MARKED_VERSION, MARK).fixed(drawn, 8).fixed(0, 4).toArray();
    }

    private static ByteWriter begin(int version, int kind) {
        return new ByteWriter().u8(version << 4 | kind);
    }
}
