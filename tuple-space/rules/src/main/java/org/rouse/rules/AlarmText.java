package org.rouse.rules;

import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What a person reads of an {@code alarm} line: its values with spaces between them, on one line. */
public final class AlarmText {
    private static final int MOST_CHARS = 500;

    private AlarmText() {}

    /** Whether the values would give this text if their numbers were others, as after a new reading. */
    public static boolean fitsButForNumbers(Tuple values, String text) {
        return text.matches(values.fields().stream()
                .map(value -> value instanceof Value.Decimal ? "-?[0-9.]+" : Pattern.quote(of(Tuple.of(value))))
                .collect(Collectors.joining(" ")));
    }

    public static String of(Tuple values) {
        return values.fields().stream()
                .map(value -> value instanceof Value.Text text ? text.text() : value.toString())
                .collect(Collectors.joining(" "))
                .codePoints()
                .limit(MOST_CHARS)
                .map(c -> Character.isISOControl(c) ? ' ' : c)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }
}
