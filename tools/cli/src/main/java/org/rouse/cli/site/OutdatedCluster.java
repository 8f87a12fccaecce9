package org.rouse.cli.site;

import org.rouse.cli.terminal.Exit;
import org.rouse.client.RouseClient;
import org.rouse.messages.Release;

/** A cluster from before release 0.4.1, whose catalog lets some harmful edits through. */
public final class OutdatedCluster {
    private OutdatedCluster() {}

    public static void refuseEdits(RouseClient client) {
        int version = client.status().clusterVersion();
        if (!Release.worksBeside(version)) {
            throw Exit.badInput("the cluster is at version " + version
                    + ", from before release 0.4.1, and would let harmful edits through; upgrade it first");
        }
    }
}
