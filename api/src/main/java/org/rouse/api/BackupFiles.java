package org.rouse.api;

import io.vertx.core.file.OpenOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.Token;
import org.rouse.coordinator.mending.BackupReader;
import org.rouse.coordinator.mending.BackupWriter;
import org.rouse.coordinator.mending.Backups;
import org.rouse.messages.proto.Mended;

/**
 * Backups and restores. Each passes through a temporary file, which only this user can read, so that its size does not
 * weigh on the heap and it has been checked whole before it is sent or loaded.
 */
final class BackupFiles {
    private static final long MOST_BYTES = 8L << 30;

    private final Backups backups;

    BackupFiles(Coordinator coordinator) {
        backups = new Backups(coordinator);
    }

    void backUp(Call call) {
        Path file = temporaryFile();
        BackupWriter writer = new BackupWriter(unchecked(() -> Files.newOutputStream(file)));
        CompletableFuture<Void> written = backups.take(
                        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                        page -> CompletableFuture.runAsync(() -> writer.add(page)))
                .thenAcceptAsync(writer::finish)
                .whenComplete((done, failure) -> {
                    writer.close();
                    if (failure != null) {
                        delete(file);
                    }
                });
        call.keepAlive();
        call.await(written, done -> call.begin(200, "application/gzip")
                .sendFile(file.toString())
                .onComplete(sent -> delete(file)));
    }

    void restore(Call call, Token token) {
        HttpServerRequest request = call.request();
        if (request.getHeader(HttpHeaders.CONTENT_LENGTH) == null) {
            throw Rejection.invalid("a backup needs a Content-Length");
        }
        call.admitBody(MOST_BYTES);
        Path file = temporaryFile();
        var body = request.pipe();
        CompletableFuture<Map<String, Mended>> restored = call.thread()
                .owner()
                .fileSystem()
                .open(file.toString(), new OpenOptions())
                .compose(body::to)
                .toCompletionStage()
                .toCompletableFuture()
                .thenComposeAsync(received -> load(file, token))
                .whenComplete((done, failure) -> delete(file));
        call.keepAlive();
        Mending.answer(call, restored);
    }

    private CompletableFuture<Map<String, Mended>> load(Path file, Token token) {
        Supplier<BackupReader> opened = () -> new BackupReader(unchecked(() -> Files.newInputStream(file)));
        var backup = opened.get().checkWhole();
        BackupReader pages = opened.get();
        return backups.restore(backup, () -> CompletableFuture.supplyAsync(pages::next), token.name())
                .whenComplete((done, failure) -> pages.close());
    }

    private static Path temporaryFile() {
        return unchecked(() -> Files.createTempFile("rouse-", ".backup"));
    }

    private static void delete(Path file) {
        var unused = unchecked(() -> Files.deleteIfExists(file));
    }

    private static <T> T unchecked(FileWork<T> work) {
        try {
            return work.run();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private interface FileWork<T> {
        T run() throws IOException;
    }
}
