package org.rouse.device.flash;

import java.util.ArrayList;
import java.util.List;
import org.rouse.device.BoardCondition;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.StoredTuple;
import org.rouse.tuples.Value;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;
import org.rouse.wire.OpCodec;
import org.rouse.wire.Uplink.Sample.Kind;
import org.rouse.wire.ValueCodec;

/**
 * The bytes of changes in flash. They are few, since each 32 cost a transaction a millisecond.
 *
 * <p>A kind that has been released keeps its number, its bytes and its meaning, and what is new gets a new kind. So older
 * flash is read whole, and the next checkpoint migrates it. A kind from later firmware stops the boot, and is never skipped.
 */
final class ChangeCodec {
    private static final int JOINED = 1;
    private static final int SAMPLED = 2;
    private static final int LOCKED = 3;
    private static final int WITHDREW = 4;
    private static final int APPLIED = 5;
    private static final int RELEASED = 6;
    private static final int FLOOR = 7;
    private static final int LOGGED = 8;
    private static final int EXPIRED = 9;
    private static final int RESERVED = 10;
    private static final int GROUPED = 11;
    private static final int TUNED = 12;
    private static final int SPENT = 13;
    private static final int KEPT = 14;
    private static final int HELD = 15;
    private static final int COUNTED = 16;
    private static final int UNLOGGED = 17;
    private static final int READIED = 18;
    private static final int NARROWED = 19;
    private static final int RENEWED = 20;
    private static final int UNREADABLE = 21;
    private static final int OFFERED = 30;
    private static final int RETRACTED = 31;

    private static final int LAPSED = 24;
    private static final int HOLDING = 25;
    private static final int OWNED_LAPSED = 32;
    private static final int AGED = 33;
    private static final int INSTALLED = 34;
    private static final int REVALUED = 40;
    private static final int BEGAN = 41;
    private static final int MARKED = 42;

    private static final List<Kind> KINDS = List.of(
            Kind.READING,
            Kind.BOOT,
            Kind.UNFIT,
            Kind.FIT,
            Kind.OVERFLOW,
            Kind.OVERRIDDEN,
            Kind.LOW_BATTERY,
            Kind.NO_READING);

    private static final List<BoardCondition> FITNESSES =
            List.of(BoardCondition.OK, BoardCondition.FAULT, BoardCondition.OVERRIDE, BoardCondition.LOW_BATTERY);

    private ChangeCodec() {}

    static void write(ByteWriter out, Change change) {
        if (change instanceof Change.Joined joined) {
            out.u8(JOINED).varint(joined.address()).varint(joined.incarnation()).varint(joined.floor());
            out.varint(joined.tuples().size());
            joined.tuples().forEach(held -> OpCodec.write(out, held));
        } else if (change instanceof Change.Sampled sampled) {
            writeSample(out.u8(SAMPLED), sampled);
        } else if (change instanceof Change.Locked locked) {
            out.u8(LOCKED).varint(locked.number()).varint(locked.ask()).varint(locked.sample());
            OpCodec.write(out, locked.ops());
        } else if (change instanceof Change.Offered offered) {
            out.u8(OFFERED).varint(offered.number());
        } else if (change instanceof Change.Readied readied) {
            OpCodec.write(out.u8(READIED).varint(readied.number()).varint(readied.sample()), readied.ops());
        } else if (change instanceof Change.Narrowed narrowed) {
            OpCodec.write(out.u8(NARROWED), narrowed.ops());
        } else if (change instanceof Change.Revalued revalued) {
            ValueCodec.write(out.u8(REVALUED).varint(revalued.number()), revalued.value());
        } else if (change instanceof Change.Retracted retracted) {
            out.u8(RETRACTED).varint(retracted.number());
        } else if (change instanceof Change.Withdrew withdrew) {
            out.u8(WITHDREW).varint(withdrew.number());
        } else if (change instanceof Change.Renewed renewed) {
            out.u8(RENEWED).varint(renewed.number());
        } else if (change instanceof Change.Unreadable unreadable) {
            out.u8(UNREADABLE).varint(unreadable.point());

        } else if (change instanceof Change.Applied applied) {
            out.u8(APPLIED).varint(applied.number());
        } else if (change instanceof Change.Began began) {
            out.u8(BEGAN).varint(began.number()).varint(began.afterMs());
            out.u8((began.shared() ? 1 : 0) | (began.exact() ? 2 : 0) | (began.dropped() ? 4 : 0));
        } else if (change instanceof Change.Released released) {
            out.u8(RELEASED).varint(released.number());
        } else if (change instanceof Change.Floor floor) {
            out.u8(FLOOR).varint(floor.floor());
        } else if (change instanceof Change.Logged logged) {
            out.u8(LOGGED).varint(logged.sample());
        } else if (change instanceof Change.Expired expired) {
            out.u8(EXPIRED).varint(expired.point()).varint(expired.sample());
        } else if (change instanceof Change.Lapsed lapsed) {
            out.u8(OWNED_LAPSED).varint(lapsed.point()).u8(lapsed.level()).fixed(lapsed.owner(), Integer.BYTES);
        } else if (change instanceof Change.Aged aged) {
            out.u8(AGED).signed(aged.id()).varint(aged.leftMs());
        } else if (change instanceof Change.Installed installed) {
            out.u8(INSTALLED).fixed(installed.digest(), Integer.BYTES);
        } else if (change instanceof Change.Holding hold) {
            OpCodec.write(out.u8(HOLDING).signed(hold.id()), List.of(hold.op()));
        } else if (change instanceof Change.Reserved reserved) {
            out.u8(RESERVED).varint(reserved.count());
        } else if (change instanceof Change.Marked marked) {
            out.u8(MARKED).fixed(marked.mark(), Integer.BYTES);
        } else if (change instanceof Change.Grouped grouped) {
            out.u8(GROUPED)
                    .varint(grouped.epoch())
                    .varint(grouped.counter())
                    .varint(grouped.groups().size());
            grouped.groups().forEach(out::signed);
        } else if (change instanceof Change.Spent spent) {
            out.u8(SPENT).varint(spent.ms());
        } else if (change instanceof Change.Kept kept) {
            out.u8(kept.held() ? HELD : KEPT)
                    .varint(kept.point())
                    .signed(kept.tuple().id());
            ValueCodec.write(out, kept.tuple().value());
            out.varint(kept.tuple().atMs());
        } else if (change instanceof Change.Counted counted) {
            out.u8(COUNTED)
                    .varint(counted.logged())
                    .varint(counted.loggedAtMs())
                    .u8(FITNESSES.indexOf(counted.fitness()));
        } else {
            writeSample(out.u8(UNLOGGED), ((Change.Unlogged) change).sample());
        }
    }

    static List<Change> read(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        List<Change> changes = new ArrayList<>();
        while (in.hasMore()) {
            changes.add(read(in));
        }
        return changes;
    }

    static Change first(byte[] bytes) {
        return read(new ByteReader(bytes));
    }

    private static Change read(ByteReader in) {
        int kind = in.u8();
        return switch (kind) {
            case JOINED -> new Change.Joined(in.natural(), in.natural(), in.number(), readTuples(in));
            case SAMPLED -> readSample(in);
            case LOCKED -> new Change.Locked(in.number(), in.natural(), in.number(), OpCodec.read(in));
            case OFFERED -> new Change.Offered(in.number());
            case READIED -> new Change.Readied(in.number(), in.number(), OpCodec.read(in));
            case NARROWED -> new Change.Narrowed(OpCodec.read(in));
            case REVALUED -> new Change.Revalued(in.number(), ValueCodec.read(in));
            case RETRACTED -> new Change.Retracted(in.number());
            case WITHDREW -> new Change.Withdrew(in.number());
            case RENEWED -> new Change.Renewed(in.number());
            case UNREADABLE -> new Change.Unreadable(in.natural());
            case APPLIED -> new Change.Applied(in.number());
            case BEGAN -> readBegan(in);
            case RELEASED -> new Change.Released(in.number());
            case FLOOR -> new Change.Floor(in.number());
            case LOGGED -> new Change.Logged(in.number());
            case EXPIRED -> new Change.Expired(in.natural(), in.number());
            case LAPSED -> new Change.Lapsed(in.natural(), in.u8(), Op.NO_OWNER);
            case OWNED_LAPSED -> new Change.Lapsed(in.natural(), in.u8(), (int) in.fixed(Integer.BYTES));
            case AGED -> new Change.Aged(in.signed(), in.natural());
            case INSTALLED -> new Change.Installed((int) in.fixed(Integer.BYTES));
            case HOLDING ->
                new Change.Holding(in.signed(), (Op.Hold) OpCodec.read(in).get(0));
            case RESERVED -> new Change.Reserved(in.number());
            case MARKED -> new Change.Marked((int) in.fixed(Integer.BYTES));
            case GROUPED -> new Change.Grouped(in.natural(), in.number(), readGroups(in));
            case TUNED -> {
                in.fixed(Integer.BYTES);
                yield new Change.Tuned();
            }
            case SPENT -> new Change.Spent(in.number());
            case KEPT, HELD ->
                new Change.Kept(
                        in.natural(), new StoredTuple(in.signed(), ValueCodec.read(in), in.number()), kind == HELD);
            case COUNTED -> new Change.Counted(in.number(), in.number(), in.choice(FITNESSES, in.u8()));
            case UNLOGGED -> new Change.Unlogged(readSample(in));
            default ->
                throw in.malformed("flash holds a change of kind " + kind
                        + ", which later firmware wrote; install that firmware again");
        };
    }

    private static void writeSample(ByteWriter out, Change.Sampled sample) {
        out.u8(KINDS.indexOf(sample.kind())).varint(sample.point());
        Value value = sample.value();
        if (value != null) {
            ValueCodec.write(out, value);
        }
        out.varint(sample.atMs());
    }

    private static Change.Sampled readSample(ByteReader in) {
        Kind kind = in.choice(KINDS, in.u8());
        return new Change.Sampled(kind, in.natural(), kind == Kind.READING ? ValueCodec.read(in) : null, in.number());
    }

    private static Change.Began readBegan(ByteReader in) {
        long number = in.number();
        long afterMs = in.number();
        int flags = in.u8();
        return new Change.Began(number, afterMs, (flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0);
    }

    private static List<Downlink.Held> readTuples(ByteReader in) {
        List<Downlink.Held> tuples = new ArrayList<>();
        for (int left = in.natural(); left > 0; left--) {
            tuples.add(OpCodec.readHeld(in));
        }
        return tuples;
    }

    private static List<Integer> readGroups(ByteReader in) {
        List<Integer> groups = new ArrayList<>();
        for (int left = in.natural(); left > 0; left--) {
            groups.add((int) in.signed());
        }
        return groups;
    }
}
