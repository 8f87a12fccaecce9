package org.rouse.cli.site;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.AppliedSite;
import org.rouse.client.RouseClient;
import org.rouse.client.SiteVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "rollback", description = "Put an earlier version of the site in force, as a new version.")
@SuppressWarnings("NullAway.Init")
public final class RollbackCommand implements Callable<Integer> {
    private static final String BACK_TO = "back to version ";
    private static final Pattern OF_A_ROLLBACK = Pattern.compile(BACK_TO + "([0-9]{1,18})");

    @Parameters(arity = "0..1", paramLabel = "VERSION", description = "Else the one before the present.")
    private @Nullable Long version;

    // Shows what can be rolled back to, and changes nothing. It is off because the command's job is to roll back; turn
    // it on to pick a version. No gain was measured. No journal entry covers it.
    @Option(names = "--list", description = "Only show the versions that are kept, with who and why.")
    private boolean list;

    @Option(names = "--why", defaultValue = "", paramLabel = "TEXT", description = "Kept with the new version.")
    private String why;

    @Mixin
    private WaiverOptions harm;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        RouseClient client = cluster.client();
        List<SiteVersion> versions = client.versions();
        if (list) {
            Columns rows = new Columns("version", "at", "who", "why");
            versions.forEach(kept -> rows.add(kept.version(), kept.at(), kept.who(), kept.why()));
            output.result(Map.of("versions", versions), rows::toString);
            return Exit.FINE;
        }
        if (versions.size() < 2) {
            throw Exit.badInput("the cluster has no earlier version of the site");
        }
        SiteVersion last = versions.get(versions.size() - 1);
        long undone = rollbackTarget(last);
        if (version == null && undone != 0) {
            // A rollback whose answer was lost, or that has yet to reach a site, is likely to be run again.
            throw Exit.badInput(
                    "version " + last.version() + " is itself a rollback, so name the version: 'rouse rollback "
                            + undone + "' makes sure of it, and 'rouse rollback "
                            + versions.get(versions.size() - 2).version() + "' brings back what it undid");
        }
        long wanted =
                version != null ? version : versions.get(versions.size() - 2).version();
        OutdatedCluster.refuseEdits(client);
        long base = versions.get(versions.size() - 1).version();
        AppliedSite applied = client.rollBack(wanted, (BACK_TO + wanted + " " + why).strip(), base, harm.waivers());
        if (version == null && !applied.changed()) {
            throw Exit.badInput(
                    "nothing was undone, since version " + wanted
                            + " has the files that are in force; a replaced unit never comes back, and 'rouse rollback --list' shows earlier versions");
        }
        applied.warnings().forEach(warning -> output.progress("warning: " + warning));
        output.result(
                applied,
                () -> "Version " + applied.version() + " is in force, with the files of version " + wanted + ".");
        return Exit.FINE;
    }

    /** Zero if it is no rollback. Of a version from before cluster version 6, only its reason tells. */
    private static long rollbackTarget(SiteVersion kept) {
        Long logged = kept.rollbackTo();
        if (logged != null) {
            return logged;
        }
        Matcher told = OF_A_ROLLBACK.matcher(kept.why());
        return told.lookingAt() ? Long.parseLong(told.group(1)) : 0;
    }
}
