package org.rouse.coordinator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Release;

/**
 * Wrote disks.zip for LineageTest, as a test of this module in a checkout of 0.3.0, the last release that could log at cluster
 * version 2. It holds two clusters without an identity, of five coordinators and three replicas each.
 */
class WriteDisks {
    @Test
    void write() throws IOException {
        Release old = new Release("0.2.0", 2, Release.CURRENT.since());
        TestOperator site = new TestOperator(5, 3, 1);
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(Path.of("disks.zip")))) {
            for (String cluster : new String[] {"first", "second"}) {
                site.wipe(1, 2, 3, 4, 5);
                IntStream.rangeClosed(1, 5).forEach(node -> site.cluster.start(node, old));
                site.waitS(3);
                site.apply(1, Sites.of(2, ""));
                site.waitS(1);
                for (int node = 1; node <= 5; node++) {
                    for (String file : site.cluster.disk(node).list()) {
                        zip.putNextEntry(new ZipEntry(cluster + "/" + node + "/" + file));
                        zip.write(site.cluster.disk(node).read(file));
                    }
                }
            }
        }
    }
}
