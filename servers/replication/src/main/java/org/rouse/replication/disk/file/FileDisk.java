package org.rouse.replication.disk.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.files.DurableFiles;
import org.rouse.replication.disk.Disk;

/** A folder on a real file system, with a thread for each lane. It is locked against a second process. */
public final class FileDisk implements Disk, Closeable {
    private static final String LOCK_FILE = "lock";
    private static final String COPY_FILE = "copy";
    private static final int STAGING_BYTES = 1 << 20;
    /** The log writes this many zeros ahead of itself. A sync that need not record a new length takes half as long. */
    private static final int LOG_ROOM_BYTES = 256 << 10;

    private static final int CLOSE_WAIT_S = 10;

    private final Path folder;
    private final Executor gate;
    private final FileChannel lock;
    private final Map<Lane, Writer> writers = new EnumMap<>(Lane.class);

    /** Opens the folder, and makes it if need be. */
    public FileDisk(Path folder) throws IOException {
        this(folder, Runnable::run, Thread::new);
    }

    /** Each of the log's syncs is begun through the {@code gate}, which may wait for more to gather. If a thread of the
     * factory dies, a change may never finish, so the node must stop. */
    public FileDisk(Path folder, Executor gate, ThreadFactory threads) throws IOException {
        for (Lane lane : Lane.values()) {
            writers.put(
                    lane,
                    new Writer(lane.name().toLowerCase(Locale.ROOT), lane == Lane.LOG ? LOG_ROOM_BYTES : 0, threads));
        }
        this.gate = gate;
        this.folder = DurableFiles.createFolders(folder).toAbsolutePath();
        lock = FileChannel.open(this.folder.resolve(LOCK_FILE), CREATE, WRITE);
        if (!tryLock()) {
            lock.close();
            throw new IOException(folder + " is in use by another coordinator. Stop it, or choose another folder.");
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        }
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE) && !name.equals(COPY_FILE))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public long sizeBytes(String file) throws IOException {
        return Files.size(folder.resolve(file));
    }

    @Override
    public Space space() throws IOException {
        FileStore store = Files.getFileStore(folder);
        return new Space(store.getUsableSpace(), store.getTotalSpace());
    }

    /** Syncs first: a killed process may have left bytes that can be read but are not yet durable. */
    @Override
    public byte[] read(String file) throws IOException {
        try (FileChannel channel = FileChannel.open(folder.resolve(file), READ)) {
            channel.force(false);
        }
        return Files.readAllBytes(folder.resolve(file));
    }

    @Override
    public byte[] read(String file, long offset, int length) throws IOException {
        try (RandomAccessFile open = new RandomAccessFile(folder.resolve(file).toFile(), "r")) {
            byte[] bytes = new byte[length];
            open.seek(offset);
            open.readFully(bytes);
            return bytes;
        } catch (EOFException cutShort) {
            throw new IOException(file + " has a missing end", cutShort);
        }
    }

    @Override
    public synchronized byte[] secure(String file) throws IOException {
        byte[] bytes = Files.readAllBytes(folder.resolve(file));
        try {
            DurableFiles.replaceThrough(folder.resolve(COPY_FILE), folder.resolve(file), bytes);
        } catch (IOException failure) {
            throw new WriteException(file, failure);
        }
        return bytes;
    }

    @Override
    public void append(Lane lane, String file, List<ByteBuffer> bytes, Done done) {
        Writer writer = writer(lane);
        writer.submit(
                file,
                () -> {
                    writer.append(file, bytes);
                    // Another lane will delete the file, which frees nothing while it is open.
                    if (lane != Lane.LOG && lane != Lane.BULK) {
                        writer.closeFile();
                    }
                },
                done);
    }

    @Override
    public void whenReady(Runnable task) {
        gate.execute(() -> writer(Lane.LOG).execute(task));
    }

    @Override
    public void delete(Lane lane, String file, Done done) {
        Writer writer = writer(lane);
        writer.submit(file, () -> writer.delete(file), done);
    }

    /** Finishes the changes already asked for. Later ones are dropped, as in a crash. */
    @Override
    public void close() throws IOException {
        for (Writer writer : writers.values()) {
            writer.close();
        }
        lock.close();
    }

    @Override
    public String toString() {
        return folder.toString();
    }

    private Writer writer(Lane lane) {
        return Objects.requireNonNull(writers.get(lane));
    }

    private interface Change {
        void make() throws IOException;
    }

    private final class Writer {
        private final ExecutorService thread;
        private final ByteBuffer staging = ByteBuffer.allocateDirect(STAGING_BYTES);
        private final ByteBuffer zeros;
        private long end;
        private long length;
        private final Set<String> failed = new HashSet<>();
        private String openName = "";
        private @Nullable FileChannel open;

        Writer(String lane, int roomBytes, ThreadFactory threads) {
            zeros = ByteBuffer.allocateDirect(roomBytes);
            thread = Executors.newSingleThreadExecutor(task -> {
                Thread made = threads.newThread(task);
                made.setName("disk-" + lane);
                made.setDaemon(true);
                return made;
            });
        }

        void submit(String file, Change change, Done done) {
            execute(() -> done.finished(attempt(file, change)));
        }

        void execute(Runnable task) {
            try {
                thread.execute(task);
            } catch (RejectedExecutionException closed) {
                // Like a crash: the change is not made, and nobody is told that it was.
            }
        }

        private @Nullable IOException attempt(String file, Change change) {
            try {
                change.make();
                return null;
            } catch (IOException failure) {
                failed.add(file);
                return new IOException(folder.resolve(file) + ": " + failure.getMessage(), failure);
            }
        }

        void append(String file, List<ByteBuffer> bytes) throws IOException {
            if (failed.contains(file)) {
                throw new IOException("an earlier write to it failed");
            }
            FileChannel channel = open;
            if (channel == null || !openName.equals(file)) {
                closeFile();
                channel = FileChannel.open(folder.resolve(file), CREATE, WRITE);
                end = channel.size();
                length = end;
                open = channel;
                openName = file;
                DurableFiles.syncFolder(folder);
            }
            staging.clear();
            for (ByteBuffer piece : bytes) {
                for (int at = piece.position(); at < piece.limit(); ) {
                    // Syncing as it goes keeps the other lane's sync from waiting behind many dirty megabytes.
                    if (!staging.hasRemaining()) {
                        sync(channel);
                    }
                    int taken = Math.min(staging.remaining(), piece.limit() - at);
                    staging.put(piece.slice(at, taken));
                    at += taken;
                }
            }
            sync(channel);
        }

        private void sync(FileChannel channel) throws IOException {
            staging.flip();
            while (staging.hasRemaining()) {
                end += channel.write(staging, end);
            }
            staging.clear();
            if (end > length) {
                length = end;
                // A file that stays small is not worth it.
                for (zeros.clear(); end >= zeros.capacity() && zeros.hasRemaining(); ) {
                    length += channel.write(zeros, length);
                }
            }
            channel.force(false);
        }

        void delete(String file) throws IOException {
            if (openName.equals(file)) {
                closeFile();
            }
            Files.deleteIfExists(folder.resolve(file));
            failed.remove(file);
            DurableFiles.syncFolder(folder);
        }

        private void closeFile() throws IOException {
            if (open != null) {
                try (FileChannel closing = open) {
                    closing.truncate(end);
                }
                open = null;
            }
        }

        void close() throws IOException {
            thread.shutdown();
            try {
                if (thread.awaitTermination(CLOSE_WAIT_S, TimeUnit.SECONDS)) {
                    closeFile();
                }
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
