package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rouse.replication.disk.Disk;

/** The disks of the clusters "first" and "second", which have five coordinators, two buildings and no identity. */
final class Version2Disks {
    private Version2Disks() {}

    /** Leaves all five nodes stopped. */
    static void load(TestOperator site, String cluster) {
        site.wipe(1, 2, 3, 4, 5);
        try (FileSystem zip = FileSystems.newFileSystem(
                Path.of(URI.create(requireNonNull(Version2Disks.class.getResource("/version-2/disks.zip"))
                        .toString())))) {
            for (int node = 1; node <= 5; node++) {
                try (DirectoryStream<Path> files = Files.newDirectoryStream(zip.getPath(cluster + "/" + node))) {
                    for (Path file : files) {
                        List<ByteBuffer> bytes = List.of(ByteBuffer.wrap(Files.readAllBytes(file)));
                        site.cluster
                                .disk(node)
                                .append(Disk.Lane.BULK, file.getFileName().toString(), bytes, failure -> {});
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        site.waitS(20);
    }
}
