package org.rouse.rules.matching;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Limits;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** The running totals of one {@link Aggregate}. A change costs the same for any number of devices, but for a logarithm in min and max. */
public final class AggregateTally {
    private final Aggregate aggregate;
    private final Map<String, Value> readings = new HashMap<>();
    private final TreeMap<BigDecimal, Integer> ordered = new TreeMap<>();
    private BigDecimal sum = BigDecimal.ZERO;
    private int fitting;

    public AggregateTally(Aggregate aggregate) {
        this.aggregate = aggregate;
    }

    /** The reading is null for a device that has none, or is not to be trusted. Tells whether that is news. */
    public boolean update(String device, @Nullable Value reading) {
        Value before = reading == null ? readings.remove(device) : readings.put(device, reading);
        if (Objects.equals(before, reading)) {
            return false;
        }
        count(before, -1);
        count(reading, 1);
        return true;
    }

    public int counted() {
        return readings.size();
    }

    /** What its bag is to hold. */
    public List<Tuple> tuples() {
        Tuple counted = Tuple.point(Aggregate.COUNTED, Value.of(readings.size()));
        BigDecimal result = readings.size() < aggregate.quorum() ? null : result();
        Value value = result != null && Limits.allows(result) ? Value.of(result) : aggregate.fallback();
        return value == null ? List.of(counted) : List.of(Tuple.of(value), counted);
    }

    private @Nullable BigDecimal result() {
        return switch (aggregate.kind()) {
            case COUNT -> BigDecimal.valueOf(fitting);
            case SUM -> sum;
            case AVG ->
                fitting == 0
                        ? null
                        : sum.divide(BigDecimal.valueOf(fitting), Limits.FRACTION_DIGITS, RoundingMode.HALF_UP);
            case MIN -> fitting == 0 ? null : ordered.firstKey();
            case MAX -> fitting == 0 ? null : ordered.lastKey();
        };
    }

    private void count(@Nullable Value reading, int times) {
        if (reading == null || !aggregate.condition().accepts(reading)) {
            return;
        }
        if (aggregate.kind() == Aggregate.Kind.COUNT) {
            fitting += times;
        } else if (reading instanceof Value.Decimal decimal) {
            fitting += times;
            if (aggregate.kind() == Aggregate.Kind.MIN || aggregate.kind() == Aggregate.Kind.MAX) {
                ordered.merge(decimal.number(), times, Integer::sum);
                ordered.remove(decimal.number(), 0);
            } else {
                sum = times > 0 ? sum.add(decimal.number()) : sum.subtract(decimal.number());
            }
        }
    }
}
