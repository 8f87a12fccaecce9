package org.rouse.tuples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import java.util.zip.CRC32;

/** What a device and its shard must both know of holds. */
public final class HoldTerms {
    public static final long LONGEST_BRIEF_MS = 60_000;

    /** More milliseconds than any hold lasts. */
    private static final int SHORT_REMAINDER = 1 << 30;

    private HoldTerms() {}

    /**
     * Whether a hold of this time, where zero is none, ends when its device loses power or memory. A board cannot tell how
     * long it was off, and a door that was released for seconds must not open again hours later.
     */
    public static boolean isBrief(long lastsMs) {
        return lastsMs > 0 && lastsMs <= LONGEST_BRIEF_MS;
    }

    /**
     * The reading of an actuator that says "this hold began now". A hold's id, which is positive, says "it has run out", and is all
     * that an older shard looks for.
     */
    public static long beginningOf(long id) {
        return -id;
    }

    /** The reading of an actuator that says "this hold was in force when the power failed, and the device has just started". */
    public static Value interruptionOf(long id) {
        return Value.of(Long.toString(id, Character.MAX_RADIX));
    }

    /** What is left of a long hold, as a snapshot gives it: never so little that the device would take it for a brief one. */
    public static int leftOfLong(long leftMs) {
        return (int) Math.max(leftMs, LONGEST_BRIEF_MS + 1);
    }

    /** The same for firmware that {@linkplain Nameplate#TAKES_SHORT_REMAINDERS can tell} the last minute of a long hold from a brief one. */
    public static int markedLeftOfLong(long leftMs) {
        return (int) (isBrief(leftMs) ? SHORT_REMAINDER + leftMs : leftMs);
    }

    /** What is left of a long hold in its last minute, if that is what a snapshot's time says. Otherwise zero. */
    public static int shortRemainderMs(int lastsMs) {
        return Math.max(0, lastsMs - SHORT_REMAINDER);
    }

    /** What stands on the radio for an output's holds that are not brief, given their tuple ids in any order. It is never zero. */
    public static long digest(LongStream ids) {
        CRC32 crc = new CRC32();
        ids.sorted()
                .forEach(id ->
                        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(id).array()));
        return crc.getValue() + 1;
    }

    /** What stands for an owner on the radio. It is zero only for the empty name. */
    public static int digest(String owner) {
        CRC32 crc = new CRC32();
        crc.update(owner.getBytes(UTF_8));
        return owner.isEmpty() ? 0 : (int) crc.getValue() | 1;
    }
}
