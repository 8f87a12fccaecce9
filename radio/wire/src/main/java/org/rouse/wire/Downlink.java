package org.rouse.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * One item of a gateway's frame. Every item is safe to repeat, lose or delay. Items for one device cost fewer bytes
 * when they are next to each other, and the device takes them in order.
 */
public sealed interface Downlink {
    /** The device's address in its cell. */
    int device();

    /** The part number that it spells out, or zero. */
    default long namedNumber() {
        return 0;
    }

    /** In place of an address, in an {@link Attend} alone: every device that the frame is sent to. */
    int EVERYONE = 0;

    /**
     * Check and lock a part, and vote.
     *
     * @param floor as in {@link Floor}, or zero; a floor above the number is lowered to it
     */
    record Prepare(int device, long number, long floor, int ask, List<Op> ops, Hints hints) implements Downlink {
        public static final int MAX_OPS = 256;

        public Prepare {
            if (ops.isEmpty() || ops.size() > MAX_OPS) {
                throw new IllegalArgumentException("a part has from 1 to " + MAX_OPS + " ops, not " + ops.size());
            }
            floor = Math.min(floor, number);
            ops = List.copyOf(ops);
        }

        @Override
        public long namedNumber() {
            return number;
        }
    }

    /** When a commit is acknowledged, unless a frame that goes anyway carries that sooner. */
    enum Ack {
        NOW,
        /** Once the other devices of its transaction have had time to hear theirs. */
        SOON,
        /** Within the time that the {@link Brief} gives. */
        LAZY;

        static final List<Ack> BY_CODE = List.of(NOW, SOON, LAZY);

        int code() {
            return BY_CODE.indexOf(this);
        }
    }

    /**
     * Apply a locked part. A number that is finished is acknowledged again.
     *
     * @param value what the part puts, for a device that may only have said that it is {@link Uplink.Answer#READY}
     * @param age for a part of a stage that has a timed hold and another output. Only {@link Uplink.Began} acknowledges it
     */
    record Commit(
            int device,
            long number,
            Ack ack,
            @Nullable Value value,
            @Nullable StageAge age) implements Downlink {
        public Commit(int device, long number, Ack ack, @Nullable Value value) {
            this(device, number, ack, value, null);
        }

        @Override
        public long namedNumber() {
            return number;
        }
    }

    /**
     * How long ago a part's stage started. The frame may have been delayed, so it names the device's newest frame too: the round
     * trip from that one bounds the error.
     *
     * @param shared the stage's timed holds count from its start, and not from when each is heard
     * @param atLeast the stage may be any amount older, since its shard has been without power
     * @param ms the stage's age when the gateway made the frame
     * @param heardCount the count of the device's newest frame, or {@link #NONE_HEARD}
     * @param heardAgoMs how long before it made this frame the gateway heard that one
     */
    record StageAge(boolean shared, boolean atLeast, long ms, long heardCount, long heardAgoMs) {
        public static final long NONE_HEARD = -1;
    }

    /**
     * Unlock a part and change nothing.
     *
     * @param confirmed the device says at once that the number is over, so that it need not be called again
     */
    record Release(int device, long number, boolean confirmed) implements Downlink {
        public Release(int device, long number) {
            this(device, number, false);
        }

        @Override
        public long namedNumber() {
            return number;
        }
    }

    /**
     * A lazy commit or a release of a lock that the device holds, named as {@link ShortNumbers} allows.
     *
     * @param logged as in {@link Logged}, or zero
     */
    record ShortOutcome(
            int device,
            int lowBits,
            boolean commits,
            @Nullable Value value,
            long logged) implements Downlink {
        public static ShortOutcome of(int device, long number, boolean commits, @Nullable Value value, long logged) {
            return new ShortOutcome(device, (int) (number % ShortNumbers.MODULUS), commits, value, logged);
        }
    }

    /** Every part with a lower number is aborted, released, or committed and applied. */
    record Floor(int device, long floor) implements Downlink {
        @Override
        public long namedNumber() {
            return floor;
        }
    }

    /** The log has every sample of this incarnation up to this number. The device stops listening for it. */
    record Logged(int device, int incarnation, long sample) implements Downlink {}

    /** The gateway has the device's votes, and their outcomes are far off: sleep until called. */
    record Rest(int device) implements Downlink {}

    /** The gateway has the device's votes, and no outcome can come for this long: sleep until then. */
    record Nap(int device, int ms) implements Downlink {}

    /**
     * The channel is swamped: leave this long after any frame before reporting unasked, and make no offers. It lapses after {@link
     * #LASTS_SPACINGS} such times, or twice the longest. Protocol 4 lacks it.
     */
    record Spacing(int device, int ms) implements Downlink {
        public static final int MOST_MS = 3_000;
        public static final int LASTS_SPACINGS = 5;

        public Spacing {
            ms = Math.min(ms, MOST_MS);
        }
    }

    /**
     * The outcome in this frame is no crowd's, so calls for it end within this time. That takes the place of {@link Brief#callMs} until
     * the next lock. Protocol 4 lacks it.
     */
    record Heed(int device, int ms) implements Downlink {}

    /** What the items before this have made it say at once goes in at least so many copies. Protocol 4 lacks it. */
    record Copies(int device, int count) implements Downlink {
        public static final int MOST = 6;

        public Copies {
            count = Math.min(count, MOST);
        }
    }

    /**
     * The most that is left of the long hold with this tuple id, for a device that could not count while it had no power. Only firmware
     * that {@linkplain org.rouse.tuples.Nameplate#TAKES_TIMES_LEFT says so} can read a frame with this in it.
     */
    record TimeLeft(int device, long hold, int ms) implements Downlink {}

    /** The gateway has heard the acknowledgements up to this number, so a device that hears no calls need not repeat them. */
    record Noted(int device, long number) implements Downlink {}

    /** Answers to this frame wait this many steps, so that the devices that it asks speak in turn. */
    record Turn(int device, int steps) implements Downlink {
        public static final int STEP_US = 3_000;
        public static final int MOST_STEPS = 15;

        public Turn {
            steps = Math.max(0, Math.min(steps, MOST_STEPS));
        }
    }

    /**
     * For {@code forMs}, at most a minute, listen for {@code listenMs} at every multiple of {@code periodMs} after each
     * scheduled window opens. The device answers with a {@link Uplink.Pong}. Zero {@code forMs} ends it. So does an
     * empty battery account, unless it is for {@code safety}.
     */
    record Attend(int device, int forMs, int periodMs, int listenMs, boolean safety) implements Downlink {}

    /** Answer with a {@link Uplink.Pong}, and with any unlogged samples, votes and waiting acknowledgements. */
    record Ping(int device) implements Downlink {}

    /** A new brief, with the gateway's {@link OfferClock}. */
    record Briefing(int device, int clock, Brief brief) implements Downlink {}

    /** The device's wake groups, at most four. It answers {@link Uplink.Grouped}. */
    record Groups(int device, List<Integer> groups) implements Downlink {
        public Groups {
            groups = List.copyOf(groups);
        }
    }

    /**
     * Tells the blank device that asked with this nonce its address, and to ask again with this token, never zero.
     *
     * @param waitMs how long it sleeps first, at most a minute
     */
    record Challenge(int device, long nonce, int token, int waitMs) implements Downlink {
        public Challenge(int device, long nonce, int token) {
            this(device, nonce, token, 0);
        }

        public Challenge after(long waitUs) {
            return new Challenge(device, nonce, token, (int) (Math.max(0, waitUs) / 1_000));
        }
    }

    /** The snapshot for the blank device that asked with this nonce. Its BOOT sample acknowledges it. */
    record Welcome(int device, long nonce, int incarnation, long floor, List<Integer> groups, List<Held> tuples)
            implements Downlink {
        public Welcome {
            groups = List.copyOf(groups);
            tuples = List.copyOf(tuples);
        }
    }

    /** A tuple of an actuator or slot, in a {@link Welcome}. With a level above zero it is an {@link Op.Hold}. */
    record Held(int point, long id, Value value, int level, int owner, int lastsMs) {
        public Held(int point, long id, Value value) {
            this(point, id, value, 0, Op.NO_OWNER, 0);
        }
    }

    /** A device that is in this incarnation, which the log has replaced, forgets everything and joins again. */
    record Rejoin(int device, int incarnation) implements Downlink {}

    /**
     * A piece of an item too large for a frame, made by {@link Fragments#split}. A device gathers one item at a time,
     * in any order and across repeats.
     *
     * @param digest of the whole item
     */
    record Fragment(int device, int digest, int index, int count, Bytes piece) implements Downlink {}
}
