package org.rouse.coordinator.recovery;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.UnavailableException;
import org.rouse.coordinator.plans.RunningSite;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.Backup;
import org.rouse.rules.RuleText;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;

/** Until the first apply after an upgrade, shards run label tests as release 0.4.0 read them. A backup's files have to say so. */
public final class LabelReading {
    private static final Pattern FILLED_IN = Pattern.compile("where.*=.*\\{");

    private LabelReading() {}

    /** The backup, with files that mean what the buildings run. */
    public static CompletableFuture<Backup> kept(Backup backup, Coordinator coordinator, Executor background) {
        if (!backup.getFilesOrDefault(SiteFiles.DEVICES, "").contains("|")
                && backup.getFilesMap().values().stream().noneMatch(FILLED_IN.asPredicate())) {
            return CompletableFuture.completedFuture(backup);
        }
        return coordinator
                .plans(backup.getSiteVersion())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new UnavailableException(
                        "the site changed during the backup, or the catalog did not answer; ask again")))
                .thenApplyAsync(
                        running -> backup.toBuilder()
                                .putAllFiles(asRun(SiteFiles.of(backup.getFilesMap()), running.getPlansList())
                                        .files())
                                .build(),
                        background);
    }

    static SiteFiles asRun(SiteFiles files, List<StoredPlan> plans) {
        long asNow = plans.isEmpty() ? 0 : differences(files, plans);
        return asNow > 0 && differences(files.withOldLabels(), plans) < asNow ? files.withOldLabels() : files;
    }

    private static long differences(SiteFiles files, List<StoredPlan> plans) {
        try {
            Site read = SiteLoader.loadStored(files);
            Set<Object> ours = meaning(read);
            Set<Object> running = meaning(RunningSite.of(read, plans));
            return (long) ours.size()
                    + running.size()
                    - 2 * ours.stream().filter(running::contains).count();
        } catch (SiteMistakes notThisReading) {
            return Long.MAX_VALUE;
        }
    }

    private static Set<Object> meaning(Site site) {
        Set<Object> meaning = new HashSet<>(site.interlocks());
        site.rules().forEach(rule -> meaning.add(RuleText.print(rule)));
        return meaning;
    }
}
