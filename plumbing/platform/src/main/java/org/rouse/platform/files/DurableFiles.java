package org.rouse.platform.files;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Set;

/** Changes to files that outlast a power cut. A name is on disk only once the folder that has it is synced. */
public final class DurableFiles {
    private DurableFiles() {}

    /** After a power cut the file is whole, and either old or new. Once this has returned it is new. */
    public static void replace(Path file, byte[] bytes, FileAttribute<?>... attributes) throws IOException {
        replaceThrough(file.resolveSibling(file.getFileName() + ".new"), file, bytes, attributes);
    }

    /** The same, for a folder whose files are listed by their names. The {@code draft} is in that folder. */
    public static void replaceThrough(Path draft, Path file, byte[] bytes, FileAttribute<?>... attributes)
            throws IOException {
        Files.deleteIfExists(draft);
        try (FileChannel channel = FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), attributes)) {
            for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
                channel.write(rest);
            }
            channel.force(true);
        }
        rename(draft, file);
    }

    /** Gives a file that is on disk already another name in its folder. */
    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        syncNameOf(to);
    }

    /** Makes a folder and the parents that it lacks. One that is there may have been made just before a crash, so it is synced too. */
    public static Path createFolders(Path folder, FileAttribute<?>... attributes) throws IOException {
        Path whole = folder.toAbsolutePath();
        if (!Files.isDirectory(whole)) {
            createFolders(requireNonNull(whole.getParent()), attributes);
            try {
                Files.createDirectory(whole, attributes);
            } catch (FileAlreadyExistsException taken) {
                if (!Files.isDirectory(whole)) {
                    throw taken;
                }
            }
        }
        syncNameOf(whole);
        return folder;
    }

    public static void syncFolder(Path folder) throws IOException {
        try (FileChannel names = FileChannel.open(folder, READ)) {
            names.force(true);
        }
    }

    /** A folder may take files without showing them, and then cannot be opened. A read-only one has nothing of ours to sync. */
    private static void syncNameOf(Path path) throws IOException {
        Path parent = path.toAbsolutePath().getParent();
        if (parent != null && Files.isReadable(parent) && Files.isWritable(parent)) {
            syncFolder(parent);
        }
    }
}
