package org.rouse.benchmark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Clients that each add to a counter, wait for the answer, and go again. The amounts are random, so no two requests have the same text. */
record Load(int clients, Duration warmUp, Duration measured) {
    private static final int COUNTERS_A_CLIENT = 16;
    private static final long LARGEST_AMOUNT = 1_000_000_000;

    enum Shape {
        /** Every client uses the same counter. */
        HOT,
        /** Each client has counters of its own, so none ever conflicts. */
        SPREAD;

        List<String> counters(int client) {
            return this == HOT
                    ? List.of("hot")
                    : IntStream.range(0, COUNTERS_A_CLIENT)
                            .mapToObj(own -> "spread-" + client + "-" + own)
                            .toList();
        }
    }

    /** {@code exact} is whether every counter ended at the sum of its increments that were acknowledged. */
    record Result(String store, double perSecond, double p50Ms, double p99Ms, long increments, boolean exact) {}

    private record Tally(long increments, Map<String, Long> sums, Histogram waitsUs, long finishedInTime) {}

    Result run(Store store, Shape shape) throws InterruptedException, ExecutionException {
        IntStream.range(0, clients)
                .mapToObj(shape::counters)
                .flatMap(List::stream)
                .distinct()
                .forEach(store::create);
        long fromNs = System.nanoTime() + warmUp.toNanos();
        List<Callable<Tally>> work = new ArrayList<>();
        IntStream.range(0, clients)
                .forEach(client -> work.add(() -> drive(store, client, shape.counters(client), fromNs)));
        ExecutorService threads = Executors.newFixedThreadPool(clients);
        List<Future<Tally>> tallies = threads.invokeAll(work);
        threads.shutdown();

        Map<String, Long> expected = new HashMap<>();
        Histogram waitsUs = new Histogram(3);
        long finishedInTime = 0;
        long increments = 0;
        for (Future<Tally> future : tallies) {
            Tally tally = future.get();
            tally.sums().forEach((counter, sum) -> expected.merge(counter, sum, Long::sum));
            increments += tally.increments();
            waitsUs.add(tally.waitsUs());
            finishedInTime += tally.finishedInTime();
        }
        return new Result(
                store.name(),
                finishedInTime / (measured.toMillis() / 1e3),
                waitsUs.getValueAtPercentile(50) / 1e3,
                waitsUs.getValueAtPercentile(99) / 1e3,
                increments,
                expected.entrySet().stream().allMatch(count -> store.read(count.getKey()) == count.getValue()));
    }

    /** An increment that is under way when the time ends counts among the waits, or a starved client would not show. */
    private Tally drive(Store store, int client, List<String> counters, long fromNs) {
        long untilNs = fromNs + measured.toNanos();
        Map<String, Long> sums = new HashMap<>();
        long increments = 0;
        Histogram waitsUs = new Histogram(3);
        long finishedInTime = 0;
        long beganNs = System.nanoTime();
        for (int turn = 0; beganNs < untilNs; turn = (turn + 1) % counters.size()) {
            long amount = ThreadLocalRandom.current().nextLong(1, LARGEST_AMOUNT);
            store.increment(client, counters.get(turn), amount);
            long endedNs = System.nanoTime();
            sums.merge(counters.get(turn), amount, Long::sum);
            increments++;
            if (endedNs >= fromNs) {
                waitsUs.recordValue((endedNs - beganNs) / 1_000);
                finishedInTime += endedNs < untilNs ? 1 : 0;
            }
            beganNs = endedNs;
        }
        return new Tally(increments, sums, waitsUs, finishedInTime);
    }
}
