package org.rouse.rules;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.rouse.tuples.Nameplate;

/** The most that a rule or a client's transaction may ask for. A stored rule must stay readable: never lower one. */
public final class Limits {
    /** Lines of one transaction, after globs are expanded. */
    public static final int LINES = 2_000;
    /** Characters in the text of a client's lines. */
    public static final int TEXT_CHARS = 256 * 1024;
    /** Characters that the globs of a client's lines expand to. */
    public static final int EXPANDED_CHARS = 2 * 1024 * 1024;
    /** Characters in the strings that one transaction reads, takes, puts and looks for, in one building. */
    public static final int TUPLE_CHARS = 1024 * 1024;

    /** Fields of a tuple or pattern. */
    public static final int FIELDS = 32;
    /** A string in UTF-8. */
    public static final int STRING_BYTES = 4_096;
    /** Digits before a number's point. */
    public static final int WHOLE_DIGITS = 20;
    /** Digits after a number's point. Products and quotients are rounded to this many. */
    public static final int FRACTION_DIGITS = 18;
    /** Brackets, functions and signs inside one another. */
    public static final int NESTING = 32;
    /** Operators and functions in one line. */
    public static final int OPERATIONS = 128;
    /** Characters in the name of a bag, device, gateway, rule or variable. */
    public static final int NAME_CHARS = 200;
    /** Characters in an idempotency key. */
    public static final int KEY_CHARS = 200;
    /** A string on a device, in UTF-8. */
    public static final int DEVICE_STRING_BYTES = 48;
    /** Points of one radio device. */
    public static final int DEVICE_POINTS = Nameplate.BOARD_POINTS;
    /** Points of one piece of wired equipment. */
    public static final int WIRED_POINTS = 2_000;
    /** Lines of one transaction that name the same device. */
    public static final int DEVICE_LINES = 16;

    /** The holds below {@code safety} on any {@link #DEVICE_LINES} outputs of a device, all of which one {@code safety} part may have to end. */
    public static final int LESSER_HOLDS = 100;

    public static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(5);
    public static final Duration DEADLINE = Duration.ofSeconds(25);
    /** The longest {@code when for} or {@code at most every}. */
    public static final Duration DWELL = Duration.ofDays(366);
    /** The time of {@code every}. */
    public static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);

    public static final Duration LONGEST_PERIOD = Duration.ofDays(1);

    /** How often {@code then} may stand in one transaction. */
    public static final int STAGES = 8;
    /** How long a stage may wait for its proof. */
    public static final Duration PROOF = Duration.ofHours(1);
    /** The time of a timed {@code hold}. */
    public static final Duration HOLD = Duration.ofDays(7);

    /** What a radio draws that never sleeps, so a device on the mains has no limit. */
    public static final double MAINS_ALLOWANCE_UA = 6_000;

    private Limits() {}

    public static boolean allows(BigDecimal number) {
        return (long) number.precision() - number.scale() <= WHOLE_DIGITS
                && (number.scale() <= FRACTION_DIGITS
                        || number.stripTrailingZeros().scale() <= FRACTION_DIGITS);
    }

    /** Whether the text takes at most this many bytes in UTF-8. */
    public static boolean fitsIn(String text, int bytes) {
        return text.length() <= bytes / 3 || text.getBytes(StandardCharsets.UTF_8).length <= bytes;
    }
}
