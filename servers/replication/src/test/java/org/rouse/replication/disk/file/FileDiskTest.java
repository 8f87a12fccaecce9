package org.rouse.replication.disk.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.disk.Disk.Lane;

class FileDiskTest {
    @Test
    void appendsAndDeletionsAreThereAfterReopening(@TempDir Path folder) throws IOException {
        byte[] large = new byte[3_000_000];
        new Random(1).nextBytes(large);
        try (FileDisk disk = new FileDisk(folder)) {
            assertThat(await(done -> disk.append(Lane.LOG, "a", text("one"), done)))
                    .isEmpty();
            assertThat(await(done -> disk.append(Lane.LOG, "b", text("gone"), done)))
                    .isEmpty();
            assertThat(await(done -> disk.append(Lane.LOG, "a", text("two"), done)))
                    .isEmpty();
            assertThat(await(done -> disk.append(Lane.BULK, "c", List.of(ByteBuffer.wrap(large)), done)))
                    .isEmpty();
            assertThat(await(done -> disk.delete(Lane.BULK, "b", done))).isEmpty();
        }
        try (FileDisk disk = new FileDisk(folder)) {
            assertThat(disk.list()).containsExactly("a", "c");
            assertThat(disk.read("a")).asString(UTF_8).isEqualTo("onetwo");
            assertThat(disk.read("c")).isEqualTo(large);
        }
    }

    @Test
    void aLargeLogHasOnlyZerosAfterItsEndAndNoneOnceItIsClosed(@TempDir Path folder) throws IOException {
        String start = "x".repeat(300_000);
        try (FileDisk disk = new FileDisk(folder)) {
            for (String part : List.of(start, "one", "two")) {
                assertThat(await(done -> disk.append(Lane.LOG, "a", text(part), done)))
                        .isEmpty();
            }
            assertThat(disk.read("a")).asString(UTF_8).isEqualTo(start + "onetwo" + "\0".repeat((256 << 10) - 6));
        }
        assertThat(folder.resolve("a")).hasContent(start + "onetwo");
    }

    @Test
    void aFailedWriteIsReportedWithItsPath(@TempDir Path folder) throws IOException {
        Path obstacle = Files.createDirectory(folder.resolve("a"));
        try (FileDisk disk = new FileDisk(folder)) {
            assertThat(await(done -> disk.append(Lane.LOG, "a", text("one"), done))
                            .orElseThrow())
                    .hasMessageContaining(obstacle.toString());
        }
    }

    @Test
    void aFileThatOnceFailedTakesNoMore(@TempDir Path folder) throws IOException {
        Path obstacle = Files.createDirectory(folder.resolve("a"));
        try (FileDisk disk = new FileDisk(folder)) {
            assertThat(await(done -> disk.append(Lane.LOG, "a", text("one"), done)))
                    .isPresent();
            Files.delete(obstacle);
            assertThat(await(done -> disk.append(Lane.LOG, "a", text("two"), done)))
                    .isPresent();
        }
    }

    @Test
    void securingAFileWritesItsBytesToANewOne(@TempDir Path folder) throws IOException {
        Path doubtful = Files.writeString(folder.resolve("a"), "one");
        Path samePages = Files.createLink(folder.resolve("b"), doubtful);
        try (FileDisk disk = new FileDisk(folder)) {
            assertThat(disk.secure("a")).asString(UTF_8).isEqualTo("one");
            assertThat(disk.list()).containsExactly("a", "b");
        }
        assertThat(doubtful).hasContent("one");
        assertThat(Files.isSameFile(doubtful, samePages)).isFalse();
    }

    @Test
    void anErrorOnTheDisksThreadReachesItsOwner(@TempDir Path folder) throws IOException {
        CompletableFuture<Throwable> fatal = new CompletableFuture<>();
        ThreadFactory watched = task -> {
            Thread thread = new Thread(task);
            thread.setUncaughtExceptionHandler((dead, failure) -> fatal.complete(failure));
            return thread;
        };
        try (FileDisk disk = new FileDisk(folder, Runnable::run, watched)) {
            disk.whenReady(() -> {
                throw new OutOfMemoryError("direct memory");
            });
            assertThat(fatal).succeedsWithin(Duration.ofMinutes(1)).isInstanceOf(OutOfMemoryError.class);
        }
    }

    @Test
    void aFolderInUseIsRefused(@TempDir Path folder) throws IOException {
        try (FileDisk first = new FileDisk(folder)) {
            assertThatThrownBy(() -> new FileDisk(folder).close()).hasMessageContaining(first + " is in use");
        }
    }

    private static List<ByteBuffer> text(String text) {
        return List.of(ByteBuffer.wrap(text.getBytes(UTF_8)));
    }

    private static Optional<IOException> await(Consumer<Disk.Done> change) {
        CompletableFuture<Optional<IOException>> result = new CompletableFuture<>();
        change.accept(failure -> result.complete(Optional.ofNullable(failure)));
        return result.join();
    }
}
