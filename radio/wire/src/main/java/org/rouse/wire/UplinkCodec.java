package org.rouse.wire;

import java.util.ArrayList;
import java.util.List;
import org.rouse.tuples.Value;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Sample;

/** The bytes of a joined device's items. An instance follows one payload, since numbers build on earlier ones. */
final class UplinkCodec {
    private static final int KIND_MASK = 0xE0;
    private static final int SAMPLE = 0x00;
    private static final int VOTE = 0x20;
    private static final int APPLIED = 0x40;
    private static final int PONG = 0x60;
    private static final int OVER = 0x41;
    private static final int GROUPED = 0x42;
    private static final int SPENDING = 0x43;
    private static final int MANNER = 0x44;
    private static final int AHEAD = 0x4C;
    private static final int BEGAN = 0x48;
    private static final int MANNER_ASLEEP = 0x01;
    private static final int MANNER_UNBRIEFED = 0x02;
    private static final int BEGAN_EXACT = 0x01;
    private static final int BEGAN_DROPPED = 0x02;

    private static final int SAMPLE_BEFORE_CUT = 0x08;
    private static final int SAMPLE_POINT = 0x10;
    private static final int VOTE_ASK = 0x08;
    private static final int VOTE_SAMPLE = 0x10;
    private static final int PONG_SPENT = 0x01;

    private static final List<Sample.Kind> KINDS = List.of(
            Sample.Kind.READING,
            Sample.Kind.BOOT,
            Sample.Kind.UNFIT,
            Sample.Kind.FIT,
            Sample.Kind.OVERFLOW,
            Sample.Kind.OVERRIDDEN,
            Sample.Kind.LOW_BATTERY,
            Sample.Kind.NO_READING);
    private static final List<Answer> ANSWERS = List.of(
            Answer.OK,
            Answer.NOK,
            Answer.REFUSED,
            Answer.WITHDRAWN,
            Answer.BUDGET,
            Answer.RETRY,
            Answer.OFFERED,
            Answer.READY);

    private long number = -1;
    private long sample = -1;

    static List<Uplink> parse(byte[] payload) {
        UplinkCodec codec = new UplinkCodec();
        ByteReader in = new ByteReader(payload);
        List<Uplink> items = new ArrayList<>();
        while (in.hasMore()) {
            items.add(codec.read(in));
        }
        return items;
    }

    static byte[] payload(List<Uplink> items) {
        UplinkCodec codec = new UplinkCodec();
        ByteWriter out = new ByteWriter();
        items.forEach(item -> codec.write(out, item));
        return out.toArray();
    }

    void write(ByteWriter out, Uplink item) {
        if (item instanceof Sample taken) {
            writeSample(out, taken);
        } else if (item instanceof Uplink.Vote vote) {
            writeVote(out, vote);
        } else if (item instanceof Uplink.Applied applied) {
            number = writeFrom(out.u8(APPLIED), number, applied.number());
        } else if (item instanceof Uplink.Began began) {
            out.u8(BEGAN | (began.exact() ? BEGAN_EXACT : 0) | (began.dropped() ? BEGAN_DROPPED : 0));
            number = writeFrom(out, number, began.number());
            out.varint(began.afterMs());
        } else if (item instanceof Uplink.Over over) {
            number = writeFrom(out.u8(OVER), number, over.through());
        } else if (item instanceof Uplink.Manner manner) {
            out.u8(MANNER | (manner.asleep() ? MANNER_ASLEEP : 0) | (manner.unbriefed() ? MANNER_UNBRIEFED : 0));
        } else if (item instanceof Uplink.Pong pong) {
            out.u8(PONG | (pong.spent() ? PONG_SPENT : 0));
            out.varint(pong.windowInMs()).varint(pong.attentiveMs());
        } else if (item instanceof Uplink.Grouped) {
            out.u8(GROUPED);
        } else if (item instanceof Uplink.Ahead ahead) {
            out.u8(AHEAD).varint(ahead.epoch());
        } else if (item instanceof Uplink.Spending spending) {
            out.u8(SPENDING).varint(spending.level()).varint(spending.percent());
        } else {
            throw new IllegalArgumentException("only a blank device sends " + item);
        }
    }

    private void writeSample(ByteWriter out, Sample taken) {
        boolean extended = taken.kind() == Sample.Kind.BOOT ? taken.value() != null : taken.point() != 0;
        int flags = (taken.beforeCut() ? SAMPLE_BEFORE_CUT : 0) | (extended ? SAMPLE_POINT : 0);
        sample = writeFrom(out.u8(SAMPLE | flags | KINDS.indexOf(taken.kind())), sample, taken.number());
        if (taken.point() != 0) {
            out.varint(taken.point());
        }
        out.varint(taken.ms());
        Value value = taken.value();
        if (value != null) {
            ValueCodec.write(out, value);
        }
    }

    private void writeVote(ByteWriter out, Uplink.Vote vote) {
        int flags = (vote.ask() != 0 ? VOTE_ASK : 0) | (vote.sample() != sample ? VOTE_SAMPLE : 0);
        number = writeFrom(out.u8(VOTE | flags | ANSWERS.indexOf(vote.answer())), number, vote.number());
        if (vote.ask() != 0) {
            out.varint(vote.ask());
        }
        if (vote.sample() != sample) {
            sample = writeFrom(out, sample, vote.sample());
        }
        Cover cover = vote.cover();
        if (cover != null) {
            CoverCodec.write(out, cover);
        }
    }

    private Uplink read(ByteReader in) {
        int head = in.u8();
        return switch (head & KIND_MASK) {
            case SAMPLE -> readSample(in, head);
            case VOTE -> readVote(in, head);
            case PONG -> new Uplink.Pong(in.natural(), in.natural(), (head & PONG_SPENT) != 0);
            default -> readOther(in, head);
        };
    }

    private Uplink readOther(ByteReader in, int head) {
        if (head == APPLIED || head == OVER) {
            number = readFrom(in, number);
            return head == OVER ? new Uplink.Over(number) : new Uplink.Applied(number);
        }
        if ((head & ~(BEGAN_EXACT | BEGAN_DROPPED)) == BEGAN) {
            number = readFrom(in, number);
            return new Uplink.Began(number, in.number(), (head & BEGAN_EXACT) != 0, (head & BEGAN_DROPPED) != 0);
        }
        if (head == GROUPED) {
            return new Uplink.Grouped();
        }
        if (head == AHEAD) {
            return new Uplink.Ahead(in.natural());
        }
        if (head == SPENDING) {
            return new Uplink.Spending(in.natural(), in.natural());
        }
        in.require((head & ~(MANNER_ASLEEP | MANNER_UNBRIEFED)) == MANNER, "an item's kind is unknown");
        return new Uplink.Manner((head & MANNER_ASLEEP) != 0, (head & MANNER_UNBRIEFED) != 0);
    }

    private Uplink readSample(ByteReader in, int head) {
        Sample.Kind kind = in.choice(KINDS, head & 7);
        sample = readFrom(in, sample);
        // A boot has no point, so there the flag says that a nameplate follows.
        boolean extended = (head & SAMPLE_POINT) != 0;
        boolean boot = kind == Sample.Kind.BOOT;
        int point = extended && !boot ? in.natural() : 0;
        long ms = in.number();
        Value value = kind == Sample.Kind.READING || (boot && extended) ? ValueCodec.read(in) : null;
        return new Sample(sample, kind, point, value, (head & SAMPLE_BEFORE_CUT) != 0, ms);
    }

    private Uplink readVote(ByteReader in, int head) {
        Answer answer = in.choice(ANSWERS, head & 7);
        number = readFrom(in, number);
        int ask = (head & VOTE_ASK) == 0 ? 0 : in.natural();
        if ((head & VOTE_SAMPLE) != 0) {
            sample = readFrom(in, sample);
        }
        in.require(sample >= 0, "a vote has no sample number");
        return new Uplink.Vote(number, answer, ask, sample, answer == Answer.READY ? CoverCodec.read(in) : null);
    }

    private static long writeFrom(ByteWriter out, long previous, long next) {
        if (previous < 0) {
            out.varint(next);
        } else {
            out.signed(next - previous);
        }
        return next;
    }

    private static long readFrom(ByteReader in, long previous) {
        return previous < 0 ? in.number() : in.numberFrom(previous);
    }
}
