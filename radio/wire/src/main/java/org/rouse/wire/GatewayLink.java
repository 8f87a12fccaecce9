package org.rouse.wire;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.rouse.wire.Drops.Cause;

/** A gateway's end of its cell's radio links: it seals frames for devices, and opens theirs. All of it is soft state. */
public final class GatewayLink {
    private final CellSecret secret;
    private final FrameCipher downlink;
    private final Map<Long, Peer> peers = new HashMap<>();
    private final Drops drops = new Drops();

    private int epoch;
    private long counter;

    /**
     * An authentic frame. After a gateway starts it may be an old one played again, which is why a join needs a
     * challenge.
     *
     * @param incarnation zero for a blank device, whose only item is a {@link Uplink.Join}
     * @param count goes up by one with each frame of a boot, so small gaps are losses; a boot makes it jump
     */
    public record Received(long hardwareId, int incarnation, long count, List<Uplink> items) {}

    private record Peer(FrameCipher cipher, ReplayWindow window) {}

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
        return downlink.seal(Nonces.downlink(epoch, counter), epoch, counter, new byte[0], items.payload());
    }

    /** Nothing if the frame is forged, repeated or malformed. Only an authentic sender is remembered. */
    public Optional<Received> open(Frame frame) {
        Peer peer = peers.get(frame.source());
        if (peer == null) {
            peer = new Peer(new FrameCipher(secret.uplinkKey(frame.source())), new ReplayWindow());
        }
        try {
            int incarnation = (int) (frame.counter() >>> DeviceLink.COUNT_BITS);
            return incarnation == 0 ? openJoin(peer, frame) : openJoined(peer, incarnation, frame);
        } catch (MalformedException e) {
            return drops.dropped(Cause.MALFORMED);
        }
    }

    public Drops drops() {
        return drops;
    }

    private Optional<Received> openJoined(Peer peer, int incarnation, Frame frame) {
        Optional<byte[]> plain = peer.cipher.open(Nonces.uplink(frame.counter()), frame, 0);
        if (plain.isEmpty()) {
            return drops.dropped(Cause.FORGED);
        }
        peers.put(frame.source(), peer);
        if (!peer.window.accept(frame.counter())) {
            return drops.dropped(Cause.REPLAYED);
        }
        long count = frame.counter() & DeviceLink.MAX_COUNT;
        return Optional.of(new Received(frame.source(), incarnation, count, UplinkCodec.parse(plain.get())));
    }

    private Optional<Received> openJoin(Peer peer, Frame frame) {
        long nonce = new ByteReader(frame.payload()).fixed(Long.BYTES);
        Optional<byte[]> plain = peer.cipher.open(Nonces.join(nonce, frame.counter()), frame, Long.BYTES);
        if (plain.isEmpty()) {
            return drops.dropped(Cause.FORGED);
        }
        ByteReader in = new ByteReader(plain.get());
        Uplink join =
                new Uplink.Join(nonce, (int) in.fixed(4), in.natural(), in.hasMore() ? ValueCodec.read(in) : null);
        return Optional.of(new Received(frame.source(), 0, frame.counter(), List.of(join)));
    }
}
