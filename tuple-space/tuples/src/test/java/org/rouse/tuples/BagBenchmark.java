package org.rouse.tuples;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;

/** Prints what it costs to find the oldest tuple that fits, in bags of growing size. */
final class BagBenchmark {
    private static final int LOOKUPS = 20_000;
    private static final int ROUNDS = 7;
    private static final int[] SIZES = {3, 1_000, 1_000_000};

    private BagBenchmark() {}

    public static void main(String[] arguments) {
        Condition job = Condition.equalTo(Value.of("job"));
        Condition any = Condition.ANY;
        report("first field", key -> List.of(job, any, any));
        report("one value", key -> List.of(any, Condition.equalTo(Value.of(key)), any));
        report("two values", key -> List.of(job, Condition.equalTo(Value.of(key)), any));
        report("absent value", key -> List.of(any, Condition.equalTo(Value.of(-1 - key)), any));
        report("narrow range", key -> List.of(job, around(key), any));
        report("open range", key -> List.of(job, new Condition.Compare(Relation.AT_LEAST, Value.of(key)), any));
        report("two ranges", key -> List.of(job, around(key), new Condition.Compare(Relation.LESS, Value.of(100))));
    }

    private static void report(String name, IntFunction<List<Condition>> conditions) {
        StringBuilder line = new StringBuilder(String.format("%-13s", name));
        for (int size : SIZES) {
            IndexedBag bag = new IndexedBag();
            for (int i = 0; i < size; i++) {
                bag.add(new Entry(i, Tuple.of(Value.of("job"), Value.of(i * 7919L % size), Value.of(i % 100))));
            }
            Random random = new Random(1);
            long startNs = System.nanoTime();
            boolean unused = bag.find(new Pattern(conditions.apply(0))).hasNext();
            long beganNs = startNs;
            long longestNs = System.nanoTime() - startNs;
            while (bag.isIndexing()) {
                startNs = System.nanoTime();
                bag.growIndex(4_096);
                longestNs = Math.max(longestNs, System.nanoTime() - startNs);
            }
            long indexMs = (System.nanoTime() - beganNs) / 1_000_000;
            long[] roundsNs = new long[ROUNDS];
            long found = 0;
            for (int round = 0; round < ROUNDS; round++) {
                startNs = System.nanoTime();
                for (int i = 0; i < LOOKUPS; i++) {
                    Iterator<Entry> search = bag.find(new Pattern(conditions.apply(random.nextInt(size))));
                    found += search.hasNext() ? 1 : 0;
                }
                roundsNs[round] = (System.nanoTime() - startNs) / LOOKUPS;
            }
            Arrays.sort(roundsNs);
            line.append(String.format(
                    " | %,d tuples: %d ns, %d%% found, index %d ms, longest step %d ms",
                    size, roundsNs[ROUNDS / 2], 100 * found / LOOKUPS / ROUNDS, indexMs, longestNs / 1_000_000));
        }
        System.out.println(line);
    }

    private static Condition around(int key) {
        return new Condition.Within(BigDecimal.valueOf(key), BigDecimal.valueOf(key + 10L));
    }
}
