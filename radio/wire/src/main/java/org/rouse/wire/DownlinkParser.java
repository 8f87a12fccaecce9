package org.rouse.wire;

import static org.rouse.wire.DownlinkKind.ATTEND;
import static org.rouse.wire.DownlinkKind.ATTEND_FOR_SAFETY;
import static org.rouse.wire.DownlinkKind.BRIEFING;
import static org.rouse.wire.DownlinkKind.CHALLENGE;
import static org.rouse.wire.DownlinkKind.CODE_MASK;
import static org.rouse.wire.DownlinkKind.COMMIT;
import static org.rouse.wire.DownlinkKind.COMMIT_ACK_MASK;
import static org.rouse.wire.DownlinkKind.COMMIT_AGE;
import static org.rouse.wire.DownlinkKind.COMMIT_VALUE;
import static org.rouse.wire.DownlinkKind.COPIES;
import static org.rouse.wire.DownlinkKind.FAMILY_MASK;
import static org.rouse.wire.DownlinkKind.FLOOR;
import static org.rouse.wire.DownlinkKind.FRAGMENT;
import static org.rouse.wire.DownlinkKind.GROUPS;
import static org.rouse.wire.DownlinkKind.HEED;
import static org.rouse.wire.DownlinkKind.LOGGED;
import static org.rouse.wire.DownlinkKind.NAP;
import static org.rouse.wire.DownlinkKind.NEW_DEVICE;
import static org.rouse.wire.DownlinkKind.NOTED;
import static org.rouse.wire.DownlinkKind.PING;
import static org.rouse.wire.DownlinkKind.PREPARE;
import static org.rouse.wire.DownlinkKind.PREPARE_ASK;
import static org.rouse.wire.DownlinkKind.PREPARE_FLOOR;
import static org.rouse.wire.DownlinkKind.PREPARE_HINTS;
import static org.rouse.wire.DownlinkKind.PREPARE_SAME_OPS;
import static org.rouse.wire.DownlinkKind.REJOIN;
import static org.rouse.wire.DownlinkKind.RELEASE;
import static org.rouse.wire.DownlinkKind.RELEASE_CONFIRMED;
import static org.rouse.wire.DownlinkKind.REST;
import static org.rouse.wire.DownlinkKind.SHORT;
import static org.rouse.wire.DownlinkKind.SHORT_COMMITS;
import static org.rouse.wire.DownlinkKind.SHORT_LOGGED;
import static org.rouse.wire.DownlinkKind.SHORT_VALUE;
import static org.rouse.wire.DownlinkKind.SPACING;
import static org.rouse.wire.DownlinkKind.TIME_LEFT;
import static org.rouse.wire.DownlinkKind.TURN;
import static org.rouse.wire.DownlinkKind.WELCOME;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Reads a payload that {@link DownlinkPacker} filled. */
final class DownlinkParser {
    private final ByteReader in;

    private int device = -1;
    private long number = -1;
    private Hints hints = Hints.PLAIN;
    private List<Op> ops = List.of();

    private DownlinkParser(ByteReader in) {
        this.in = in;
    }

    static List<Downlink> parse(byte[] payload) {
        return parse(new ByteReader(payload), items -> 0);
    }

    /** Stops when no more is left than must follow the items that it has read. */
    static List<Downlink> parse(ByteReader in, ToIntFunction<List<Downlink>> bytesAfter) {
        DownlinkParser parser = new DownlinkParser(in);
        List<Downlink> items = new ArrayList<>();
        while (in.remaining() > bytesAfter.applyAsInt(items)) {
            items.add(parser.item());
        }
        return items;
    }

    private Downlink item() {
        int head = in.u8();
        if ((head & (SHORT | NEW_DEVICE)) != 0) {
            device = in.natural();
            number = -1;
        }
        in.require(device >= 0, "the first item names no device");
        if ((head & SHORT) != 0) {
            return new Downlink.ShortOutcome(
                    device,
                    head % ShortNumbers.MODULUS,
                    (head & SHORT_COMMITS) != 0,
                    (head & SHORT_VALUE) == 0 ? null : ValueCodec.read(in),
                    (head & SHORT_LOGGED) == 0 ? 0 : in.number());
        }
        if ((head & (FAMILY_MASK | COMMIT_ACK_MASK)) == SPACING) {
            return other(head & CODE_MASK);
        }
        return switch (head & FAMILY_MASK) {
            case PREPARE -> prepare(head);
            case TURN -> new Downlink.Turn(device, head & Downlink.Turn.MOST_STEPS);
            case COMMIT ->
                new Downlink.Commit(
                        device,
                        number(),
                        in.choice(Downlink.Ack.BY_CODE, head & COMMIT_ACK_MASK),
                        (head & COMMIT_VALUE) == 0 ? null : ValueCodec.read(in),
                        (head & COMMIT_AGE) == 0 ? null : stageAge());
            default -> other(head & CODE_MASK);
        };
    }

    private Downlink other(int code) {
        return switch (code) {
            case RELEASE, RELEASE_CONFIRMED -> new Downlink.Release(device, number(), code == RELEASE_CONFIRMED);
            case FLOOR -> new Downlink.Floor(device, number());
            case LOGGED -> new Downlink.Logged(device, in.natural(), in.number());
            case NOTED -> new Downlink.Noted(device, number());
            case NAP -> new Downlink.Nap(device, in.natural());
            case SPACING -> new Downlink.Spacing(device, in.natural());
            case HEED -> new Downlink.Heed(device, in.natural());
            case COPIES -> new Downlink.Copies(device, in.natural());
            case TIME_LEFT -> new Downlink.TimeLeft(device, in.signed(), in.natural());
            case REST -> new Downlink.Rest(device);
            case ATTEND, ATTEND_FOR_SAFETY ->
                new Downlink.Attend(device, in.natural(), in.natural(), in.natural(), code == ATTEND_FOR_SAFETY);
            case PING -> new Downlink.Ping(device);
            case BRIEFING -> new Downlink.Briefing(device, in.natural(), Brief.read(in));
            case GROUPS -> new Downlink.Groups(device, groups());
            case CHALLENGE -> new Downlink.Challenge(device, in.fixed(8), (int) in.fixed(4), in.natural());
            case WELCOME -> welcome();
            case REJOIN -> new Downlink.Rejoin(device, in.natural());
            case FRAGMENT -> fragment();
            default -> throw in.malformed("an item's kind is unknown");
        };
    }

    private Downlink prepare(int head) {
        long part = number();
        long floor = (head & PREPARE_FLOOR) == 0 ? part : part - in.number();
        in.require(floor >= 0, "a floor is negative");
        int ask = (head & PREPARE_ASK) == 0 ? 0 : in.natural();
        if ((head & PREPARE_HINTS) != 0) {
            hints = Hints.ofByte(in.u8());
        }
        if ((head & PREPARE_SAME_OPS) == 0) {
            ops = OpCodec.read(in);
        }
        in.require(!ops.isEmpty(), "the first prepare has no ops");
        return new Downlink.Prepare(device, part, floor, ask, ops, hints);
    }

    private Downlink.StageAge stageAge() {
        long head = in.number();
        return new Downlink.StageAge((head & 1) != 0, (head & 2) != 0, head >> 2, in.number() - 1, in.number());
    }

    private Downlink welcome() {
        long nonce = in.fixed(8);
        int incarnation = in.upTo(DeviceLink.MAX_INCARNATION);
        in.require(incarnation > 0, "a welcome has no incarnation");
        long floor = in.number();
        List<Integer> groups = groups();
        List<Downlink.Held> tuples = new ArrayList<>();
        for (int left = in.natural(); left > 0; left--) {
            tuples.add(OpCodec.readHeld(in));
        }
        return new Downlink.Welcome(device, nonce, incarnation, floor, groups, tuples);
    }

    private Downlink fragment() {
        int digest = (int) in.fixed(4);
        int index = in.u8();
        int count = in.u8();
        in.require(index < count && count <= Fragments.MAX_COUNT, "a fragment's place is out of range");
        return new Downlink.Fragment(device, digest, index, count, new Bytes(in.sized()));
    }

    private List<Integer> groups() {
        List<Integer> groups = new ArrayList<>();
        for (int left = in.upTo(WakeAddress.MAX_GROUPS_A_DEVICE); left > 0; left--) {
            groups.add((int) in.varint());
        }
        return groups;
    }

    private long number() {
        number = number < 0 ? in.number() : in.numberFrom(number);
        return number;
    }
}
