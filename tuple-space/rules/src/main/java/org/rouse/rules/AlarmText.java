package org.rouse.rules;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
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

    /** What a line with these fields gives. Null if a variable has no value, or a field cannot be worked out. */
    public static @Nullable Tuple valuesOf(List<Expression> fields, Map<String, Value> bindings) {
        if (!bindings.keySet().containsAll(Expression.variablesOf(fields))) {
            return null;
        }
        try {
            return new Tuple(
                    fields.stream().map(field -> field.evaluate(bindings)).toList());
        } catch (ArithmeticException unworkable) {
            return null;
        }
    }

    /** Whether a comparison sets no threshold, and may only ask for any zone or bed, as {@code > 0} and {@code in 1..20} do. */
    public static boolean mayAskForAName(Condition condition) {
        return condition.equals(new Condition.Compare(Relation.GREATER, Value.of(0)))
                || condition.equals(new Condition.Compare(Relation.AT_LEAST, Value.of(1)))
                || (condition instanceof Condition.Within range && range.low().compareTo(BigDecimal.ONE) == 0);
    }

    /** A wording for people to read. */
    public static String readable(String wording) {
        return wording.replace(MEASUREMENT, "_");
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

    /** Whether the line can have given the text with this value in one of its fields. Only fixed words tell its place: an edit may have added other fields. */
    public static boolean mayStandAt(List<Expression> fields, int place, Value value, String text) {
        List<Expression> filled = new ArrayList<>(fields);
        filled.set(place, new Expression.Literal(value));
        List<String> runs = fixedRuns(filled);
        int own = fixedRuns(filled.subList(0, place)).size() - 1;
        String run = runs.get(own);
        String whole = " " + text + " ";
        return mayBeCut(text)
                || (whole.contains(run)
                        && (own > 0 || whole.startsWith(run))
                        && (own < runs.size() - 1 || whole.endsWith(run))
                        && (runs.size() > 1 || whole.equals(run)));
    }

    /** A text or wording of one line, in the fixed words of another that differs only in those. Null if it is not that line's. */
    public static @Nullable String reworded(String text, List<Expression> from, List<Expression> to) {
        List<String> gaps = gaps(fixedRuns(from), text);
        List<String> runs = fixedRuns(to);
        if (gaps == null || gaps.size() != runs.size() - 1) {
            return null;
        }
        StringBuilder whole = new StringBuilder(runs.get(0));
        for (int index = 0; index < gaps.size(); index++) {
            whole.append(gaps.get(index)).append(runs.get(index + 1));
        }
        return whole.substring(1, whole.length() - 1);
    }

    /** The fixed words before, between and after the other fields, with a space on each side of every field. */
    private static List<String> fixedRuns(List<Expression> fields) {
        List<String> runs = new ArrayList<>(List.of(" "));
        for (Expression field : fields) {
            runs.add(
                    field instanceof Expression.Literal literal
                            ? runs.remove(runs.size() - 1) + of(Tuple.of(literal.value())) + " "
                            : " ");
        }
        return runs;
    }

    /** What the text has between those runs, or null if it does not have them in their order. */
    private static @Nullable List<String> gaps(List<String> runs, String text) {
        String whole = " " + text + " ";
        List<String> gaps = new ArrayList<>();
        int end = runs.get(0).length();
        for (int index = 1; index < runs.size(); index++) {
            String run = runs.get(index);
            int start = index == runs.size() - 1 ? whole.lastIndexOf(run) : whole.indexOf(run, end);
            if (start < end) {
                return null;
            }
            gaps.add(whole.substring(end, start));
            end = start + run.length();
        }
        return whole.startsWith(runs.get(0)) && end == whole.length() ? gaps : null;
    }

    /** Whether the field chooses among fixed words. */
    public static boolean isALevel(Expression field) {
        return words(field).findAny().isPresent();
    }

    /** The words that one of the fields can work out, and that the text lacks in its place or has only within a longer one of them. */
    public static List<Value> wordsNotTold(List<Expression> fields, Expression field, String text) {
        List<Value> words = words(field).distinct().toList();
        return words.stream()
                .filter(word -> !mayBeCut(text)
                        && !(mayStandAt(fields, fields.indexOf(field), word, text)
                                && mayTellOf(word, withoutLonger(word, words, text))))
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
