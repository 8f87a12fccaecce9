package org.rouse.coordinator.peers;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.rouse.coordinator.proto.SeenWork;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the marks that this node has of other nodes' work. Nothing waits for it, and an older copy only says less. */
final class WorkFile {
    private static final Logger LOG = LoggerFactory.getLogger(WorkFile.class);
    private static final String PREFIX = "witness-";
    private static final long WRITE_EVERY_US = 5_000_000;

    private final Disk disk;
    private final Loop loop;
    private final Supplier<SeenWork> contents;
    private final List<String> files = new ArrayList<>();
    private long serial;
    private boolean isBusy;
    private boolean hasNews;

    WorkFile(Disk disk, Loop loop, Supplier<SeenWork> contents) {
        this.disk = disk;
        this.loop = loop;
        this.contents = contents;
    }

    /** The newest whole copy. It blocks. */
    SeenWork load() throws IOException {
        SeenWork newest = SeenWork.getDefaultInstance();
        for (String file : disk.list().stream().sorted().toList()) {
            if (file.matches(PREFIX + "[0-9]{12}")) {
                files.add(file);
                serial = Long.parseLong(file.substring(PREFIX.length()));
                ByteBuffer bytes = ByteBuffer.wrap(disk.secure(file));
                if (bytes.remaining() > Integer.BYTES && bytes.getInt() == checksum(bytes.slice())) {
                    newest = SeenWork.parseFrom(bytes);
                } else {
                    LOG.warn("{} is torn or damaged, and is passed over", file);
                }
            }
        }
        return newest;
    }

    void changed() {
        hasNews = true;
        if (!isBusy) {
            writeNews();
        }
    }

    private void writeNews() {
        isBusy = hasNews;
        hasNews = false;
        if (isBusy) {
            String file = String.format(Locale.ROOT, "%s%012d", PREFIX, ++serial);
            byte[] body = contents.get().toByteArray();
            ByteBuffer header = ByteBuffer.allocate(Integer.BYTES)
                    .putInt(checksum(ByteBuffer.wrap(body)))
                    .flip();
            disk.append(
                    Disk.Lane.BULK,
                    file,
                    List.of(header, ByteBuffer.wrap(body)),
                    failure -> loop.execute(() -> written(file, failure == null)));
        }
    }

    private void written(String file, boolean isWhole) {
        if (isWhole) {
            files.forEach(old -> disk.delete(Disk.Lane.BULK, old, ignored -> {}));
            files.clear();
        }
        files.add(file);
        hasNews |= !isWhole;
        loop.after(WRITE_EVERY_US, this::writeNews);
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
