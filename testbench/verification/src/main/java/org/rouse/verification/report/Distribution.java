package org.rouse.verification.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/** Lengths of time, some of which may be endless. Percentiles are by nearest rank, so each is a value that occurred. */
final class Distribution {
    private static final MathContext BUCKET = new MathContext(3, RoundingMode.CEILING);

    private final long[] sortedUs;

    Distribution(LongStream us) {
        sortedUs = us.sorted().toArray();
    }

    /** The rank, from 1, of the value at this many thousandths. */
    static long rank(long count, int perMille) {
        return Math.max(1, (count * perMille + 999) / 1000);
    }

    /** Zero if there are no values. */
    long percentileUs(int perMille) {
        return sortedUs.length == 0 ? 0 : sortedUs[(int) rank(sortedUs.length, perMille) - 1];
    }

    ObjectNode writeTo(ObjectNode json) {
        json.put("count", sortedUs.length);
        json.put("p50", millis(500));
        json.put("p99", millis(990));
        json.put("p999", millis(999));
        return json.put("max", millis(1000));
    }

    /** Pairs of a length and a count. Percentiles of several runs cannot be pooled, and these can. */
    void writeHistogramTo(ArrayNode json) {
        Map<Long, Long> counts = new TreeMap<>();
        for (long us : sortedUs) {
            counts.merge(bucketUs(us), 1L, Long::sum);
        }
        counts.forEach(
                (us, count) -> json.addArray().add(millisUnlessEndless(us)).add(count));
    }

    static long bucketUs(long us) {
        return us == Expected.ENDLESS_US
                ? us
                : BigDecimal.valueOf(us).round(BUCKET).longValue();
    }

    private @Nullable BigDecimal millis(int perMille) {
        return millisUnlessEndless(percentileUs(perMille));
    }

    private static @Nullable BigDecimal millisUnlessEndless(long us) {
        return us == Expected.ENDLESS_US ? null : Times.millis(us);
    }
}
