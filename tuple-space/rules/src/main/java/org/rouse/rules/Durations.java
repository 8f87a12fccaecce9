package org.rouse.rules;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.antlr.v4.runtime.Token;

/** Times as rules write them, such as 500ms, 1.5s or 10m. */
public final class Durations {
    private static final int MOST_CHARS = 20;
    private static final List<Unit> LARGEST_FIRST = List.of(
            new Unit("d", 86_400_000),
            new Unit("h", 3_600_000),
            new Unit("m", 60_000),
            new Unit("s", 1_000),
            new Unit("ms", 1));

    private record Unit(String symbol, long ms) {}

    private Durations() {}

    static Duration parse(Token token, String what, Duration longest) {
        String text = token.getText();
        int digits = text.length();
        while (Character.isLetter(text.charAt(digits - 1))) {
            digits--;
        }
        for (Unit unit : LARGEST_FIRST) {
            if (digits <= MOST_CHARS && text.substring(digits).equals(unit.symbol())) {
                BigDecimal ms = new BigDecimal(text.substring(0, digits)).multiply(BigDecimal.valueOf(unit.ms()));
                if (ms.compareTo(BigDecimal.valueOf(longest.toMillis())) > 0) {
                    throw new SyntaxException(token.getLine(), what + " is at most " + print(longest));
                }
                if (ms.stripTrailingZeros().scale() > 0) {
                    throw new SyntaxException(token.getLine(), what + " is a whole number of milliseconds");
                }
                return Duration.ofMillis(ms.longValue());
            }
        }
        throw new SyntaxException(token.getLine(), Names.quoted(text) + " is not a time; units are ms, s, m, h and d");
    }

    public static String print(Duration duration) {
        long ms = duration.toMillis();
        Unit unit = LARGEST_FIRST.stream()
                .filter(candidate -> ms % candidate.ms() == 0)
                .findFirst()
                .orElseThrow();
        return ms / unit.ms() + unit.symbol();
    }
}
