package org.rouse.node;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.rouse.site.SiteMistakes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a cluster file, so that a running node learns the address of a coordinator that is added or moved. */
public final class ClusterWatch {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterWatch.class);
    private static final long PERIOD_MS = 2_000;

    private ClusterWatch() {}

    /** Returns only by being interrupted. While the file has mistakes, the last good addresses stay in force. */
    public static void follow(Path file, ClusterFile first, Consumer<ClusterFile> changed) throws InterruptedException {
        first.warnings().forEach(LOG::warn);
        ClusterFile known = first;
        String complaint = "";
        while (true) {
            Thread.sleep(PERIOD_MS);
            try {
                ClusterFile read = ClusterFile.read(file);
                complaint = "";
                if (!read.equals(known)) {
                    LOG.info("the coordinators' addresses are now {}", read.addresses());
                    read.warnings().forEach(LOG::warn);
                    changed.accept(read);
                    known = read;
                }
            } catch (SiteMistakes mistakes) {
                if (!complaint.equals(mistakes.getMessage())) {
                    complaint = String.valueOf(mistakes.getMessage());
                    LOG.warn("keeping the coordinators' last addresses, because of {}", complaint);
                }
            }
        }
    }
}
