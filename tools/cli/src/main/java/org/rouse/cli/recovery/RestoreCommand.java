package org.rouse.cli.recovery;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Maintenance;
import org.rouse.client.Paused;
import org.rouse.client.RejectedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Put a backup's site and bags in force, paused, and compare them with the devices.")
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "What 'rouse backup' made.")
    private Path file;

    // Lets a restore replace a cluster that has a site. The gain was not measured. It is off because everything since
    // the backup is lost. Turn it on when that cluster's state is to be given up. See
    // journal/decisions/replication/new-epochs-and-backups.md.
    @Option(names = "--yes", description = "Needed if the cluster has a site: its bags are lost and its rules stop.")
    private boolean yes;

    // Lets a backup from before cluster version 5 be restored though it uses then. The gain was not measured. It is off
    // because stages that were waiting move at once at the resume. Turn it on when there is no newer backup, and check
    // the outputs first. See journal/mended-bugs/backups-and-recovery/old-backup-runs-stages-at-once.md.
    @Option(
            names = "--stages-at-once",
            description = "Accept an old backup whose waiting stages will not keep their order.")
    private boolean stagesAtOnce;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw Exit.badInput(file + " is not a file that this user can read");
        }
        allowFounding();
        if (!why.client(cluster).versions().isEmpty() && !yes) {
            throw Exit.badInput("the cluster has a site. A restore replaces it and every bag, and stops all rules,"
                    + " safety rules too, until 'rouse resume'; add --yes to go ahead");
        }
        Maintenance maintenance = why.client(cluster).maintenance();
        output.progress("Restoring. If this fails, 'rouse status' shows which buildings it has left paused.");
        List<Paused> paused = maintenance.restore(file, stagesAtOnce, lacks -> {
            if (!lacks.isEmpty()) {
                output.progress(
                        "This backup does not hold " + String.join(", ", lacks)
                                + ". Make good those that matter before 'rouse resume', which ends every hold that the store lacks.");
            }
        });
        output.progress("Restored and paused " + Terminal.count(paused.size(), "building") + ".");
        Comparisons.show(Comparisons.await(maintenance, null, true, output), output);
        return Exit.FINE;
    }

    /** A restore to empty coordinators is the operator's word that their cluster is lost. Release 0.4.1 takes no such word. */
    private void allowFounding() throws IOException {
        try {
            why.client(cluster).allowFounding();
        } catch (RejectedException refusal) {
            if (refusal.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw refusal;
            }
        }
    }
}
