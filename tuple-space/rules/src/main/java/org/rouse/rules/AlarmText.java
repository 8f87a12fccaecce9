package org.rouse.rules;

import java.util.List;
import java.util.Map;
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

    /** Whether a line with these fields can have given the text. */
    public static boolean mayComeFrom(List<Expression> fields, String text) {
        if (fields.stream().allMatch(Expression.Literal.class::isInstance)) {
            return fitsButForNumbers(
                            new Tuple(fields.stream()
                                    .map(field -> field.evaluate(Map.of()))
                                    .toList()),
                            text)
                    || mayBeCut(text);
        }
        return fields.stream()
                .allMatch(field -> !(field instanceof Expression.Literal literal) || mayTellOf(literal.value(), text));
    }

    /** Whether the value can be among those that gave the text. Any number can, since readings change. */
    public static boolean mayTellOf(Value value, String text) {
        return value instanceof Value.Decimal
                || mayBeCut(text)
                || (" " + text + " ").contains(" " + of(Tuple.of(value)) + " ");
    }

    private static boolean mayBeCut(String text) {
        return text.length() >= MOST_CHARS;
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
