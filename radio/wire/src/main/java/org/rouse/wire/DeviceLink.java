package org.rouse.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rouse.tuples.Value;
import org.rouse.wire.Drops.Cause;

/** A device's end of its radio link: it seals frames for the gateway, and opens the gateway's. */
public final class DeviceLink {
    static final int COUNT_BITS = 28;
    public static final long MAX_COUNT = (1L << COUNT_BITS) - 1;
    public static final int MAX_INCARNATION = (int) (Frame.MAX_COUNTER >>> COUNT_BITS);

    private final long hardwareId;
    private final FrameCipher uplink;
    private final FrameCipher downlink;
    private final Drops drops = new Drops();

    private long epoch;
    private ReplayWindow window = new ReplayWindow();

    /** An authentic frame from the newest gateway heard since power came on, with the items of all its devices. */
    public record Received(int epoch, long counter, List<Downlink> items) {}

    public DeviceLink(long hardwareId, DeviceKeys keys) {
        this.hardwareId = hardwareId;
        this.uplink = new FrameCipher(keys.device());
        this.downlink = new FrameCipher(keys.cell());
    }

    /** Shares the items, in order, among as few frames as will hold them. */
    public static List<List<Uplink>> pack(List<Uplink> items, int payloadLimitBytes) {
        List<List<Uplink>> frames = new ArrayList<>(1);
        ByteWriter out = new ByteWriter();
        UplinkCodec codec = new UplinkCodec();
        int first = 0;
        for (int index = 0; index < items.size(); index++) {
            codec.write(out, items.get(index));
            if (out.size() > payloadLimitBytes) {
                frames.add(items.subList(first, index));
                first = index;
                out = new ByteWriter();
                codec = new UplinkCodec();
                codec.write(out, items.get(index));
            }
        }
        if (first < items.size()) {
            frames.add(items.subList(first, items.size()));
        }
        return frames;
    }

    /**
     * The caller never uses a count twice in an incarnation.
     *
     * @param abbreviates whether to use a {@link ShortUplink short form}, if the items have one
     */
    public Frame seal(int incarnation, long count, List<Uplink> items, boolean abbreviates) {
        if (incarnation < 1 || incarnation > MAX_INCARNATION || count < 0 || count > MAX_COUNT) {
            throw new IllegalArgumentException("frame " + count + " of incarnation " + incarnation + " has no counter");
        }
        long counter = (long) incarnation << COUNT_BITS | count;
        byte[] nonce = Nonces.uplink(Nonces.VERSION, counter);
        byte[] whole = UplinkCodec.payload(items);
        Optional<byte[]> brief = abbreviates ? ShortUplink.abbreviate(items) : Optional.empty();
        return brief.isPresent()
                ? uplink.seal(nonce, hardwareId, counter, FrameCipher.NOTHING, brief.get(), whole)
                : uplink.seal(nonce, hardwareId, counter, FrameCipher.NOTHING, whole, FrameCipher.NOTHING);
    }

    /** The caller never uses a count twice with one nonce. */
    public Frame sealJoin(long count, Uplink.Join join) {
        byte[] clear = new ByteWriter().fixed(join.nonce(), Long.BYTES).toArray();
        ByteWriter plain = new ByteWriter().fixed(join.token(), 4).varint(join.windowInMs());
        Value nameplate = join.nameplate();
        if (nameplate != null) {
            ValueCodec.write(plain, nameplate);
        }
        return uplink.seal(
                Nonces.join(Nonces.VERSION, join.nonce(), count),
                hardwareId,
                count,
                clear,
                plain.toArray(),
                FrameCipher.NOTHING);
    }

    /** Nothing if the frame is forged, repeated, from an earlier epoch or malformed. */
    public Optional<Received> open(Frame frame) {
        long sentUnder = frame.source();
        Optional<byte[]> plain = open(Nonces.VERSION, frame);
        if (plain.isEmpty() || sentUnder <= 0 || sentUnder > Integer.MAX_VALUE) {
            return drops.dropped(
                    Nonces.NEIGHBOURS.stream()
                                    .anyMatch(other -> open(other, frame).isPresent())
                            ? Cause.OTHER_VERSION
                            : Cause.FORGED);
        }
        if (sentUnder > epoch) {
            epoch = sentUnder;
            window = new ReplayWindow();
        }
        if (sentUnder < epoch || !window.accept(frame.counter())) {
            return drops.dropped(Cause.REPLAYED);
        }
        try {
            return Optional.of(new Received((int) epoch, frame.counter(), DownlinkParser.parse(plain.get())));
        } catch (MalformedException e) {
            return drops.dropped(Cause.MALFORMED);
        }
    }

    public Drops drops() {
        return drops;
    }

    private Optional<byte[]> open(int version, Frame frame) {
        return downlink.open(Nonces.downlink(version, frame.source(), frame.counter()), frame, 0, FrameCipher.NOTHING);
    }
}
