package org.rouse.cli.bags;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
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
                "%nAn output that is held is shown at its hold, though a pattern tests its base value, as in a rule.%nWired equipment that stands elsewhere than commanded says where.%nWith a pattern, it exits with 1 if no tuple fits.")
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
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Bag bag = cluster.client().read(name, pattern, limit);
        int shown = bag.entries().size();
        if (shown > 0 || output.isJson()) {
            output.result(bag, () -> bag.entries().stream()
                    .map(entry -> line(entry.tuple(), bag))
                    .collect(Collectors.joining("\n")));
        }
        if (shown == 0 || (shown == limit && shown < bag.size())) {
            output.progress(
                    "Showing " + shown + " of the " + Terminal.count(bag.size(), "tuple") + " in " + name + ".");
        }
        if (bag.health() != null && !bag.health().equals("ok")) {
            output.progress(name + " shows " + bag.health()
                    + (bag.health().equals("override")
                            ? "; 'rouse hand-back " + name + "' writes it what is commanded."
                            : bag.health().equals("out-of-service")
                                    ? "; 'rouse why " + name + "' says why."
                                    : bag.standing().isEmpty() ? ", so where its outputs stand is not known." : "."));
        }
        return pattern != null && shown == 0 ? Exit.FAILED : Exit.FINE;
    }

    private static String line(List<Object> tuple, Bag bag) {
        Optional<Hold> held = bag.holds().stream()
                .filter(hold -> hold.inForce() && hold.point().equals(tuple.get(0)))
                .findFirst();
        String commanded = Answers.tuple(
                held.map(hold -> List.of(hold.point(), hold.value())).orElse(tuple));
        List<String> notes = new ArrayList<>();
        bag.standing().stream()
                .filter(read -> read.get(0).equals(tuple.get(0)))
                .map(Answers::tuple)
                .filter(read -> !read.equals(commanded))
                .forEach(read -> notes.add("the equipment stands at " + read));
        held.ifPresent(hold ->
                notes.add((hold.pending() ? "to be held" : "held") + (hold.owner() == null ? "" : " by " + hold.owner())
                        + " at the priority " + hold.priority() + ", over " + Answers.tuple(tuple)));
        return notes.isEmpty() ? commanded : commanded + "  # " + String.join("; ", notes);
    }
}
