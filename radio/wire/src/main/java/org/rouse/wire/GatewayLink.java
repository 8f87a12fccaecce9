package org.rouse.wire;

import static org.rouse.wire.FrameCipher.NOTHING;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.rouse.wire.Drops.Cause;

/** A gateway's end of its cell's radio links: it seals frames for devices, and opens theirs. All of it is soft state. */
public final class GatewayLink {
    /** Of the radio protocol. */
    public static final int VERSION = 5;

    /** A gateway serves firmware of this version too. It has no marks, so nothing tells one {@link DeviceLife} from another. */
    public static final int PREVIOUS_VERSION = 4;

    /** Those that are not served, but whose frames are told from forgeries. */
    private static final List<Integer> FOREIGN_VERSIONS = List.of(1, 2, 3, VERSION + 1);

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
            long hardwareId,
            int version,
            int incarnation,
            int mark,
            long count,
            List<Uplink> items,
            boolean wasShort,
            boolean overtaken) {}

    private static final class Sender {
        final FrameCipher cipher;
        final ReplayWindow window = new ReplayWindow();
        final HeardMarks marks;
        int version;

        Sender(FrameCipher cipher) {
            this.cipher = cipher;
            marks = new HeardMarks(cipher);
        }

        /** The likelier first. */
        List<Integer> servedVersions() {
            return version == PREVIOUS_VERSION
                    ? List.of(PREVIOUS_VERSION, VERSION)
                    : List.of(VERSION, PREVIOUS_VERSION);
        }
    }

    /**
     * A cluster that was lost may have used this secret, and with any epoch. Nothing remembers that, so the counter starts at a
     * random place among 2^47.
     *
     * @param drawn random, and drawn afresh for each instance
     */
    public GatewayLink(CellSecret secret, long drawn) {
        counter = drawn & (Frame.MAX_COUNTER >>> 1);
        this.secret = secret;
        this.downlink = new FrameCipher(secret.downlinkKey());
    }

    /**
     * The counter runs on through all epochs, and what is left of its 48 bits is never used up.
     *
     * @param epoch issued by the log to this boot of this gateway, and never used through another instance
     * @param hardwareIds gives that of each address in the items
     * @param marks gives the mark to speak to each address with. It is asked once for each, unless the frame's version has no marks
     */
    public Frame seal(int epoch, DownlinkPacker items, IntToLongFunction hardwareIds, IntUnaryOperator marks) {
        if (epoch <= 0 || epoch < this.epoch) {
            throw new IllegalArgumentException("epoch " + epoch + " was never issued, or is older than " + this.epoch);
        }
        this.epoch = epoch;
        counter++;
        byte[] payload = items.payload();
        byte[] nonce = Nonces.addressee(items.version(), epoch, counter);
        IntUnaryOperator markAt =
                address -> address == Downlink.EVERYONE || items.version() < Nonces.FIRST_MARKED_VERSION
                        ? DeviceLife.UNMARKED
                        : marks.applyAsInt(address);
        List<Integer> tags = new ArrayList<>();
        for (int address : TaggedItems.addresses(items.items())) {
            tags.add(cipherOf(address, hardwareIds).tag(nonce, payload) ^ markAt.applyAsInt(address));
        }
        List<BareOutcome> bare = new ArrayList<>();
        for (DownlinkPacker.Bare one : items.bare()) {
            bare.add(one.outcome());
            tags.add(cipherOf(one.subject().device(), hardwareIds)
                            .tag(nonce, one.outcome().encodedInFull(one.subject()))
                    ^ markAt.applyAsInt(one.subject().device()));
        }
        return new TaggedItems(bare, items.items(), new Bytes(payload), tags)
                .seal(downlink, items.version(), epoch, counter);
    }

    /**
     * Nothing if the frame is forged, repeated, misread, malformed or of another life than the logged one with the same incarnation.
     * Its sender is remembered, so the caller passes only frames of the cell's devices.
     */
    public Optional<Received> open(Frame frame, ShortUplink.Guess guess, DeviceLife life) {
        Sender sender = senders.computeIfAbsent(frame.source(), this::newSender);
        try {
            return incarnation(frame) == 0 ? openJoin(sender, frame) : openJoined(sender, frame, guess, life);
        } catch (MalformedException e) {
            return drops.dropped(Cause.MALFORMED);
        }
    }

    /** The version of the protocol in which this device was last heard, or zero. */
    public int versionOf(long hardwareId) {
        Sender sender = senders.get(hardwareId);
        return sender == null ? 0 : sender.version;
    }

    public int markOf(long hardwareId, DeviceLife life) {
        return senders.computeIfAbsent(hardwareId, this::newSender).marks.of(life);
    }

    public static boolean serves(int version) {
        return version == VERSION || version == PREVIOUS_VERSION;
    }

    public Drops drops() {
        return drops;
    }

    private FrameCipher cipherOf(int address, IntToLongFunction hardwareIds) {
        return address == Downlink.EVERYONE
                ? downlink
                : senders.computeIfAbsent(hardwareIds.applyAsLong(address), this::newSender).cipher;
    }

    private Sender newSender(long hardwareId) {
        return new Sender(new FrameCipher(secret.uplinkKey(hardwareId)));
    }

    /** What a frame says, and the mark that it bears, if it is of this version. */
    private record Reading(int version, Bytes plain, List<Uplink> meant, int mark) {}

    private Optional<Received> openJoined(Sender sender, Frame frame, ShortUplink.Guess guess, DeviceLife life) {
        boolean isExact = HeardMarks.isExact(life, incarnation(frame));
        Reading current = null;
        boolean mayBeMisread = false;
        for (int version : isExact ? List.of(VERSION) : sender.servedVersions()) {
            UplinkCipher cipher = new UplinkCipher(sender.cipher, version);
            byte[] plain = cipher.peek(frame);
            List<Uplink> meant = ShortUplink.isShort(plain) ? ShortUplink.expand(plain, guess) : List.of();
            Reading reading = new Reading(
                    version, new Bytes(plain), meant, cipher.markOn(frame, plain, UplinkCodec.payload(meant)));
            if (version == VERSION
                    ? sender.marks.accepts(reading.mark, life, incarnation(frame))
                    : reading.mark == DeviceLife.UNMARKED) {
                return take(sender, frame, reading);
            }
            current = version == VERSION ? reading : current;
            mayBeMisread |= !meant.isEmpty();
        }
        if (!isExact && current != null && sender.marks.learns(current.mark, frame.counter())) {
            return take(sender, frame, current);
        }
        return reject(sender, frame, mayBeMisread ? Cause.MISREAD : Cause.FORGED);
    }

    private Optional<Received> take(Sender sender, Frame frame, Reading reading) {
        if (!sender.window.accept(frame.counter())) {
            return drops.dropped(Cause.REPLAYED);
        }
        boolean overtaken = sender.window.isBehind(frame.counter());
        if (!overtaken) {
            sender.version = reading.version;
        }
        long count = frame.counter() & DeviceLink.MAX_COUNT;
        List<Uplink> items = reading.meant.isEmpty() ? UplinkCodec.parse(reading.plain.toArray()) : reading.meant;
        return Optional.of(new Received(
                frame.source(),
                reading.version,
                incarnation(frame),
                reading.mark,
                count,
                items,
                !reading.meant.isEmpty(),
                overtaken));
    }

    private Optional<Received> openJoin(Sender sender, Frame frame) {
        for (int version : sender.servedVersions()) {
            Optional<byte[]> plain = openJoin(sender, frame, version);
            if (plain.isPresent()) {
                sender.version = version;
                ByteReader in = new ByteReader(plain.get());
                Uplink join = new Uplink.Join(
                        joinNonce(frame), (int) in.fixed(4), in.natural(), in.hasMore() ? ValueCodec.read(in) : null);
                return Optional.of(new Received(
                        frame.source(), version, 0, DeviceLife.UNMARKED, frame.counter(), List.of(join), false, false));
            }
        }
        return reject(sender, frame, Cause.FORGED);
    }

    private static Optional<byte[]> openJoin(Sender sender, Frame frame, int version) {
        return sender.cipher.open(Nonces.join(version, joinNonce(frame), frame.counter()), frame, Long.BYTES, NOTHING);
    }

    private Optional<Received> reject(Sender sender, Frame frame, Cause otherwise) {
        for (int version : FOREIGN_VERSIONS) {
            boolean isAuthentic = incarnation(frame) == 0
                    ? openJoin(sender, frame, version).isPresent()
                    : new UplinkCipher(sender.cipher, version).isAuthentic(frame);
            if (isAuthentic) {
                sender.version = version;
                return drops.dropped(Cause.OTHER_VERSION);
            }
        }
        return drops.dropped(otherwise);
    }

    private static int incarnation(Frame frame) {
        return (int) (frame.counter() >>> DeviceLink.COUNT_BITS);
    }

    private static long joinNonce(Frame frame) {
        return new ByteReader(frame.payload()).fixed(Long.BYTES);
    }
}
