package org.rouse.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.files.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file with the highest epochs, or the newest directory, that a gateway has had. A gateway that cannot read or write it says so, and goes on. */
final class MarksFile {
    private static final Logger LOG = LoggerFactory.getLogger(MarksFile.class);

    private final Path folder;
    private final String name;
    private final Executor disk;

    /** Only the newest waits, however slow the disk is. */
    private final AtomicReference<byte @Nullable []> unwritten = new AtomicReference<>();

    private boolean complained;

    MarksFile(Path folder, String name, Executor disk) {
        this.name = name;
        this.folder = folder;
        this.disk = disk;
    }

    byte[] read() {
        try {
            return Files.readAllBytes(folder.resolve(name));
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
            DurableFiles.replace(DurableFiles.createFolders(folder).resolve(name), marks);
        } catch (IOException e) {
            complain(e);
        }
    }

    private void complain(IOException cause) {
        if (!complained) {
            complained = true;
            LOG.warn(
                    "{} cannot be used ({}), so a restart forgets epochs and revocations; give this gateway a --data folder that it may write to",
                    folder.resolve(name),
                    cause.toString());
        }
    }
}
