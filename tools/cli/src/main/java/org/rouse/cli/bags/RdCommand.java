package org.rouse.cli.bags;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Output;
import org.rouse.client.Bag;
import org.rouse.client.Hold;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rd",
        description = "Show a bag's tuples, without locking or waking anything.",
        footer =
                "%nAn output that is held is shown at its hold, though a pattern tests its base value, as in a rule.%nWith a pattern, it exits with 1 if no tuple fits.")
@SuppressWarnings("NullAway.Init")
public final class RdCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "BAG", description = "A store bag or a device.")
    private String name;

    @Parameters(index = "1", arity = "0..1", paramLabel = "PATTERN", description = "Such as '(\"ppm\", > 1000)'.")
    private @Nullable String pattern;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "1000",
            description = "At most this many (${DEFAULT-VALUE}).")
    private int limit;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        Bag bag = cluster.client().read(name, pattern, limit);
        int shown = bag.entries().size();
        if (shown > 0 || output.isJson()) {
            output.result(bag, () -> bag.entries().stream()
                    .map(entry -> line(entry.tuple(), bag.holds()))
                    .collect(Collectors.joining("\n")));
        }
        if (shown == 0 || (shown == limit && shown < bag.size())) {
            output.progress("Showing " + shown + " of the " + Output.count(bag.size(), "tuple") + " in " + name + ".");
        }
        return pattern != null && shown == 0 ? Exit.FAILED : Exit.FINE;
    }

    private static String line(List<Object> tuple, List<Hold> holds) {
        return holds.stream()
                .filter(hold -> hold.inForce() && hold.point().equals(tuple.get(0)))
                .findFirst()
                .map(hold -> Answers.tuple(List.of(hold.point(), hold.value())) + "  # held"
                        + (hold.owner() == null ? "" : " by " + hold.owner()) + " at the priority " + hold.priority()
                        + ", over " + Answers.tuple(tuple))
                .orElseGet(() -> Answers.tuple(tuple));
    }
}
