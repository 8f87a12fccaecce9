package org.rouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code safety} put that keeps lesser commands from giving its output another value.
 *
 * @param value a String, Boolean or BigDecimal
 * @param txn the commit, for {@link Transaction#resetting}
 * @param rule null for a client's put
 * @param owed the put still waits after {@code then}
 */
public record Latch(
        String device,
        String point,
        Object value,
        String txn,
        @Nullable String rule,
        boolean owed) {
    public Latch {
        value = Bag.decimals(List.of(value)).get(0);
    }
}
