package org.rouse.cli.asking;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;

/** Makes requests side by side, however few cores this machine has. */
public final class ParallelRequests {
    private static final int AT_ONCE = 16;

    private ParallelRequests() {}

    /** Starts the work on a thread of its own. Its result waits for it, and throws what it threw. */
    public static <T> Supplier<T> meanwhile(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread thread = new Thread(task);
        thread.setDaemon(true);
        thread.start();
        return () -> {
            try {
                return task.get();
            } catch (ExecutionException failed) {
                if (failed.getCause() instanceof IOException cause) {
                    throw new UncheckedIOException(cause.getMessage(), cause);
                }
                throw failed.getCause() instanceof RuntimeException cause
                        ? cause
                        : new IllegalStateException(failed.getCause());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException(e);
            }
        };
    }

    public static <T, R> List<R> map(List<T> items, Function<T, R> request) {
        ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);
        try {
            return items.stream()
                    .map(item -> CompletableFuture.supplyAsync(() -> request.apply(item), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        } catch (CompletionException failed) {
            throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
        } finally {
            threads.shutdownNow();
        }
    }
}
