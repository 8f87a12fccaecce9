package org.rouse.launch.fleet;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A worker's flat folder of files, and what faults do to it. A coordinator's files only grow or go away, so a link to
 * each and its length is as good as a copy, and is made in a moment however large they are.
 */
final class DataFolder {
    private final Path folder;
    private final Path kept;
    private final Map<Path, Long> keptLengths = new LinkedHashMap<>();

    DataFolder(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        kept = folder.resolveSibling(folder.getFileName() + ".kept");
    }

    /** Only once, and while nothing writes to the folder. */
    void keep() throws IOException {
        Files.createDirectories(kept);
        for (Path file : files()) {
            keptLengths.put(Files.createLink(kept.resolve(file.getFileName()), file), Files.size(file));
        }
    }

    void wipe() throws IOException {
        for (Path file : files()) {
            Files.delete(file);
        }
    }

    void rollBack() throws IOException {
        wipe();
        for (Map.Entry<Path, Long> old : keptLengths.entrySet()) {
            Path copy = Files.copy(old.getKey(), folder.resolve(old.getKey().getFileName()));
            try (FileChannel file = FileChannel.open(copy, StandardOpenOption.WRITE)) {
                file.truncate(old.getValue());
            }
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> listing = Files.list(folder)) {
            return listing.toList();
        }
    }
}
