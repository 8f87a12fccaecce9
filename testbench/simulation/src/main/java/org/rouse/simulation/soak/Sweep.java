package org.rouse.simulation.soak;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Many seeds on several threads. */
public final class Sweep {
    private final List<Long> failed = new ArrayList<>();
    private PrimitiveIterator.OfLong left;
    private long seeds;
    private long commits;
    private long aborts;
    private long faults;
    private StageVotes stageVotes = StageVotes.NONE;

    private Sweep(LongStream toPlay) {
        left = toPlay.iterator();
    }

    /** Sums over the seeds so far, and those that failed, in order. */
    public record Totals(
            long seeds, long commits, long aborts, long faults, StageVotes stageVotes, List<Long> failed) {}

    /** {@code each} is given one verdict at a time, in no fixed order. */
    public static Totals run(long from, long seeds, int threads, Consumer<Soak.Verdict> each) {
        return run(LongStream.range(from, from + seeds), threads, seed -> Soak.run(seed, null), each);
    }

    public static Totals run(
            LongStream seeds, int threads, LongFunction<Soak.Verdict> player, Consumer<Soak.Verdict> each) {
        Sweep sweep = new Sweep(seeds);
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        Runnable work = () -> {
            for (OptionalLong seed = sweep.take(); seed.isPresent(); seed = sweep.take()) {
                sweep.count(player.apply(seed.getAsLong()), each);
            }
        };
        try {
            List<CompletableFuture<Void>> workers = new ArrayList<>();
            for (int thread = 0; thread < threads; thread++) {
                workers.add(CompletableFuture.runAsync(work, pool));
            }
            workers.forEach(CompletableFuture::join);
        } finally {
            sweep.stop();
            pool.shutdown();
        }
        return sweep.totals();
    }

    private synchronized OptionalLong take() {
        return left.hasNext() ? OptionalLong.of(left.nextLong()) : OptionalLong.empty();
    }

    private synchronized void stop() {
        left = LongStream.empty().iterator();
    }

    private synchronized void count(Soak.Verdict verdict, Consumer<Soak.Verdict> each) {
        seeds++;
        commits += verdict.commits();
        aborts += verdict.aborts();
        faults += verdict.faults();
        stageVotes = stageVotes.plus(verdict.stageVotes());
        if (!verdict.passed()) {
            failed.add(verdict.seed());
        }
        each.accept(verdict);
    }

    private synchronized Totals totals() {
        return new Totals(
                seeds,
                commits,
                aborts,
                faults,
                stageVotes,
                failed.stream().sorted().toList());
    }
}
