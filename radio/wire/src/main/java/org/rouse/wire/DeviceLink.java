package org.rouse.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;
import org.rouse.wire.Drops.Cause;

/**
 * A device's end of its radio link: it seals frames for the gateway, and opens the gateway's.
 *
 * <p>Any device of the cell may be stolen, so only what bears this device's own key counts as the gateway's word. It speaks one
 * version of the protocol, and nothing that it hears can change that.
 */
public final class DeviceLink {
    static final int COUNT_BITS = 28;
    public static final long MAX_COUNT = (1L << COUNT_BITS) - 1;
    public static final int MAX_INCARNATION = (int) (Frame.MAX_COUNTER >>> COUNT_BITS);

    private final long hardwareId;
    private final FrameCipher own;
    private final FrameCipher cell;
    private final UplinkCipher uplink;
    private final RecentMarks recentMarks = new RecentMarks();
    private final Drops drops = new Drops();

    private int mark = DeviceLife.UNMARKED;
    private long epoch;
    private ReplayWindow window = new ReplayWindow();

    /** The last frame that was taken for its {@link Downlink#EVERYONE} alone. */
    private long unprovenEpoch;

    private long unprovenCounter;
    private boolean outdated;

    /**
     * A frame from the newest gateway heard since power came on, with the items of all its devices.
     *
     * @param proven it bears this device's own key and mark. Otherwise it may be a recording, or any device of the cell may have made
     *     it, and it only asks the device to listen or to answer
     */
    public record Received(int epoch, long counter, List<Downlink> items, boolean proven) {}

    private enum Proof {
        OF_THIS_LIFE,
        OF_THIS_DEVICE,
        OF_THE_CELL
    }

    private record Opened(List<Downlink> items, Proof proof) {}

    /** A bare outcome that does not fit is most likely a spare copy, so it is not counted as forged. */
    private static final Opened FOR_OTHERS = new Opened(List.of(), Proof.OF_THE_CELL);

    public DeviceLink(long hardwareId, DeviceKeys keys) {
        this.hardwareId = hardwareId;
        this.own = new FrameCipher(keys.device());
        this.cell = new FrameCipher(keys.cell());
        this.uplink = new UplinkCipher(own, Nonces.VERSION);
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
     * The caller never uses a count twice between two joins.
     *
     * @param abbreviates whether to use a {@link ShortUplink short form}, if the items have one
     */
    public Frame seal(int incarnation, long count, List<Uplink> items, boolean abbreviates) {
        if (incarnation < 1 || incarnation > MAX_INCARNATION || count < 0 || count > MAX_COUNT) {
            throw new IllegalArgumentException("frame " + count + " of incarnation " + incarnation + " has no counter");
        }
        long counter = (long) incarnation << COUNT_BITS | count;
        byte[] whole = UplinkCodec.payload(items);
        Optional<byte[]> brief = abbreviates ? ShortUplink.abbreviate(items) : Optional.empty();
        return brief.isPresent()
                ? uplink.seal(hardwareId, counter, brief.get(), whole, mark)
                : uplink.seal(hardwareId, counter, whole, FrameCipher.NOTHING, mark);
    }

    /** The caller never uses a count twice with one nonce. */
    public Frame sealJoin(long count, Uplink.Join join) {
        byte[] clear = new ByteWriter().fixed(join.nonce(), Long.BYTES).toArray();
        ByteWriter plain = new ByteWriter().fixed(join.token(), 4).varint(join.windowInMs());
        Value nameplate = join.nameplate();
        if (nameplate != null) {
            ValueCodec.write(plain, nameplate);
        }
        return own.seal(
                Nonces.join(Nonces.VERSION, join.nonce(), count),
                hardwareId,
                count,
                clear,
                plain.toArray(),
                FrameCipher.NOTHING);
    }

    /**
     * Nothing if the frame is forged, repeated, from an earlier epoch, malformed or for others.
     *
     * @param address the device's own, or zero while it is blank
     */
    public Optional<Received> open(Frame frame, int address) {
        return open(frame, address, null);
    }

    /** For a device that may hold a lock. {@code lowestLock} is what a {@link BareOutcome} would be for. */
    public Optional<Received> open(Frame frame, int address, BareOutcome.@Nullable Subject lowestLock) {
        outdated = false;
        Opened opened = open(frame, address, lowestLock, Nonces.VERSION);
        if (opened == null) {
            return drops.dropped(
                    open(frame, address, null, GatewayLink.PREVIOUS_VERSION) == null
                            ? Cause.FORGED
                            : Cause.OTHER_VERSION);
        }
        if (opened.equals(FOR_OTHERS)) {
            return drops.dropped(Cause.MISREAD);
        }
        if (opened.proof == Proof.OF_THIS_LIFE) {
            return takeProven(frame, opened.items);
        }
        outdated = opened.proof == Proof.OF_THIS_DEVICE && frame.source() < epoch;
        return takeUnproven(
                frame,
                opened.proof == Proof.OF_THIS_DEVICE ? summons(opened.items, address) : forEveryone(opened.items));
    }

    /** Its gateway does not know its mark, and will learn that from any answer. Pieces of a welcome are only spare copies. */
    private static List<Downlink> summons(List<Downlink> items, int address) {
        List<Downlink> own = items.stream()
                .filter(item -> address == 0 || item.device() == address || item.device() == Downlink.EVERYONE)
                .filter(item -> !(item instanceof Downlink.Welcome || item instanceof Downlink.Fragment))
                .toList();
        List<Downlink> attend =
                own.stream().filter(Downlink.Attend.class::isInstance).toList();
        return attend.isEmpty() && !own.isEmpty()
                ? List.of(new Downlink.Ping(address == 0 ? own.get(0).device() : address))
                : attend;
    }

    private static List<Downlink> forEveryone(List<Downlink> items) {
        return items.stream().filter(item -> item.device() == Downlink.EVERYONE).toList();
    }

    /** The mark of the {@link DeviceLife} that begins with a welcome for this nonce. */
    public int markOf(long nonce) {
        return DeviceLife.markOf(own, nonce);
    }

    /** Seals and opens frames with this mark from now on. */
    public void setMark(int ofItsLife) {
        mark = ofItsLife;
    }

    /** For a device that has just started, and has this epoch in its flash. Any frame of an earlier one is a recording. */
    public void goOnFrom(int knownEpoch) {
        epoch = knownEpoch;
    }

    /** This end's epoch, if the last frame bore this device's key and was dropped for an earlier one. */
    public Optional<Uplink.Ahead> aheadOfLastFrame() {
        return outdated ? Optional.of(new Uplink.Ahead((int) epoch)) : Optional.empty();
    }

    public Drops drops() {
        return drops;
    }

    private Optional<Received> takeProven(Frame frame, List<Downlink> items) {
        if (frame.source() > epoch) {
            epoch = frame.source();
            window = new ReplayWindow();
        }
        outdated = frame.source() < epoch;
        if (outdated || !window.accept(frame.counter())) {
            return drops.dropped(Cause.REPLAYED);
        }
        // A thief's counter must not outlast the gateway's next word.
        unprovenEpoch = epoch;
        unprovenCounter = frame.counter();
        return Optional.of(new Received((int) epoch, frame.counter(), items, true));
    }

    /** Its epoch and counter may be a thief's, so they have no bearing on proven frames. */
    private Optional<Received> takeUnproven(Frame frame, List<Downlink> items) {
        if (frame.source() < epoch || (frame.source() == unprovenEpoch && frame.counter() <= unprovenCounter)) {
            return drops.dropped(Cause.REPLAYED);
        }
        unprovenEpoch = frame.source();
        unprovenCounter = frame.counter();
        return Optional.of(new Received((int) frame.source(), frame.counter(), items, false));
    }

    private @Nullable Opened open(Frame frame, int address, BareOutcome.@Nullable Subject lowestLock, int version) {
        if (frame.source() <= 0 || frame.source() > Integer.MAX_VALUE) {
            return null;
        }
        TaggedItems content;
        try {
            content = TaggedItems.read(
                    frame.tag(), cell.mask(Nonces.downlink(version, frame.source(), frame.counter()), frame.payload()));
        } catch (MalformedException e) {
            return null;
        }
        byte[] nonce = Nonces.addressee(version, frame.source(), frame.counter());
        List<Integer> named = TaggedItems.addresses(content.items());
        if (address == 0 ? !named.isEmpty() : named.contains(address)) {
            int tag = own.tag(nonce, content.encoded().toArray());
            if (address == 0 ? content.tags().contains(tag) : content.hasTag(address, tag ^ mark)) {
                return new Opened(content.items(), Proof.OF_THIS_LIFE);
            }
            if (address == 0 && version == Nonces.VERSION && recentMarks.isNew(frame)) {
                for (int place = 0; place < named.size(); place++) {
                    if (recentMarks.repeats(content.tags().get(place) ^ tag)) {
                        return new Opened(List.of(new Downlink.Ping(named.get(place))), Proof.OF_THIS_DEVICE);
                    }
                }
            }
            if (address != 0 && content.hasTag(address, tag)) {
                return new Opened(content.items(), Proof.OF_THIS_DEVICE);
            }
        } else if (lowestLock != null) {
            BareOutcome outcome = content.bareWith(bare -> own.tag(nonce, bare.encodedInFull(lowestLock)) ^ mark);
            if (outcome != null) {
                return new Opened(outcome.inFull(lowestLock), Proof.OF_THIS_LIFE);
            }
        }
        if (named.contains(Downlink.EVERYONE)
                && content.hasTag(
                        Downlink.EVERYONE, cell.tag(nonce, content.encoded().toArray()))) {
            return new Opened(content.items(), Proof.OF_THE_CELL);
        }
        return version == Nonces.VERSION && !content.bare().isEmpty() && !named.contains(address) ? FOR_OTHERS : null;
    }
}
