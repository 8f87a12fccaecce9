package org.rouse.simulation;

import java.util.regex.Pattern;

/** Writes {@code may end apart} where generated lines may need it. */
public final class ApartOption {
    private static final Pattern TIMED_HOLD = Pattern.compile("hold [^;\\n]*\\) (?:as \\S+ )?for \\d");

    private ApartOption() {}

    /** The option as a statement of its own if the lines have several timed holds, and otherwise nothing. */
    public static String of(String lines) {
        return TIMED_HOLD.matcher(lines).results().count() > 1 ? "may end apart; " : "";
    }

    /** A client's lines, with the option first if they may need it. */
    public static String before(String lines) {
        return of(lines) + lines;
    }
}
