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

    /** For frames that any radio can carry. */
    public static List<Bytes> pack(List<Uplink> items) {
        return pack(items, Frame.LEAST_PAYLOAD_LIMIT_BYTES);
    }

    /** Packs the items, in order, into as few payloads as will hold them. */
    public static List<Bytes> pack(List<Uplink> items, int payloadLimitBytes) {
        List<Bytes> payloads = new ArrayList<>();
        ByteWriter out = new ByteWriter();
        UplinkCodec codec = new UplinkCodec();
        for (Uplink item : items) {
            int sizeBefore = out.size();
            codec.write(out, item);
            if (out.size() > payloadLimitBytes) {
                out.truncate(sizeBefore);
                payloads.add(new Bytes(out.toArray()));
                out = new ByteWriter();
                codec = new UplinkCodec();
                codec.write(out, item);
            }
        }
        if (out.size() > 0) {
            payloads.add(new Bytes(out.toArray()));
        }
        return payloads;
    }

    /** The caller never uses a count twice in an incarnation. */
    public Frame seal(int incarnation, long count, Bytes payload) {
        if (incarnation < 1 || incarnation > MAX_INCARNATION || count < 0 || count > MAX_COUNT) {
            throw new IllegalArgumentException("frame " + count + " of incarnation " + incarnation + " has no counter");
        }
        long counter = (long) incarnation << COUNT_BITS | count;
        return uplink.seal(Nonces.uplink(counter), hardwareId, counter, new byte[0], payload.toArray());
    }

    /** The caller never uses a count twice with one nonce. */
    public Frame sealJoin(long count, Uplink.Join join) {
        byte[] clear = new ByteWriter().fixed(join.nonce(), Long.BYTES).toArray();
        ByteWriter plain = new ByteWriter().fixed(join.token(), 4).varint(join.windowInMs());
        Value nameplate = join.nameplate();
        if (nameplate != null) {
            ValueCodec.write(plain, nameplate);
        }
        return uplink.seal(Nonces.join(join.nonce(), count), hardwareId, count, clear, plain.toArray());
    }

    /** Nothing if the frame is forged, repeated, from an earlier epoch or malformed. */
    public Optional<Received> open(Frame frame) {
        long sentUnder = frame.source();
        Optional<byte[]> plain = downlink.open(Nonces.downlink(sentUnder, frame.counter()), frame, 0);
        if (plain.isEmpty() || sentUnder <= 0 || sentUnder > Integer.MAX_VALUE) {
            return drops.dropped(Cause.FORGED);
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
}
