package org.rouse.api;

import io.vertx.core.Future;
import io.vertx.core.file.AsyncFile;
import io.vertx.core.file.OpenOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.UnavailableException;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.BackupWriter;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.LabelReading;
import org.rouse.coordinator.recovery.ReplicaSpread;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.Mended;

/**
 * Backups and restores. Each passes through a temporary file, which only this user can read, so that its size does not
 * weigh on the heap and it has been checked whole before it is sent or loaded. The file loses its name as soon as it is
 * open, so neither a client that hangs up nor a killed node leaves it behind.
 */
final class BackupFiles {
    private static final Duration CLOCKS_AGREE_WITHIN = Duration.ofMinutes(1);
    private static final long MOST_BYTES = 8L << 30;

    private final Coordinator coordinator;
    private final Backups backups;

    BackupFiles(Coordinator coordinator) {
        this.coordinator = coordinator;
        backups = new Backups(coordinator);
    }

    void backUp(Call call) {
        Path file = temporaryFile();
        FileChannel saved;
        BackupWriter writer;
        try {
            saved = unchecked(() -> FileChannel.open(file));
            writer = new BackupWriter(unchecked(() -> Files.newOutputStream(file)));
        } finally {
            delete(file);
        }
        CompletableFuture<List<String>> written = backups.take(
                        wallUs(), writer::useFormat, page -> CompletableFuture.runAsync(() -> writer.add(page)))
                .thenCompose(backup -> LabelReading.kept(backup, coordinator, ForkJoinPool.commonPool()))
                .thenApplyAsync(backup -> {
                    writer.finish(backup);
                    return List.copyOf(backup.getAuditLackingList());
                })
                .whenComplete((done, failure) -> writer.close())
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        close(saved);
                    }
                });
        call.keepAlive();
        call.await(written, lacking -> Future.succeededFuture(saved)
                .compose(call.begin(200, "application/gzip")
                        .putHeader("rouse-audit", lacking.isEmpty() ? "whole" : "incomplete")::sendFile)
                .onComplete(sent -> close(saved)));
    }

    void restore(Call call, TokenGrant token) {
        HttpServerRequest request = call.request();
        if (request.getHeader(HttpHeaders.CONTENT_LENGTH) == null) {
            throw Rejection.invalid("a backup needs a Content-Length");
        }
        boolean allowsStagesAtOnce = "true".equals(request.getHeader("Rouse-Stages-At-Once"));
        call.admitBody(MOST_BYTES);
        long sentBytes =
                Long.parseLong(request.getHeader(HttpHeaders.CONTENT_LENGTH).trim());
        String date = request.getHeader(HttpHeaders.DATE);
        Duration aheadOfClient = date == null ? Duration.ZERO : Duration.between(parseDate(date), Instant.now());
        Path file = temporaryFile();
        BackupReader whole;
        BackupReader pages;
        FileChannel stored;
        AsyncFile received;
        try {
            stored = unchecked(() -> FileChannel.open(file));
            whole = new BackupReader(unchecked(() -> Files.newInputStream(file)));
            pages = new BackupReader(unchecked(() -> Files.newInputStream(file)));
            received = call.thread().owner().fileSystem().openBlocking(file.toString(), new OpenOptions());
        } finally {
            delete(file);
        }
        List<String> lacks = new CopyOnWriteArrayList<>();
        CompletableFuture<Map<String, Mended>> restored = request.pipeTo(received)
                .toCompletionStage()
                .toCompletableFuture()
                .thenCompose(done -> coordinator.status())
                .thenComposeAsync(status -> {
                    checkLength(stored, sentBytes);
                    Backup backup = whole.checkWhole(ReplicaSpread.of(status));
                    checkAgreement(coordinator.name(), aheadOfClient);
                    status.coordinators()
                            .forEach(other -> checkAgreement(
                                    other.name(), aheadOfClient.plus(coordinator.clockAhead(other.name()))));
                    if (!allowsStagesAtOnce) {
                        whole.requireStagesInOrder();
                    }
                    lacks.addAll(Backups.lacks(backup));
                    if (whole.lacksWaitingStages()) {
                        lacks.add("the order of stages that waited after then");
                    }
                    return backups.restore(
                            backup, () -> CompletableFuture.supplyAsync(pages::next), token.name(), wallUs());
                })
                .whenComplete((done, failure) -> {
                    whole.close();
                    pages.close();
                    close(stored);
                });
        call.keepAlive();
        RecoveryRoutes.answer(call, restored, json -> JsonWriter.strings(json, "lacks", lacks));
    }

    /** The pipe to the file succeeds even if its last write fails. */
    private void checkLength(FileChannel stored, long sentBytes) {
        if (unchecked(stored::size) < sentBytes) {
            throw new UnavailableException("the temporary folder of " + coordinator.name()
                    + " has no room for the backup; nothing was changed. Free some space there, and restore again");
        }
    }

    private static Instant parseDate(String header) {
        try {
            return Instant.from(DateTimeFormatter.RFC_1123_DATE_TIME.parse(header));
        } catch (DateTimeException unreadable) {
            throw Rejection.invalid("the header Date must look like Tue, 05 Jan 2027 20:50:44 GMT");
        }
    }

    /** The lost cluster may have had epochs after its backup, and only a right clock is sure to be past those. Any coordinator may lead, and so begin one. */
    private static void checkAgreement(String node, Duration aheadOfClient) {
        if (aheadOfClient.abs().compareTo(CLOCKS_AGREE_WITHIN) > 0) {
            throw new MistakeException(
                    "the clock of " + node + " is " + aheadOfClient.abs().toSeconds()
                            + " s " + (aheadOfClient.isNegative() ? "behind" : "ahead of")
                            + " this machine's, and a restore rests on the date and time; set the one that is wrong, and restore again");
        }
    }

    private static long wallUs() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    private static Path temporaryFile() {
        return unchecked(() -> Files.createTempFile("rouse-", ".backup"));
    }

    private static void delete(Path file) {
        var unused = unchecked(() -> Files.deleteIfExists(file));
    }

    private static void close(FileChannel file) {
        try {
            file.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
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
