package org.rouse.coordinator;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.ClusterIds;
import org.rouse.coordinator.proto.Directory;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the directory, which lets it start its shards without the catalog. Each copy is a new file (a
 * format, a checksum and the directory), and the older ones go once it is synced. A directory is used only when it is on
 * disk, so the node never has a replica that its file does not explain.
 */
final class DirectoryFile {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryFile.class);
    private static final String PREFIX = "directory-";
    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Disk disk;
    private final Loop loop;
    private final Consumer<Directory> stored;
    private final Consumer<String> fatal;
    private final List<String> files = new ArrayList<>();
    private Directory newest = Directory.getDefaultInstance();
    private long serial;
    private boolean writing;

    DirectoryFile(Disk disk, Loop loop, Consumer<Directory> stored, Consumer<String> fatal) {
        this.disk = disk;
        this.loop = loop;
        this.stored = stored;
        this.fatal = fatal;
    }

    static boolean isCopy(String file) {
        return file.matches(PREFIX + "[0-9]{12}");
    }

    /** The newest whole copy, if there is one. It blocks. */
    @Nullable
    Directory load() throws IOException {
        for (String file : disk.list()) {
            if (isCopy(file)) {
                files.add(file);
                serial = Long.parseLong(file.substring(PREFIX.length()));
                Directory copy = decode(file, disk.secure(file));
                if (copy != null && copy.getVersion() > newest.getVersion()) {
                    newest = copy;
                }
            }
        }
        return newest.getVersion() == 0 ? null : newest;
    }

    /** Stores the directory and passes it on, unless it is of another cluster, or a newer one is known or turns up first. */
    void offer(Directory directory, long mark) {
        if (directory.getVersion() > newest.getVersion()
                && (newest.getVersion() == 0 || ClusterIds.of(newest, mark).isKin(ClusterIds.of(directory, 0)))) {
            newest = directory;
            if (!writing) {
                write(directory);
            }
        }
    }

    private void write(Directory directory) {
        writing = true;
        String file = String.format(Locale.ROOT, "%s%012d", PREFIX, ++serial);
        byte[] body = directory.toByteArray();
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(FORMAT)
                .putInt(checksum(ByteBuffer.wrap(body)))
                .flip();
        disk.append(
                Disk.Lane.BULK,
                file,
                List.of(header, ByteBuffer.wrap(body)),
                failure -> loop.execute(() -> written(file, directory, failure)));
    }

    private void written(String file, Directory directory, @Nullable IOException failure) {
        if (failure != null) {
            fatal.accept(cannotWrite(failure));
            return;
        }
        // A copy that cannot be deleted does no harm, and is tried again after the next start.
        files.forEach(old -> disk.delete(Disk.Lane.BULK, old, ignored -> {}));
        files.clear();
        files.add(file);
        writing = false;
        stored.accept(directory);
        if (newest.getVersion() > directory.getVersion()) {
            write(newest);
        }
    }

    static String cannotWrite(IOException failure) {
        return "cannot write the directory (" + failure.getMessage()
                + "); free or replace the disk, then start this node again";
    }

    private static @Nullable Directory decode(String file, byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        try {
            if (bytes.length > HEADER_BYTES
                    && buffer.getInt() == FORMAT
                    && buffer.getInt() == checksum(buffer.slice())) {
                return Directory.parseFrom(buffer);
            }
            LOG.warn("{} is torn, damaged or of another release; the other coordinators will supply it", file);
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("{} cannot be read; the other coordinators will supply it", file, e);
        }
        return null;
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
