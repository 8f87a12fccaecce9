package org.rouse.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Sample;
import org.rouse.wire.Uplink.Vote;

/**
 * The short forms of the two commonest uplink frames: a ready, and a run of offered readings.
 *
 * <p>A short frame leaves out what the gateway can guess, and its tag covers the long frame that it stands for. So a wrong
 * guess fails the tag and is one more loss, and a short frame can say nothing that its long form does not.
 */
public final class ShortUplink {
    private static final int SHORT = 0x80;
    private static final int REPORT = 0x40;
    private static final int HAS_POINT = 0x80;
    private static final int LOW_VALUES = 8;
    private static final int STAMP_VALUES = 128;
    private static final int OLDEST_MS = 255;

    private ShortUplink() {}

    /** What a gateway expects of a device's next frame. */
    public interface Guess {
        long nextNumber();

        long newestSample();

        /** The gateway's {@link OfferClock}. */
        int clock();

        /** What the device would be ready for, if the point is an actuator. */
        @Nullable
        Cover cover(int point);
    }

    static boolean isShort(byte[] payload) {
        return payload.length > 0 && (payload[0] & SHORT) != 0;
    }

    /** Nothing unless these items are exactly what the short form expands to. */
    static Optional<byte[]> abbreviate(List<Uplink> items) {
        if (items.size() < 2 || !(items.get(items.size() - 2) instanceof Vote last) || last.ask() == 0) {
            return Optional.empty();
        }
        ByteWriter out = new ByteWriter();
        Cover cover = last.cover();
        int numberBits = (int) (last.number() % LOW_VALUES) << 3;
        int stampBits = (last.ask() - 1) % STAMP_VALUES;
        if (cover != null && cover.point() < LOW_VALUES) {
            out.u8(SHORT | numberBits | cover.point()).u8(stampBits);
            if (cover instanceof Cover.Reading reading) {
                ValueCodec.write(out, reading.value());
            }
        } else if (items.get(0) instanceof Sample first) {
            out.u8(SHORT | REPORT | numberBits | (int) (last.sample() % LOW_VALUES));
            out.u8(stampBits | (first.point() == 0 ? 0 : HAS_POINT));
            if (first.point() != 0) {
                out.varint(first.point());
            }
            for (Uplink item : items) {
                if (item instanceof Sample sample && sample.value() != null) {
                    ValueCodec.write(out.u8((int) Math.min(sample.ms(), OLDEST_MS)), sample.value());
                }
            }
        } else {
            return Optional.empty();
        }
        byte[] payload = out.toArray();
        return expand(payload, rightGuess(last)).equals(items) ? Optional.of(payload) : Optional.empty();
    }

    /** Empty if the bytes stand for nothing. */
    static List<Uplink> expand(byte[] payload, Guess guess) {
        try {
            ByteReader in = new ByteReader(payload);
            int head = in.u8();
            int second = in.u8();
            long number = nearest(guess.nextNumber(), head >> 3);
            int stamp = OfferClock.latestEndingIn(second, STAMP_VALUES, guess.clock()) + 1;
            if ((head & REPORT) != 0) {
                int point = (second & HAS_POINT) == 0 ? 0 : in.natural();
                return report(in, point, number, nearest(guess.newestSample() + 1, head), stamp);
            }
            int point = head % LOW_VALUES;
            Cover cover = in.hasMore() ? new Cover.Reading(point, ValueCodec.read(in)) : guess.cover(point);
            return cover == null || in.hasMore()
                    ? List.of()
                    : List.of(
                            new Vote(number, Answer.READY, stamp, guess.newestSample(), cover),
                            new Uplink.Over(number - 1));
        } catch (MalformedException e) {
            return List.of();
        }
    }

    private static List<Uplink> report(ByteReader in, int point, long lastNumber, long lastSample, int stamp) {
        List<Sample> unnumbered = new ArrayList<>(1);
        while (in.hasMore()) {
            int ageMs = in.u8();
            unnumbered.add(new Sample(0, Sample.Kind.READING, point, ValueCodec.read(in), false, ageMs));
        }
        int count = unnumbered.size();
        List<Uplink> items = new ArrayList<>();
        for (Sample sample : unnumbered) {
            long number = lastSample - count + 1 + items.size();
            items.add(new Sample(number, sample.kind(), point, sample.value(), false, sample.ms()));
        }
        for (int back = count - 1; back >= 0; back--) {
            items.add(new Vote(lastNumber - back, Answer.OFFERED, stamp, lastSample - back));
        }
        items.add(new Uplink.Over(lastNumber - count));
        return items;
    }

    private static long nearest(long expected, int lowBits) {
        return expected + Math.floorMod(lowBits - expected + LOW_VALUES / 2, LOW_VALUES) - LOW_VALUES / 2;
    }

    private static Guess rightGuess(Vote last) {
        return new Guess() {
            @Override
            public long nextNumber() {
                return last.number();
            }

            @Override
            public long newestSample() {
                return last.sample();
            }

            @Override
            public int clock() {
                return last.ask() - 1;
            }

            @Override
            public @Nullable Cover cover(int point) {
                return last.cover();
            }
        };
    }
}
