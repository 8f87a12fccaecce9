package org.rouse.coordinator;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.rouse.coordinator.proto.Directory;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;

/**
 * Tells a disk whose directory names no cluster from those of other clusters. The upgrade waits until every coordinator has shown
 * its mark, and lists them. A mark is shown only once it is on disk, as the name of a file, so no power cut shuts a member out.
 *
 * <p>A disk with a copy of the catalog takes the microsecond at which its site was applied. The upgrade lists those of all the sites
 * that it has kept, so it also knows a copy that was made under the old release.
 */
final class DiskMark {
    private static final String PREFIX = "mark-";

    private final Disk disk;
    private final Loop loop;
    private final Consumer<String> fatal;
    private volatile long mark;
    private boolean writing;

    DiskMark(Disk disk, Loop loop, Consumer<String> fatal) {
        this.disk = disk;
        this.loop = loop;
        this.fatal = fatal;
    }

    /** It blocks. */
    void load() throws IOException {
        for (String file : disk.list()) {
            if (file.matches(PREFIX + "[0-9a-f]{16}")) {
                mark = HexFormat.fromHexDigitsToLong(file.substring(PREFIX.length()));
            }
        }
    }

    /** Zero until it has one. Any thread may ask. */
    long get() {
        return mark;
    }

    /** Whether the disk lacks a mark that it needs beside this directory. */
    boolean isOwed(Directory stored) {
        return stored.getVersion() > 0 && stored.getCluster() == 0 && mark == 0;
    }

    /** Marks the disk, unless it has a mark or is getting one. */
    void make(LongSupplier choice, Runnable made) {
        if (mark != 0 || writing) {
            return;
        }
        writing = true;
        long chosen = choice.getAsLong();
        disk.append(
                Disk.Lane.BULK,
                PREFIX + HexFormat.of().toHexDigits(chosen),
                List.of(),
                failure -> loop.execute(() -> {
                    if (failure != null) {
                        fatal.accept(DirectoryFile.cannotWrite(failure));
                    } else {
                        mark = chosen;
                        made.run();
                    }
                }));
    }
}
