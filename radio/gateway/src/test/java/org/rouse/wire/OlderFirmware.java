package org.rouse.wire;

import static org.rouse.wire.FrameCipher.NOTHING;
import static org.rouse.wire.GatewayLink.PREVIOUS_VERSION;
import static org.rouse.wire.GatewayLink.VERSION;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Makes some devices pass for firmware of the protocol's previous version, by sealing their frames again in both directions. It serves one of them at a time. */
public final class OlderFirmware {
    public final Set<Long> hardwareIds = new HashSet<>();

    private final CellSecret secret;

    /** Of the real firmware behind it, by its last long frame. */
    private int mark;

    public OlderFirmware(CellSecret secret) {
        this.secret = secret;
    }

    /** A short frame is lost, since only its gateway can guess what its tag covers. */
    public Frame uplink(Frame frame) {
        if (!hardwareIds.contains(frame.source())) {
            return frame;
        }
        FrameCipher own = new FrameCipher(secret.uplinkKey(frame.source()));
        if (frame.counter() <= DeviceLink.MAX_COUNT) {
            byte[] clear = new ByteReader(frame.payload()).bytes(Long.BYTES);
            long drawn = new ByteReader(clear).fixed(Long.BYTES);
            byte[] plain = own.open(Nonces.join(VERSION, drawn, frame.counter()), frame, Long.BYTES, NOTHING)
                    .orElseThrow();
            mark = DeviceLife.UNMARKED;
            byte[] nonce = Nonces.join(PREVIOUS_VERSION, drawn, frame.counter());
            return own.seal(nonce, frame.source(), frame.counter(), clear, plain, NOTHING);
        }
        byte[] plain = new UplinkCipher(own, VERSION).peek(frame);
        if (ShortUplink.isShort(plain)) {
            return new Frame(frame.source(), frame.counter(), 0, frame.payload());
        }
        mark = new UplinkCipher(own, VERSION).markOn(frame, plain, NOTHING);
        return seal(frame.source(), frame.counter(), plain);
    }

    /** What they cannot open, and a bare outcome, reaches them as noise. What they can, no other device can. */
    public Frame downlink(Frame frame, List<Long> addressees) {
        List<Long> older = addressees.stream().filter(hardwareIds::contains).toList();
        if (older.isEmpty()) {
            return frame;
        }
        FrameCipher cell = new FrameCipher(secret.downlinkKey());
        FrameCipher own = new FrameCipher(secret.uplinkKey(older.get(0)));
        byte[] plain = cell.mask(Nonces.downlink(PREVIOUS_VERSION, frame.source(), frame.counter()), frame.payload());
        if (own.tag(Nonces.addressee(PREVIOUS_VERSION, frame.source(), frame.counter()), plain) != frame.tag()) {
            return new Frame(frame.source(), frame.counter(), 0, frame.payload());
        }
        List<Downlink> items = DownlinkParser.parse(plain);
        int tag = own.tag(Nonces.addressee(VERSION, frame.source(), frame.counter()), plain) ^ mark;
        return new TaggedItems(items, new Bytes(plain), List.of(tag))
                .seal(cell, VERSION, frame.source(), frame.counter());
    }

    private Frame seal(long hardwareId, long counter, byte[] plain) {
        return new UplinkCipher(new FrameCipher(secret.uplinkKey(hardwareId)), PREVIOUS_VERSION)
                .seal(hardwareId, counter, plain, NOTHING, DeviceLife.UNMARKED);
    }
}
