package org.rouse.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file with a gateway's {@link org.rouse.gateway.shards.HighWaterMarks}. A gateway that cannot read or write it says so, and goes on. */
final class MarksFile {
    private static final Logger LOG = LoggerFactory.getLogger(MarksFile.class);
    private static final String NAME = "epochs";

    private final Path folder;
    private final Executor disk;

    /** Only the newest waits, however slow the disk is. */
    private final AtomicReference<byte @Nullable []> unwritten = new AtomicReference<>();

    private boolean complained;

    MarksFile(Path folder, Executor disk) {
        this.folder = folder;
        this.disk = disk;
    }

    byte[] read() {
        try {
            return Files.readAllBytes(folder.resolve(NAME));
        } catch (NoSuchFileException first) {
            return new byte[0];
        } catch (IOException e) {
            complain(e);
            return new byte[0];
        }
    }

    void write(byte[] marks) {
        if (unwritten.getAndSet(marks) == null) {
            disk.execute(this::writeNewest);
        }
    }

    private void writeNewest() {
        byte[] marks = requireNonNull(unwritten.getAndSet(null));
        try {
            Path draft = Files.write(Files.createDirectories(folder).resolve(NAME + ".new"), marks);
            try (FileChannel channel = FileChannel.open(draft)) {
                channel.force(true);
            }
            Files.move(draft, folder.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            complain(e);
        }
    }

    private void complain(IOException cause) {
        if (!complained) {
            complained = true;
            LOG.warn(
                    "{} cannot be used ({}), so a restore can go only by its clock; give this gateway a --data folder that it may write to",
                    folder.resolve(NAME),
                    cause.toString());
        }
    }
}
