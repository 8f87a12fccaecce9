package org.rouse.launch.chip;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Replays traces on emulated chips, one on each core. */
public final class ChipReplay {
    /** A chip that hangs must not hang the replay. This is some hundred times as slow as one that does not. */
    private static final long LEAST_BYTES_A_SECOND = 2_000;

    private static final long STARTING_SECONDS = 60;

    private final Emulator emulator;
    private final ReplayCosts costs = new ReplayCosts();

    /** There is one difference for each trace that the image did not repeat to its end. */
    public record Result(int traces, List<String> differences, ReplayCosts.Summary costs) {}

    private ChipReplay(Emulator emulator) {
        this.emulator = emulator;
    }

    /** Takes each {@code .trace} file at or under a path. */
    public static Result run(Emulator emulator, Path traces) throws IOException {
        List<Path> files;
        try (Stream<Path> all = Files.walk(traces)) {
            files = all.filter(file -> file.toString().endsWith(".trace"))
                    .sorted(Comparator.naturalOrder())
                    .toList();
        }
        if (files.isEmpty()) {
            throw new IllegalArgumentException(traces + " has no traces; 'rouse sim --traces' records some");
        }
        ChipReplay replay = new ChipReplay(emulator);
        List<String> differences = files.parallelStream()
                .flatMap(file -> replay.play(file).map(why -> file + ": " + why).stream())
                .toList();
        return new Result(files.size(), differences, replay.costs.summary());
    }

    private Optional<String> play(Path trace) {
        try {
            Path folder = Files.createTempDirectory("rouse-replay");
            try {
                return play(trace, folder);
            } finally {
                for (String name : List.of("trace", "results", "console", "")) {
                    Files.deleteIfExists(folder.resolve(name));
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            return Optional.of("interrupted");
        }
    }

    private Optional<String> play(Path trace, Path folder) throws IOException, InterruptedException {
        if (Files.size(trace) == 0) {
            return Optional.of("the trace is empty");
        }
        Files.createSymbolicLink(folder.resolve("trace"), trace.toAbsolutePath());
        Process process = emulator.replay(folder);
        if (!process.waitFor(STARTING_SECONDS + Files.size(trace) / LEAST_BYTES_A_SECOND, TimeUnit.SECONDS)) {
            process.destroyForcibly().waitFor();
            return Optional.of("the chip hangs");
        }
        Path results = folder.resolve("results");
        if (process.exitValue() != 0 || !Files.exists(results)) {
            return Optional.of(Files.readString(folder.resolve("console")).strip());
        }
        costs.add(ByteBuffer.wrap(Files.readAllBytes(results))
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer());
        return Optional.empty();
    }
}
