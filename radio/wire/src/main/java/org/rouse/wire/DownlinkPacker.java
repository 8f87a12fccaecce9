package org.rouse.wire;

import static java.util.Objects.requireNonNull;
import static org.rouse.wire.DownlinkKind.ATTEND;
import static org.rouse.wire.DownlinkKind.ATTEND_FOR_SAFETY;
import static org.rouse.wire.DownlinkKind.BRIEFING;
import static org.rouse.wire.DownlinkKind.CHALLENGE;
import static org.rouse.wire.DownlinkKind.COMMIT;
import static org.rouse.wire.DownlinkKind.COMMIT_AGE;
import static org.rouse.wire.DownlinkKind.COMMIT_VALUE;
import static org.rouse.wire.DownlinkKind.COPIES;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/** Fills the payload of one gateway frame. {@link DownlinkParser} reads it. */
public final class DownlinkPacker {
    private final int capacityBytes;
    private final int version;
    private final ByteWriter out = new ByteWriter();
    private final List<Downlink> items = new ArrayList<>();

    private final Map<BareOutcome, List<Bare>> bare = new LinkedHashMap<>();
    private int sizeBytes;
    private int device = -1;
    private long number = -1;
    private Hints hints = Hints.PLAIN;
    private List<Op> ops = List.of();

    /** An outcome that goes bare, and the items that say it if its device is told more. */
    record Bare(BareOutcome outcome, BareOutcome.Subject subject, List<Downlink> otherwise) {}

    /** For a frame that any radio can carry. */
    public DownlinkPacker() {
        this(Frame.LEAST_PAYLOAD_LIMIT_BYTES);
    }

    public DownlinkPacker(int capacityBytes) {
        this(capacityBytes, GatewayLink.VERSION);
    }

    /** For devices that all speak this version of the protocol. */
    public DownlinkPacker(int capacityBytes, int version) {
        this.capacityBytes = capacityBytes;
        this.version = version;
    }

    /** The bytes of these items, however many. */
    static byte[] encode(List<Downlink> items) {
        DownlinkPacker packer = new DownlinkPacker(Integer.MAX_VALUE);
        for (Downlink item : items) {
            packer.write(item);
        }
        return packer.payload();
    }

    /** Adds the item if it fits, and otherwise changes nothing. Whatever {@link Fragments#split} gives fits alone. */
    public boolean add(Downlink item) {
        if (version < GatewayLink.VERSION
                && (item instanceof Downlink.Spacing
                        || item instanceof Downlink.Heed
                        || item instanceof Downlink.Copies)) {
            throw new IllegalArgumentException("protocol " + version + " lacks " + item);
        }
        return addAll(List.of(item));
    }

    /** Adds an outcome that goes bare as long as the frame has nothing else for its device, and otherwise as these items. */
    public boolean add(BareOutcome outcome, BareOutcome.Subject subject, List<Downlink> otherwise) {
        if (bareFor(subject.device()) != null || TaggedItems.names(items, items.size(), subject.device())) {
            return addAll(otherwise);
        }
        List<Bare> run = bare.computeIfAbsent(outcome, first -> new ArrayList<>());
        run.add(new Bare(outcome, subject, otherwise));
        if (fits()) {
            return true;
        }
        run.remove(run.size() - 1);
        return false;
    }

    /** Adds all of one device's items, or none. */
    private boolean addAll(List<Downlink> more) {
        int itemsBefore = items.size();
        int sizeBefore = out.size();
        int deviceBefore = device;
        long numberBefore = number;
        Hints hintsBefore = hints;
        List<Op> opsBefore = ops;
        Bare earlier = bareFor(more.get(0).device());
        if (earlier != null) {
            runOf(earlier).remove(earlier);
            items.addAll(earlier.otherwise);
        }
        items.addAll(more);
        for (int place = itemsBefore; place < items.size(); place++) {
            write(items.get(place));
        }
        if (fits()) {
            return true;
        }
        if (earlier != null) {
            runOf(earlier).add(earlier);
        }
        items.subList(itemsBefore, items.size()).clear();
        out.truncate(sizeBefore);
        device = deviceBefore;
        number = numberBefore;
        hints = hintsBefore;
        ops = opsBefore;
        return false;
    }

    public boolean isEmpty() {
        return sizeBytes == 0;
    }

    /** With its devices' own tags. */
    public int sizeBytes() {
        return sizeBytes;
    }

    public int version() {
        return version;
    }

    public List<Downlink> items() {
        return List.copyOf(items);
    }

    byte[] payload() {
        return out.toArray();
    }

    /** Equal ones are next to each other. */
    List<Bare> bare() {
        List<Bare> all = new ArrayList<>();
        bare.values().forEach(all::addAll);
        return all;
    }

    private List<Bare> runOf(Bare one) {
        return requireNonNull(bare.get(one.outcome));
    }

    private @Nullable Bare bareFor(int address) {
        for (List<Bare> run : bare.values()) {
            for (Bare one : run) {
                if (one.subject.device() == address) {
                    return one;
                }
            }
        }
        return null;
    }

    /** Notes the new size if it does. */
    private boolean fits() {
        int itemBytes = out.size();
        int tags = TaggedItems.countAddresses(items);
        for (Map.Entry<BareOutcome, List<Bare>> run : bare.entrySet()) {
            run.getKey().writeRuns(out, run.getValue().size());
            tags += run.getValue().size();
        }
        int bytes = out.size() + TaggedItems.bytesOfTags(tags);
        out.truncate(itemBytes);
        sizeBytes = bytes <= capacityBytes ? bytes : sizeBytes;
        return bytes <= capacityBytes;
    }

    private void write(Downlink item) {
        if (item instanceof Downlink.Prepare prepare) {
            writePrepare(prepare);
        } else if (item instanceof Downlink.Commit commit) {
            writeCommit(commit);
        } else if (item instanceof Downlink.ShortOutcome outcome) {
            writeShort(outcome);
        } else if (item instanceof Downlink.Release release) {
            numbered(release.confirmed() ? RELEASE_CONFIRMED : RELEASE, item, release.number());
        } else if (item instanceof Downlink.Floor floor) {
            numbered(FLOOR, item, floor.floor());
        } else if (item instanceof Downlink.Logged logged) {
            head(LOGGED, item).varint(logged.incarnation()).varint(logged.sample());
        } else if (item instanceof Downlink.Noted noted) {
            numbered(NOTED, item, noted.number());
        } else if (item instanceof Downlink.Nap nap) {
            head(NAP, item).varint(nap.ms());
        } else if (item instanceof Downlink.Spacing spacing) {
            head(SPACING, item).varint(spacing.ms());
        } else if (item instanceof Downlink.Heed heed) {
            head(HEED, item).varint(heed.ms());
        } else if (item instanceof Downlink.Copies copies) {
            head(COPIES, item).varint(copies.count());
        } else if (item instanceof Downlink.TimeLeft left) {
            head(TIME_LEFT, item).signed(left.hold()).varint(left.ms());
        } else if (item instanceof Downlink.Rest) {
            head(REST, item);
        } else if (item instanceof Downlink.Turn turn) {
            head(TURN | turn.steps(), item);
        } else if (item instanceof Downlink.Attend attend) {
            head(attend.safety() ? ATTEND_FOR_SAFETY : ATTEND, item)
                    .varint(attend.forMs())
                    .varint(attend.periodMs())
                    .varint(attend.listenMs());
        } else if (item instanceof Downlink.Ping) {
            head(PING, item);
        } else if (item instanceof Downlink.Briefing briefing) {
            briefing.brief().write(head(BRIEFING, item).varint(briefing.clock()));
        } else if (item instanceof Downlink.Groups groups) {
            head(GROUPS, item);
            writeGroups(groups.groups());
        } else if (item instanceof Downlink.Challenge challenge) {
            writeChallenge(challenge);
        } else if (item instanceof Downlink.Welcome welcome) {
            writeWelcome(welcome);
        } else if (item instanceof Downlink.Rejoin rejoin) {
            head(REJOIN, item).varint(rejoin.incarnation());
        } else {
            Downlink.Fragment fragment = (Downlink.Fragment) item;
            head(FRAGMENT, item)
                    .fixed(fragment.digest(), 4)
                    .u8(fragment.index())
                    .u8(fragment.count());
            out.sized(fragment.piece().toArray());
        }
    }

    private void writePrepare(Downlink.Prepare prepare) {
        boolean hasFloor = prepare.floor() != prepare.number();
        boolean hasAsk = prepare.ask() != 0;
        boolean hasHints = prepare.hints().toByte() != hints.toByte();
        boolean sameOps = prepare.ops().equals(ops);
        int flags = (hasFloor ? PREPARE_FLOOR : 0)
                | (hasAsk ? PREPARE_ASK : 0)
                | (hasHints ? PREPARE_HINTS : 0)
                | (sameOps ? PREPARE_SAME_OPS : 0);
        numbered(PREPARE | flags, prepare, prepare.number());
        if (hasFloor) {
            out.varint(prepare.number() - prepare.floor());
        }
        if (hasAsk) {
            out.varint(prepare.ask());
        }
        if (hasHints) {
            hints = prepare.hints();
            out.u8(hints.toByte());
        }
        if (!sameOps) {
            ops = prepare.ops();
            OpCodec.write(out, ops);
        }
    }

    private void writeCommit(Downlink.Commit commit) {
        Value value = commit.value();
        Downlink.StageAge age = commit.age();
        int flags = (value != null ? COMMIT_VALUE : 0) | (age != null ? COMMIT_AGE : 0);
        numbered(COMMIT | commit.ack().code() | flags, commit, commit.number());
        if (value != null) {
            ValueCodec.write(out, value);
        }
        if (age != null) {
            out.varint(age.ms() << 2 | (age.atLeast() ? 2 : 0) | (age.shared() ? 1 : 0))
                    .varint(age.heardCount() + 1)
                    .varint(age.heardAgoMs());
        }
    }

    private void writeShort(Downlink.ShortOutcome outcome) {
        Value value = outcome.value();
        device = outcome.device();
        number = -1;
        out.u8(SHORT
                        | (outcome.commits() ? SHORT_COMMITS : 0)
                        | (value != null ? SHORT_VALUE : 0)
                        | (outcome.logged() != 0 ? SHORT_LOGGED : 0)
                        | outcome.lowBits())
                .varint(device);
        if (value != null) {
            ValueCodec.write(out, value);
        }
        if (outcome.logged() != 0) {
            out.varint(outcome.logged());
        }
    }

    private void writeChallenge(Downlink.Challenge challenge) {
        head(CHALLENGE, challenge)
                .fixed(challenge.nonce(), 8)
                .fixed(challenge.token(), 4)
                .varint(challenge.waitMs());
    }

    private void writeWelcome(Downlink.Welcome welcome) {
        head(WELCOME, welcome)
                .fixed(welcome.nonce(), 8)
                .varint(welcome.incarnation())
                .varint(welcome.floor());
        writeGroups(welcome.groups());
        out.varint(welcome.tuples().size());
        for (Downlink.Held held : welcome.tuples()) {
            OpCodec.write(out, held);
        }
    }

    private void writeGroups(List<Integer> groups) {
        out.varint(groups.size());
        groups.forEach(group -> out.varint(Integer.toUnsignedLong(group)));
    }

    private ByteWriter head(int head, Downlink item) {
        if (item.device() == device) {
            return out.u8(head);
        }
        device = item.device();
        number = -1;
        return out.u8(NEW_DEVICE | head).varint(device);
    }

    private void numbered(int head, Downlink item, long next) {
        head(head, item);
        if (number < 0) {
            out.varint(next);
        } else {
            out.signed(next - number);
        }
        number = next;
    }
}
