package org.rouse.coordinator.peers;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file of marks. Each copy is a new file with a checksum, and the older ones go once it is synced. */
final class WorkFile {
    private static final Logger LOG = LoggerFactory.getLogger(WorkFile.class);
    private static final long RETRY_US = 5_000_000;

    private final Disk disk;
    private final Loop loop;
    private final String prefix;
    private final long writeEveryUs;
    private final Supplier<Copy> contents;
    private final List<String> files = new ArrayList<>();
    private long serial;
    private boolean isBusy;
    private boolean hasNews;

    /** The bytes to write, and what to do once they are synced. */
    record Copy(ByteString body, Runnable synced) {}

    WorkFile(Disk disk, Loop loop, String prefix, long writeEveryUs, Supplier<Copy> contents) {
        this.prefix = prefix;
        this.writeEveryUs = writeEveryUs;
        this.disk = disk;
        this.loop = loop;
        this.contents = contents;
    }

    /** The newest whole copy, or no bytes. It blocks. */
    ByteString load() throws IOException {
        ByteString newest = ByteString.EMPTY;
        for (String file : disk.list().stream().sorted().toList()) {
            if (file.matches(prefix + "[0-9]{12}")) {
                files.add(file);
                serial = Long.parseLong(file.substring(prefix.length()));
                ByteBuffer bytes = ByteBuffer.wrap(disk.secure(file));
                if (bytes.remaining() >= Integer.BYTES && bytes.getInt() == checksum(bytes.slice())) {
                    newest = ByteString.copyFrom(bytes);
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
            String file = String.format(Locale.ROOT, "%s%012d", prefix, ++serial);
            Copy copy = contents.get();
            byte[] body = copy.body().toByteArray();
            ByteBuffer header = ByteBuffer.allocate(Integer.BYTES)
                    .putInt(checksum(ByteBuffer.wrap(body)))
                    .flip();
            disk.append(
                    Disk.Lane.BULK,
                    file,
                    List.of(header, ByteBuffer.wrap(body)),
                    failure -> loop.execute(() -> written(file, copy, failure == null)));
        }
    }

    private void written(String file, Copy copy, boolean isWhole) {
        if (isWhole) {
            files.forEach(old -> disk.delete(Disk.Lane.BULK, old, ignored -> {}));
            files.clear();
            copy.synced().run();
        }
        files.add(file);
        hasNews |= !isWhole;
        loop.after(isWhole ? writeEveryUs : RETRY_US, this::writeNews);
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
