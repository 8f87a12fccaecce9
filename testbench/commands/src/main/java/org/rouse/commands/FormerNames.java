package org.rouse.commands;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.rouse.client.SiteVersion;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.messages.ActionLog;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** The names that today's devices and store bags have had since some time. Their trends and commands are kept under those. */
final class FormerNames {
    /** Newest first. */
    private final List<Edit> edits = new ArrayList<>();

    private final boolean areAllKnown;

    record Span(String name, Instant since, Instant until) {}

    private record Edit(Instant at, Map<String, String> oldByNew, Map<String, String> newByOld) {}

    /** @param kept oldest first */
    FormerNames(List<SiteVersion> kept, LongFunction<Map<String, String>> sources, Site inForce, Instant since) {
        // A new cluster has no versions, history or trends from before its restore.
        List<SiteVersion> versions = kept.size() > 1 && kept.get(0).why().equals(ActionLog.AFTER_A_LOST_CLUSTER)
                ? kept.subList(1, kept.size())
                : kept;
        Site after = inForce;
        int index = versions.size() - 1;
        for (; index > 0 && Instant.parse(versions.get(index).at()).isAfter(since); index--) {
            Site before = SiteLoader.loadStored(
                    SiteFiles.of(sources.apply(versions.get(index - 1).version())));
            if (!before.devices().equals(after.devices())) {
                SiteChangePreview change = new SiteChangePreview(before, after, List.of());
                Map<String, String> newByOld = new HashMap<>(change.renames());
                newByOld.putAll(change.renamedBags());
                Map<String, String> oldByNew = new HashMap<>();
                newByOld.forEach((old, next) -> oldByNew.put(next, old));
                edits.add(new Edit(Instant.parse(versions.get(index).at()), oldByNew, newByOld));
            }
            after = before;
        }
        areAllKnown = versions.get(index).version() == 1
                || !Instant.parse(versions.get(index).at()).isAfter(since);
    }

    /** Today's name of the bag that had this one then. */
    String today(String bag, Instant then) {
        String name = bag;
        for (int index = edits.size() - 1; index >= 0; index--) {
            if (edits.get(index).at.isAfter(then)) {
                name = edits.get(index).newByOld.getOrDefault(name, name);
            }
        }
        return name;
    }

    /** False if the cluster no longer keeps a version of the site that was in force then. */
    boolean areAllKnown() {
        return areAllKnown;
    }

    /** Oldest first. */
    List<Span> of(String bag, Instant since, Instant until) {
        List<Span> spans = new ArrayList<>();
        String name = bag;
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
