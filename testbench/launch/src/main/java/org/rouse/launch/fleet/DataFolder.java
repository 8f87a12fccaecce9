package org.rouse.launch.fleet;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A worker's flat folder of files, and what faults do to it. A coordinator's file grows, fills in the zeros that
 * its log wrote ahead, or goes away. So a link to it and a copy of its end are as good as a whole copy, and are made in a moment
 * however large it is.
 */
final class DataFolder {
    /** More than a log writes ahead of itself. */
    private static final int END_BYTES = 1 << 20;

    private final Path folder;
    private final Path kept;
    private final List<KeptFile> keptFiles = new ArrayList<>();

    private record KeptFile(Path link, long settledBytes, ByteString end) {}

    DataFolder(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        kept = folder.resolveSibling(folder.getFileName() + ".kept");
    }

    /** Only once, and while nothing writes to the folder. */
    void keep() throws IOException {
        Files.createDirectories(kept);
        for (Path file : files()) {
            Path link = Files.createLink(kept.resolve(file.getFileName()), file);
            long settledBytes = Math.max(0, Files.size(link) - END_BYTES);
            try (InputStream bytes = Files.newInputStream(link)) {
                bytes.skipNBytes(settledBytes);
                keptFiles.add(new KeptFile(link, settledBytes, ByteString.readFrom(bytes)));
            }
        }
    }

    void wipe() throws IOException {
        for (Path file : files()) {
            Files.delete(file);
        }
    }

    void rollBack() throws IOException {
        wipe();
        for (KeptFile old : keptFiles) {
            Path copy = Files.copy(old.link, folder.resolve(old.link.getFileName()));
            try (FileChannel file = FileChannel.open(copy, StandardOpenOption.WRITE)) {
                file.truncate(old.settledBytes);
            }
            Files.write(copy, old.end.toByteArray(), StandardOpenOption.APPEND);
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> listing = Files.list(folder)) {
            return listing.toList();
        }
    }
}
