package org.rouse.cli.watching;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Explanation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "why",
        description = "Explain a rule, an interlock, a device, a bag or a recent transaction, without waking anything.")
@SuppressWarnings("NullAway.Init")
public final class WhyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "Such as purge:b01/c01/lab-1, b01/c01/lab-1/fan or b01.1.42.")
    private String name;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Explanation why = cluster.client().why(name);
        Columns rows = new Columns("line", "", "the bag holds", "last changed", "locked by");
        for (Explanation.Item item : why.items()) {
            rows.add(
                    item.line(),
                    Objects.requireNonNullElse(item.verdict(), ""),
                    String.join(" ", item.tuples())
                            + (item.moreTuples() == 0 ? "" : " and " + item.moreTuples() + " more")
                            + item.holds().stream().map(hold -> ", but " + hold).collect(Collectors.joining())
                            + (item.doubt() == null ? "" : " (in doubt)"),
                    item.changedBy() == null ? "" : item.ageMs() / 1000 + " s ago by " + item.changedBy(),
                    String.join(" ", item.heldBy()));
        }
        output.result(why, () -> String.join("\n", why.facts()) + (why.items().isEmpty() ? "" : "\n\n" + rows));
        return Exit.FINE;
    }
}
