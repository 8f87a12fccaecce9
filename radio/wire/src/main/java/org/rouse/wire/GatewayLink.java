package org.rouse.wire;

import static org.rouse.wire.FrameCipher.NOTHING;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rouse.wire.Drops.Cause;

/** A gateway's end of its cell's radio links: it seals frames for devices, and opens theirs. All of it is soft state. */
public final class GatewayLink {
    /** Of the radio protocol. */
    public static final int VERSION = 2;

    private final CellSecret secret;
    private final FrameCipher downlink;
    private final Map<Long, Sender> senders = new HashMap<>();
    private final Drops drops = new Drops();
    private int epoch;
    private long counter;

    /**
     * An authentic frame. After a gateway starts it may be an old one played again, which is why a join needs a
     * challenge.
     *
     * @param incarnation zero for a blank device, whose only item is a {@link Uplink.Join}
     * @param count goes up by one with each frame of a boot, so small gaps are losses; a boot makes it jump
     * @param wasShort it came in a short form, so the device has this gateway's brief
     * @param overtaken a later frame of the device has come before it, so it may be seconds old
     */
    public record Received(
            long hardwareId, int incarnation, long count, List<Uplink> items, boolean wasShort, boolean overtaken) {}

    private static final class Sender {
        final FrameCipher cipher;
        final ReplayWindow window = new ReplayWindow();
        int version;

        Sender(FrameCipher cipher) {
            this.cipher = cipher;
        }
    }

    public GatewayLink(CellSecret secret) {
        this.secret = secret;
        this.downlink = new FrameCipher(secret.downlinkKey());
    }

    /**
     * The counter runs on through all epochs, and its 48 bits are never used up.
     *
     * @param epoch issued by the log to this boot of this gateway, and never used through another instance
     */
    public Frame seal(int epoch, DownlinkPacker items) {
        if (epoch <= 0 || epoch < this.epoch) {
            throw new IllegalArgumentException("epoch " + epoch + " was never issued, or is older than " + this.epoch);
        }
        this.epoch = epoch;
        counter++;
        return downlink.seal(
                Nonces.downlink(VERSION, epoch, counter), epoch, counter, NOTHING, items.payload(), NOTHING);
    }

    /** Nothing if the frame is forged, repeated, misread or malformed. Only an authentic sender is remembered. */
    public Optional<Received> open(Frame frame, ShortUplink.Guess guess) {
        Sender sender = senders.get(frame.source());
        if (sender == null) {
            sender = new Sender(new FrameCipher(secret.uplinkKey(frame.source())));
        }
        try {
            return incarnation(frame) == 0 ? openJoin(sender, frame) : openJoined(sender, frame, guess);
        } catch (MalformedException e) {
            return drops.dropped(Cause.MALFORMED);
        }
    }

    /** The version of the protocol in which this device was last heard, or zero. */
    public int versionOf(long hardwareId) {
        Sender sender = senders.get(hardwareId);
        return sender == null ? 0 : sender.version;
    }

    public Drops drops() {
        return drops;
    }

    private Optional<Received> openJoined(Sender sender, Frame frame, ShortUplink.Guess guess) {
        byte[] nonce = Nonces.uplink(VERSION, frame.counter());
        byte[] plain = sender.cipher.peek(nonce, frame);
        boolean isShort = ShortUplink.isShort(plain);
        List<Uplink> meant = isShort ? ShortUplink.expand(plain, guess) : List.of();
        if (sender.cipher.open(nonce, frame, 0, UplinkCodec.payload(meant)).isEmpty()) {
            return reject(sender, frame, meant.isEmpty() ? Cause.FORGED : Cause.MISREAD);
        }
        heard(sender, frame, VERSION);
        if (!sender.window.accept(frame.counter())) {
            return drops.dropped(Cause.REPLAYED);
        }
        long count = frame.counter() & DeviceLink.MAX_COUNT;
        List<Uplink> items = meant.isEmpty() ? UplinkCodec.parse(plain) : meant;
        boolean overtaken = sender.window.isBehind(frame.counter());
        return Optional.of(new Received(frame.source(), incarnation(frame), count, items, isShort, overtaken));
    }

    private Optional<Received> openJoin(Sender sender, Frame frame) {
        Optional<byte[]> plain = openLong(sender, frame, VERSION);
        if (plain.isEmpty()) {
            return reject(sender, frame, Cause.FORGED);
        }
        heard(sender, frame, VERSION);
        ByteReader in = new ByteReader(plain.get());
        Uplink join = new Uplink.Join(
                joinNonce(frame), (int) in.fixed(4), in.natural(), in.hasMore() ? ValueCodec.read(in) : null);
        return Optional.of(new Received(frame.source(), 0, frame.counter(), List.of(join), false, false));
    }

    private Optional<Received> reject(Sender sender, Frame frame, Cause otherwise) {
        for (int version : Nonces.NEIGHBOURS) {
            if (openLong(sender, frame, version).isPresent()) {
                heard(sender, frame, version);
                return drops.dropped(Cause.OTHER_VERSION);
            }
        }
        return drops.dropped(otherwise);
    }

    private void heard(Sender sender, Frame frame, int version) {
        sender.version = version;
        senders.put(frame.source(), sender);
    }

    private static Optional<byte[]> openLong(Sender sender, Frame frame, int version) {
        return incarnation(frame) == 0
                ? sender.cipher.open(
                        Nonces.join(version, joinNonce(frame), frame.counter()), frame, Long.BYTES, NOTHING)
                : sender.cipher.open(Nonces.uplink(version, frame.counter()), frame, 0, NOTHING);
    }

    private static int incarnation(Frame frame) {
        return (int) (frame.counter() >>> DeviceLink.COUNT_BITS);
    }

    private static long joinNonce(Frame frame) {
        return new ByteReader(frame.payload()).fixed(Long.BYTES);
    }
}
