package org.rouse.coordinator.trends;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.TrendRow;
import org.rouse.shard.recording.TrendSample;
import org.rouse.tuples.Value;

/** Sums a series up in intervals of one length. A mean is weighted by time, over the time that was observed. */
final class IntervalRows implements Playback.Viewer {
    private static final MathContext MEAN_DIGITS = new MathContext(10);

    private final List<TrendRow> rows = new ArrayList<>();
    private final long every;
    private long start;
    private long reached;
    private @Nullable Value standing;
    private Sum sum = new Sum();

    private static final class Sum {
        @Nullable
        Value last;

        @Nullable
        BigDecimal least;

        @Nullable
        BigDecimal greatest;

        BigDecimal weighted = BigDecimal.ZERO;
        long observedTicks;
        long weighedTicks;
        int samples;

        void add(Value value, long ticks) {
            last = value;
            observedTicks += ticks;
            BigDecimal number = value instanceof Value.Decimal decimal
                    ? decimal.number()
                    : value instanceof Value.Bool bool ? BigDecimal.valueOf(bool.truth() ? 1 : 0) : null;
            if (number != null) {
                least = least == null ? number : least.min(number);
                greatest = greatest == null ? number : greatest.max(number);
                weighted = weighted.add(number.multiply(BigDecimal.valueOf(ticks)));
                weighedTicks += ticks;
            }
        }

        TrendRow row(long tick) {
            TrendRow.Builder row = TrendRow.newBuilder()
                    .setAtUs(tick * TrendSample.TICK_US)
                    .setObservedMs(observedTicks * TrendSample.TICK_US / 1000)
                    .setSamples(samples);
            if (last != null) {
                row.setValue(Protos.data(last));
            }
            if (least != null && greatest != null) {
                row.setLeast(Protos.data(Value.of(least))).setGreatest(Protos.data(Value.of(greatest)));
                if (weighedTicks > 0) {
                    row.setMean(Protos.data(Value.of(weighted.divide(BigDecimal.valueOf(weighedTicks), MEAN_DIGITS)
                            .max(least)
                            .min(greatest))));
                }
            }
            return row.build();
        }
    }

    IntervalRows(long since, long every) {
        this.every = every;
        start = since;
        reached = since;
    }

    @Override
    public void stands(long tick, @Nullable Value value, boolean carried) {
        reach(tick);
        standing = value;
        if (value != null && !carried) {
            instant(tick, value);
        }
    }

    @Override
    public void instant(long tick, Value value) {
        reach(tick);
        sum.add(value, 0);
        sum.samples++;
    }

    List<TrendRow> upTo(long until) {
        reach(until);
        if (start < until) {
            rows.add(sum.row(start));
        }
        return rows;
    }

    private void reach(long tick) {
        while (reached < tick) {
            long next = Math.min(tick, start + every);
            if (standing != null) {
                sum.add(standing, next - reached);
            }
            reached = next;
            if (next == start + every) {
                rows.add(sum.row(start));
                sum = new Sum();
                start = next;
            }
        }
    }
}
