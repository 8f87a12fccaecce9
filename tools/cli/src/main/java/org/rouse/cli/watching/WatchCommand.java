package org.rouse.cli.watching;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Answer;
import org.rouse.client.RouseClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "watch", description = "Show outcomes as they are decided, one to a line.")
@SuppressWarnings("NullAway.Init")
public final class WatchCommand implements Callable<Integer>, RouseClient.Watcher {
    private static final int OPS_SHOWN = 6;

    @Parameters(arity = "0..1", paramLabel = "BUILDING", description = "Else every building.")
    private @Nullable String building;

    @Option(names = "--count", paramLabel = "N", description = "Stop after this many.")
    private long left = Long.MAX_VALUE;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    private boolean hasGap;

    @Override
    public Integer call() throws IOException {
        if (left < 1) {
            throw Exit.badInput("--count must be at least 1");
        }
        RouseClient client = cluster.client();
        output.progress("Watching " + (building == null ? "every building" : building) + "; Ctrl-C stops.");
        client.watch(building, this);
        return hasGap ? Exit.FAILED : Exit.FINE;
    }

    @Override
    public boolean outcome(Answer answer) {
        output.result(answer, () -> line(answer));
        return --left > 0 && !output.isClosed();
    }

    @Override
    public boolean missed(String name, long count) {
        hasGap = true;
        output.progress("Fell behind, and missed " + Terminal.count(count, "outcome") + " of " + name + ".");
        return true;
    }

    private static String line(Answer answer) {
        String decided = answer.decided();
        String time = decided == null
                ? ""
                : DateTimeFormatter.ofPattern("HH:mm:ss.SSS  ")
                        .format(Instant.parse(decided).atZone(ZoneId.systemDefault()));
        String ops = answer.ops().stream().limit(OPS_SHOWN).map(Answers::op).collect(Collectors.joining("; "));
        int more = answer.ops().size() - OPS_SHOWN;
        return (time + Answers.cause(answer) + "  " + Answers.verdict(answer) + "  " + ops
                        + (more > 0 ? "; and " + more + " more" : ""))
                .strip();
    }
}
