package org.rouse.cli.recovery;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Maintenance;
import org.rouse.client.Paused;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "resume", description = "End a pause: devices take the store's values, and rules fire again.")
@SuppressWarnings("NullAway.Init")
public final class ResumeCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "BUILDING", description = "Else all that are paused.")
    private @Nullable String building;

    // Resumes although devices differ from the store, or have not answered. The gain was not measured. It is off
    // because those outputs then move to the store's values. Turn it on after reading `compare` and agreeing with it.
    // See journal/decisions/replication/new-epochs-and-backups.md and
    // journal/mended-bugs/backups-and-recovery/restore-drops-timed-hold.md.
    @Option(names = "--yes", description = "Go ahead whatever the devices hold, without waiting for the comparison.")
    private boolean yes;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Maintenance maintenance = why.client(cluster).maintenance();
        List<Paused> paused =
                yes ? maintenance.compare(building, false) : Comparisons.await(maintenance, building, true, output);
        if (!yes && paused.stream().anyMatch(one -> !one.findings().isEmpty())) {
            output.progress(Comparisons.findings(paused).stripTrailing());
            throw Exit.failed("nothing was resumed. These devices would be set to what the store says"
                    + (paused.stream().flatMap(one -> one.findings().stream()).anyMatch(found -> "waiting"
                                    .equals(found.kind()))
                            ? ", and rules would act on the waiting events; add --yes if they may"
                            : "; add --yes if they may be"));
        }
        List<String> resumed = ParallelRequests.map(paused, one -> {
            maintenance.resume(one);
            return one.building();
        });
        output.result(
                Map.of("resumed", resumed),
                () -> resumed.isEmpty() ? "Nothing is paused." : "Resumed " + String.join(", ", resumed) + ".");
        return Exit.FINE;
    }
}
