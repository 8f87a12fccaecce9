package org.rouse.site;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Names;

/** Lengths of time as people write them in files and options, such as 150ms or 8h. */
public final class WrittenDurations {
    private static final Duration LONGEST = Duration.ofDays(3660);
    private static final Pattern DURATION = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,6})?) ?(ms|s|m|h|d)");
    private static final Map<String, Long> UNIT_US =
            Map.of("ms", 1000L, "s", 1_000_000L, "m", 60_000_000L, "h", 3_600_000_000L, "d", 86_400_000_000L);

    private WrittenDurations() {}

    /** Throws an {@link IllegalArgumentException} that quotes the text. */
    public static Duration ofOption(String text) {
        try {
            return ofField(text);
        } catch (BadCell bad) {
            throw new IllegalArgumentException(Names.quoted(text) + " " + bad.getMessage(), bad);
        }
    }

    /** Throws {@link BadCell}. */
    public static Duration ofField(String text) {
        if (text.equals("0")) {
            return Duration.ZERO;
        }
        Matcher parts = DURATION.matcher(text);
        if (!parts.matches()) {
            throw new BadCell("is not a length of time; write one such as 150ms, 20s, 10m or 1h");
        }
        return ofMicroseconds(
                new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(UNIT_US.getOrDefault(parts.group(2), 0L))));
    }

    /** Throws {@link BadCell}. */
    public static Duration ofMilliseconds(BigDecimal ms) {
        return ofMicroseconds(ms.movePointRight(3));
    }

    private static Duration ofMicroseconds(BigDecimal us) {
        if (us.signum() < 0 || us.compareTo(BigDecimal.valueOf(LONGEST.toMillis() * 1000)) > 0) {
            throw new BadCell("is not a time from 0 to " + LONGEST.toDays() + " days");
        }
        return Duration.ofNanos(us.longValue() * 1000);
    }
}
