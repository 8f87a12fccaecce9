package org.rouse.wire;

import static org.rouse.wire.FrameCipher.NOTHING;

/**
 * Seals a joined device's frames so that a counter may safely come twice, as it can when a device is wiped and a log that was
 * lost gives its incarnation again. The tag is made first, from the counter and the content, and goes into the nonce that
 * encrypts. So frames that differ have different nonces. This is the synthetic IV of RFC 5297, built from CCM.
 */
final class UplinkCipher {
    private static final int LAST_PLAIN_VERSION = 2;

    private final FrameCipher cipher;
    private final int version;

    UplinkCipher(FrameCipher cipher, int version) {
        this.cipher = cipher;
        this.version = version;
    }

    /** {@code unsent} is covered by the tag, so the receiver must know it. */
    Frame seal(long source, long counter, byte[] plain, byte[] unsent, int mark) {
        int tag = tag(counter, plain, unsent) ^ mark;
        return new Frame(source, counter, tag, cipher.mask(Nonces.uplinkMask(version, tag, counter), plain));
    }

    /** The payload as it would read if it were authentic. */
    byte[] peek(Frame frame) {
        return cipher.mask(Nonces.uplinkMask(version, frame.tag(), frame.counter()), frame.payload());
    }

    /** The mark of the {@link DeviceLife} that made the frame. It is random if the frame is forged. */
    int markOn(Frame frame, byte[] plain, byte[] unsent) {
        return tag(frame.counter(), plain, unsent) ^ frame.tag();
    }

    /** For naming the version of firmware that is not served. Up to version 2 a frame was plain CCM. */
    boolean isAuthentic(Frame frame) {
        return version <= LAST_PLAIN_VERSION
                ? cipher.open(Nonces.uplink(version, frame.counter()), frame, 0, NOTHING)
                        .isPresent()
                : markOn(frame, peek(frame), NOTHING) == DeviceLife.UNMARKED;
    }

    private int tag(long counter, byte[] plain, byte[] unsent) {
        return cipher.tag(
                Nonces.uplink(version, counter),
                new ByteWriter().sized(plain).bytes(unsent).toArray());
    }
}
