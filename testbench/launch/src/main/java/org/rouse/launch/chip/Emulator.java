package org.rouse.launch.chip;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts QEMU's Cortex-M4 on an image. Whatever it has started ends with this process. */
public final class Emulator {
    private static final String PROGRAM = "qemu-system-arm";
    private static final byte[] ELF = {0x7F, 'E', 'L', 'F'};

    private final Path image;
    private final Set<Process> running = ConcurrentHashMap.newKeySet();
    private boolean closed;

    public Emulator(Path image) throws IOException {
        if (!Files.isRegularFile(image) || !isElf(image)) {
            throw new IllegalArgumentException(image + " is not an image; radio/chip/build makes one");
        }
        this.image = image.toAbsolutePath();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** An installed chip, whose serial line is the process's standard input and output, and whose console is its standard error. */
    Process device(Path memory, Path randomSource) throws IOException {
        return start(new ProcessBuilder(command(
                "-object",
                "memory-backend-file,id=lasting,share=on,size=" + ChipMemory.BYTES + ",mem-path=" + quoted(memory),
                "-machine",
                "memory-backend=lasting",
                "-serial",
                "stdio",
                "-chardev",
                "pipe,id=noise,path=" + quoted(randomSource),
                "-serial",
                "chardev:noise")));
    }

    /** A blank chip, which replays the folder's {@code trace} into its {@code results}, and has its console in {@code console}. */
    Process replay(Path folder) throws IOException {
        return start(new ProcessBuilder(command("-icount", "shift=3,sleep=off"))
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("console").toFile()));
    }

    private List<String> command(String... more) {
        List<String> command = new ArrayList<>(List.of(
                PROGRAM, "-machine", "mps2-an386", "-display", "none", "-monitor", "none", "-semihosting", "-kernel"));
        command.add(image.toString());
        command.addAll(List.of(more));
        return command;
    }

    private synchronized Process start(ProcessBuilder builder) throws IOException {
        if (closed) {
            throw new IOException("this process is ending");
        }
        try {
            Process process = builder.start();
            running.removeIf(earlier -> !earlier.isAlive());
            running.add(process);
            return process;
        } catch (IOException missing) {
            throw new IOException("cannot start " + PROGRAM + "; on Debian, install the package of that name", missing);
        }
    }

    private synchronized void close() {
        closed = true;
        running.forEach(Process::destroyForcibly);
    }

    private static boolean isElf(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return Arrays.equals(in.readNBytes(ELF.length), ELF);
        }
    }

    private static String quoted(Path path) {
        return path.toAbsolutePath().toString().replace(",", ",,");
    }
}
