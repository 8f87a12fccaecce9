package org.rouse.api;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;

/** The thread on which long lines take turns, by priority, so that they hold up no other request. {@link RequestRoom} bounds those that wait. */
final class LongLineParser {
    private final Executor thread = Executors.newSingleThreadExecutor(new DefaultThreadFactory("parser", true));
    private final AtomicLong numbers = new AtomicLong();
    private final NavigableSet<Job> waiting =
            new ConcurrentSkipListSet<>(Comparator.comparing(Job::priority).thenComparingLong(Job::number));

    private record Job(
            Priority priority, long number, Supplier<List<Line>> parse, CompletableFuture<List<Line>> lines) {}

    /** The lines, or a {@link Rejection} if their turn is not over in time. */
    CompletableFuture<List<Line>> parse(Priority priority, long patienceMs, Supplier<List<Line>> parse) {
        Job job = new Job(priority, numbers.incrementAndGet(), parse, new CompletableFuture<>());
        waiting.add(job);
        thread.execute(this::parseNext);
        return job.lines.orTimeout(patienceMs, TimeUnit.MILLISECONDS).exceptionallyCompose(failure -> {
            waiting.remove(job);
            return CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                            ? new Rejection(
                                    Rejection.Kind.UNAVAILABLE,
                                    "too many long transactions wait at this node; ask again")
                            : failure);
        });
    }

    private void parseNext() {
        Job next = waiting.pollFirst();
        if (next != null) {
            var unused = next.lines.completeAsync(next.parse, Runnable::run);
        }
    }
}
