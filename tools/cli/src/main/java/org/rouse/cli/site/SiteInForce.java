package org.rouse.cli.site;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.HttpURLConnection;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.coordinator.plans.RunningSite;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/**
 * The version that an edit starts from.
 *
 * @param site as the shards run it
 * @param running has no plans if a coordinator of release 0.4.0 or earlier has answered. The site is then this release's reading of the files
 */
public record SiteInForce(long version, SiteFiles files, Site site, SiteChange running) {
    public static SiteInForce fetch(long version, RouseClient client) throws IOException {
        SiteChange running = running(version, client);
        SiteFiles files = SiteFiles.of(client.source(version));
        Site read = SiteLoader.loadStored(files);
        return new SiteInForce(
                version,
                files,
                running.getPlansCount() == 0 ? read : RunningSite.of(read, running.getPlansList()),
                running);
    }

    private static SiteChange running(long version, RouseClient client) throws IOException {
        try {
            return SiteChange.parseFrom(client.plans(version));
        } catch (RejectedException rejected) {
            if (rejected.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw rejected;
            }
            Status status = client.status();
            if (status.coordinators().stream()
                    .filter(node -> node.name().equals(status.catalogLeader()) && node.release() != null)
                    .anyMatch(leader -> !requireNonNull(leader.release()).matches("0\\.[0-4]\\.0"))) {
                throw Exit.badInput(status.node()
                        + " has not been upgraded, and cannot tell what the buildings run; ask a coordinator that has, such as "
                        + status.catalogLeader());
            }
            return SiteChange.getDefaultInstance();
        }
    }

    public SiteChangePreview preview(Site after, RouseClient client) throws IOException {
        return running.getPlansCount() == 0
                ? ChangeImpact.preview(site, after, client)
                : new SiteChangePreview(running, after);
    }
}
