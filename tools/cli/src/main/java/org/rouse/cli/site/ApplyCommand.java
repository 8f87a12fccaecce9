package org.rouse.cli.site;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.AppliedSite;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "apply", description = "Put a site folder in force on the cluster.")
@SuppressWarnings("NullAway.Init")
public final class ApplyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SITE", description = "The folder that holds devices.csv.")
    private Path folder;

    @Option(names = "--why", defaultValue = "", paramLabel = "TEXT", description = "Kept with the site's version.")
    private String why;

    @Option(
            names = "--base",
            paramLabel = "VERSION",
            description = "Refuse if another version than this, which plan shows, is in force.")
    private long base;

    @Mixin
    private WaiverOptions harm;

    @Mixin
    private OneBuildingOption reach;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        SiteFiles written = SiteFiles.read(folder);
        RouseClient client = cluster.client();
        OneBuildingOption.Edit edit = reach.edit(written, base, client);
        Map<String, String> files = edit.files().files();
        long judged = HarmScreen.pass(
                () -> SiteLoader.load(SiteFiles.of(files), ForkJoinPool.commonPool()),
                edit.base(),
                harm.waivers(),
                client);
        output.progress("Sending " + Terminal.count(files.size(), "file") + ", and waiting for every building...");
        AppliedSite applied;
        try {
            applied = client.apply(files, why, judged, harm.waivers());
        } catch (RejectedException rejected) {
            // A coordinator of 0.3.0 takes a row for MQTT as a radio device's, and blames its empty cells.
            int version = rejected.status() == 400 || rejected.status() == 422
                    ? client.status().clusterVersion()
                    : UnvotedOutlook.CLUSTER_VERSION;
            if (version < UnvotedOutlook.CLUSTER_VERSION) {
                UnvotedOutlook.of(SiteLoader.load(SiteFiles.of(files))).requirePossibleAt(version);
            }
            throw rejected;
        }
        applied.warnings().forEach(warning -> output.progress("warning: " + warning));
        output.result(
                applied,
                () -> "Version " + applied.version() + (applied.changed() ? " is" : " was already") + " in force: "
                        + Terminal.count(applied.buildings(), "building") + ", "
                        + Terminal.count(applied.devices(), "device") + ", " + Terminal.count(applied.rules(), "rule")
                        + ".");
        return Exit.FINE;
    }
}
