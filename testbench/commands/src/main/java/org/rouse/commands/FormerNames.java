package org.rouse.commands;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.client.RouseClient;
import org.rouse.client.SiteVersion;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** The names that today's devices have had since some time. Their trends are kept under those. */
final class FormerNames {
    /** Newest first. */
    private final List<Edit> edits = new ArrayList<>();

    private final boolean areAllKnown;

    record Span(String name, Instant since, Instant until) {}

    private record Edit(Instant at, Map<String, String> oldByNew) {}

    FormerNames(RouseClient client, Site inForce, Instant since) {
        List<SiteVersion> versions = client.versions();
        Site after = inForce;
        int index = versions.size() - 1;
        for (; index > 0 && Instant.parse(versions.get(index).at()).isAfter(since); index--) {
            Site before = SiteLoader.loadStored(
                    SiteFiles.of(client.source(versions.get(index - 1).version())));
            if (!before.devices().equals(after.devices())) {
                Map<String, String> oldByNew = new HashMap<>();
                new SiteChangePreview(before, after, List.of())
                        .renames()
                        .forEach((old, next) -> oldByNew.put(next, old));
                edits.add(new Edit(Instant.parse(versions.get(index).at()), oldByNew));
            }
            after = before;
        }
        areAllKnown = versions.get(index).version() == 1
                || !Instant.parse(versions.get(index).at()).isAfter(since);
    }

    /** False if the cluster no longer keeps a version of the site that was in force then. */
    boolean areAllKnown() {
        return areAllKnown;
    }

    /** Oldest first. */
    List<Span> of(String device, Instant since, Instant until) {
        List<Span> spans = new ArrayList<>();
        String name = device;
        Instant end = until;
        for (Edit edit : edits) {
            String former = edit.oldByNew.get(name);
            if (former != null && edit.at.isBefore(end)) {
                spans.add(0, new Span(name, edit.at, end));
                end = edit.at;
            }
            name = former != null ? former : name;
        }
        spans.add(0, new Span(name, since, end));
        return spans;
    }
}
