package org.rouse.tuples;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.List;

/** An ordered list of values. */
public record Tuple(List<Value> fields) {
    public Tuple {
        fields = List.copyOf(fields);
    }

    public static Tuple of(Value... fields) {
        return new Tuple(List.of(fields));
    }

    /** From the strings, booleans and {@link BigDecimal}s that a client is given. */
    public static Tuple ofPlain(List<Object> fields) {
        return new Tuple(fields.stream().map(Tuple::value).toList());
    }

    private static Value value(Object field) {
        if (field instanceof BigDecimal number) {
            return Value.of(number);
        }
        return field instanceof Boolean truth ? Value.of(truth) : Value.of(field.toString());
    }

    /** A tuple of a device bag. */
    public static Tuple point(String point, Value value) {
        return of(Value.of(point), value);
    }

    public int size() {
        return fields.size();
    }

    public Value get(int position) {
        return fields.get(position);
    }

    @Override
    public String toString() {
        return fields.stream().map(Value::toString).collect(joining(", ", "(", ")"));
    }

    /** Roughly what it takes on the heap, in a bag. */
    public int heapBytes() {
        int bytes = 96;
        for (int position = 0; position < size(); position++) {
            bytes += 64
                    + (get(position) instanceof Value.Text text
                            ? 2 * text.text().length()
                            : 0);
        }
        return bytes;
    }
}
