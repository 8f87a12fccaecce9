package org.rouse.cli.site;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.messages.Release;

/** What to tell of a cluster that is older than this command. Before release 0.4.1 its catalog let some harmful edits through. */
public final class OutdatedCluster {
    /** A request that is malformed, or has no such path. */
    private static final Set<Integer> UNKNOWN_TO_IT = Set.of(HTTP_BAD_REQUEST, HTTP_NOT_FOUND);

    private OutdatedCluster() {}

    public static void refuseEdits(RouseClient client) {
        int version = client.status().clusterVersion();
        if (!Release.worksBeside(version)) {
            throw Exit.badInput("the cluster is at version " + version
                    + ", from before release 0.4.1, and would let harmful edits through; upgrade it first");
        }
    }

    /** An earlier release refuses what it does not know as a mistake, and cannot say that an upgrade would help. Null if that is no cause. */
    public static @Nullable String noteOn(RejectedException refusal, RouseClient client) {
        if (!UNKNOWN_TO_IT.contains(refusal.status())) {
            return null;
        }
        Status status;
        try {
            status = client.status();
        } catch (RejectedException | NoAnswerException unknown) {
            return null;
        }
        return status.coordinators().stream()
                .filter(node -> node.name().equals(status.node()) && status.clusterVersion() < Release.NEWEST_VERSION)
                .flatMap(node -> Stream.ofNullable(node.release()))
                .filter(release -> !release.equals(Release.CURRENT.name()))
                .findAny()
                .map(release -> status.node() + " runs release " + release + ", which refuses what is new in "
                        + Release.CURRENT.name() + "; if you have used any of that, upgrade the cluster first")
                .orElse(null);
    }
}
