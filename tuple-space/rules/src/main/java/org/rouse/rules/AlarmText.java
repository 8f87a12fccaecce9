package org.rouse.rules;

import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What a person reads of an {@code alarm} line: its values with spaces between them, on one line. */
public final class AlarmText {
    private static final int MOST_CHARS = 500;

    /** Stands for a measurement in a wording. No text has a control character. */
    private static final String MEASUREMENT = "\t";

    private AlarmText() {}

    /** The text with a mark in place of each number that measures. The texts of one cause share it. */
    public static String wording(Tuple values, IntPredicate measures) {
        StringJoiner words = new StringJoiner(" ");
        for (int place = 0; place < values.size() && words.length() < MOST_CHARS; place++) {
            Value value = values.get(place);
            words.add(value instanceof Value.Decimal && measures.test(place) ? MEASUREMENT : of(Tuple.of(value)));
        }
        return words.toString();
    }

    public static boolean hasWording(String text, String wording) {
        return text.matches(
                Stream.of(wording.split(MEASUREMENT, -1)).map(Pattern::quote).collect(Collectors.joining("-?[0-9.]+")));
    }

    /** Whether a line with these fields can have given the text. */
    public static boolean mayComeFrom(List<Expression> fields, String text) {
        if (fields.stream().allMatch(Expression.Literal.class::isInstance)) {
            return text.equals(of(new Tuple(fields.stream()
                            .map(field -> field.evaluate(Map.of()))
                            .toList())))
                    || mayBeCut(text);
        }
        return fields.stream()
                .allMatch(field -> !(field instanceof Expression.Literal literal) || mayTellOf(literal.value(), text));
    }

    /** Whether the value can be among those that gave the text. */
    private static boolean mayTellOf(Value value, String text) {
        return mayBeCut(text) || (" " + text + " ").contains(" " + of(Tuple.of(value)) + " ");
    }

    /** Whether the line can have given the text with this value in one of its fields. Fixed words on a side of that field tell its place. */
    public static boolean mayStandAt(List<Expression> fields, int place, Value value, String text) {
        if (mayBeCut(text)) {
            return true;
        }
        String word = " " + of(Tuple.of(value)) + " ";
        String whole = " " + text + " ";
        List<Expression> before = fields.subList(0, place);
        List<Expression> after = fields.subList(place + 1, fields.size());
        return whole.contains(word)
                && (!areFixed(before) || whole.startsWith(word, width(before)))
                && (!areFixed(after) || whole.startsWith(word, whole.length() - width(after) - word.length()));
    }

    private static boolean areFixed(List<Expression> fields) {
        return fields.stream().allMatch(Expression.Literal.class::isInstance);
    }

    private static int width(List<Expression> fixed) {
        return fixed.stream()
                .mapToInt(field -> of(Tuple.of(field.evaluate(Map.of()))).length() + 1)
                .sum();
    }

    /** The words that a field can work out, and that the text lacks or has only within a longer one of them. */
    public static List<Value> wordsNotTold(Expression field, String text) {
        List<Value> words = words(field).distinct().toList();
        return words.stream()
                .filter(word -> !mayBeCut(text) && !mayTellOf(word, withoutLonger(word, words, text)))
                .toList();
    }

    private static String withoutLonger(Value word, List<Value> words, String text) {
        String rest = text;
        for (Value other : words) {
            if (!other.equals(word) && mayTellOf(word, of(Tuple.of(other)))) {
                rest = rest.replaceFirst(Pattern.quote(of(Tuple.of(other))), "");
            }
        }
        return rest;
    }

    private static Stream<Value> words(Expression field) {
        if (field instanceof Expression.Operation operation) {
            if (operation.operator() == Operator.CHOOSE) {
                return operation.operands().stream().skip(1).flatMap(AlarmText::words);
            }
            return operation.operator().givesTruth() ? Stream.of(Value.of(true), Value.of(false)) : Stream.empty();
        }
        return field instanceof Expression.Literal literal ? Stream.of(literal.value()) : Stream.empty();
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
