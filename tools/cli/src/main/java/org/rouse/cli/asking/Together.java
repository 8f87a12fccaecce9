package org.rouse.cli.asking;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Makes requests side by side, however few cores this machine has. */
public final class Together {
    private static final int AT_ONCE = 16;

    private Together() {}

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
