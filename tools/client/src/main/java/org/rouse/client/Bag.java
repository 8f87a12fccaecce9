package org.rouse.client;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;

/** The tuples of a bag that fitted, oldest first, and its {@code size} in all. A device's are base values, and {@code holds} may stand above them. */
public record Bag(String bag, long size, List<Entry> entries, List<Hold> holds) {
    public Bag {
        holds = Objects.requireNonNullElse(holds, List.of());
    }

    /** A tuple's fields are of the types String, Boolean and BigDecimal. */
    public record Entry(List<Object> tuple, String id) {
        public Entry {
            tuple = decimals(tuple);
        }
    }

    static List<Object> decimals(List<Object> fields) {
        return fields.stream()
                .map(field -> field instanceof Number number ? new BigDecimal(number.toString()) : field)
                .toList();
    }
}
