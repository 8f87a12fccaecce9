package org.rouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The tuples of a bag that fitted, oldest first, and its {@code size} in all. A device's are base values, and {@code holds} may stand above them.
 * Only wired equipment has a {@code health} here, and {@code standing} as in {@link Device}. A device over MQTT has {@code noVote}. */
public record Bag(
        String bag,
        long size,
        List<Entry> entries,
        List<Hold> holds,
        @Nullable String health,
        List<List<Object>> standing,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noVote) {
    public Bag {
        standing = tuples(standing);
        holds = Objects.requireNonNullElse(holds, List.of());
    }

    /** A tuple's fields are of the types String, Boolean and BigDecimal. */
    public record Entry(List<Object> tuple, String id) {
        public Entry {
            tuple = decimals(tuple);
        }
    }

    static List<List<Object>> tuples(@Nullable List<List<Object>> given) {
        return given == null ? List.of() : given.stream().map(Bag::decimals).toList();
    }

    static List<Object> decimals(List<Object> fields) {
        return fields.stream()
                .map(field -> field instanceof Number number ? new BigDecimal(number.toString()) : field)
                .toList();
    }
}
