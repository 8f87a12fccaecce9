package org.rouse.cli.site;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.AppliedSite;
import org.rouse.client.RouseClient;
import org.rouse.site.SiteFiles;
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
        OutdatedCluster.refuseEdits(client);
        output.progress("Sending " + Terminal.count(files.size(), "file") + ", and waiting for every building...");
        AppliedSite applied = client.apply(files, why, edit.base(), harm.waivers());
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
