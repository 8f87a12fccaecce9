package org.rouse.cli.recovery;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.rouse.platform.files.DurableFiles;

/**
 * A backup while it is written, which only its owner can read. It is deleted unless it is kept, also at SIGTERM and Ctrl-C.
 * Its writer holds a lock on it, so one without a lock was left by SIGKILL or a power cut, and the next backup deletes it.
 */
final class PartFile implements AutoCloseable {
    private static final int MOST_TRIES = 10;

    private final Path path;
    private final FileChannel channel;

    private PartFile(Path folder) throws IOException {
        path = folder.resolve(
                ".backup" + Long.toUnsignedString(ThreadLocalRandom.current().nextLong()) + ".part");
        path.toFile().deleteOnExit();
        channel = FileChannel.open(
                path,
                Set.of(CREATE_NEW, WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    static PartFile in(Path folder) throws IOException {
        try (DirectoryStream<Path> parts = Files.newDirectoryStream(folder, PartFile::isPart)) {
            parts.forEach(PartFile::deleteIfLeft);
        } catch (IOException unlisted) {
            // A folder may take files without showing them.
        }
        for (int tried = 0; tried < MOST_TRIES; tried++) {
            PartFile part = new PartFile(folder);
            if (part.claim()) {
                return part;
            }
            part.close();
        }
        throw new IOException("something keeps deleting the new files in " + folder);
    }

    /** Write through this alone: closing any other handle on the file would end the lock. */
    FileChannel channel() {
        return channel;
    }

    /** Replaces a file of the same folder, in one step that lasts through a power cut. */
    void keepAs(Path file) throws IOException {
        channel.force(true);
        DurableFiles.rename(path, file);
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(path);
        }
    }

    /** False if another backup deleted it before it was locked. */
    private boolean claim() {
        try {
            channel.lock();
        } catch (IOException noLocksHere) {
            // Then no other backup can lock it either, and none deletes it.
        }
        return Files.exists(path);
    }

    private static boolean isPart(Path path) {
        return String.valueOf(path.getFileName()).matches("\\.backup\\d+\\.part")
                && Files.isRegularFile(path, NOFOLLOW_LINKS);
    }

    private static void deleteIfLeft(Path part) {
        try (FileChannel found = FileChannel.open(part, WRITE, NOFOLLOW_LINKS)) {
            if (found.tryLock() != null) {
                Files.deleteIfExists(part);
            }
        } catch (IOException | OverlappingFileLockException notOurs) {
            // It is another user's, or in use, or gone already.
        }
    }
}
