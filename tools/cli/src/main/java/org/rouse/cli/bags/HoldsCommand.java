package org.rouse.cli.bags;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ActiveHolds;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Answer;
import org.rouse.client.Hold;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "holds", description = "List the holds on actuators, or end those of one owner.")
@SuppressWarnings("NullAway.Init")
public final class HoldsCommand implements Callable<Integer> {
    private static final Duration RELEASE_DEADLINE = Duration.ofSeconds(5);

    @Parameters(
            arity = "0..*",
            paramLabel = "WORD",
            description = "Only holds that have these in their device, point, priority or owner.")
    private List<String> words = List.of();

    @Option(
            names = "--release",
            paramLabel = "OWNER",
            description = "End this owner's holds, one after another. A safety hold needs a safety token.")
    private @Nullable String owner;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Mixin
    private WhyOption why;

    @Override
    public Integer call() throws IOException {
        RouseClient client = why.client(cluster);
        String search = String.join(" ", words);
        ActiveHolds found = owner == null ? ActiveHolds.of(client, search) : ActiveHolds.madeOrOwed(client, search);
        boolean done = owner == null ? list(found.holds()) : release(client, found.holds(), owner);
        if (!found.missing().isEmpty()) {
            output.progress("No leader answered for " + String.join(", ", found.missing()) + ".");
        }
        return done && found.missing().isEmpty() ? Exit.FINE : Exit.FAILED;
    }

    private boolean list(List<Hold> holds) throws IOException {
        Columns rows = new Columns("device", "held at", "owner", "priority", "in force", "since", "until");
        holds.forEach(hold -> rows.add(
                hold.device(),
                Answers.tuple(List.of(hold.point(), hold.value())),
                hold.owner() == null ? "" : hold.owner(),
                hold.priority(),
                !hold.inForce() ? "no" : hold.pending() ? "not confirmed" : "yes",
                time(hold.sinceUs(), ""),
                time(hold.untilUs(), "its release")));
        output.result(Map.of("holds", holds), () -> holds.isEmpty() ? "Nothing is held." : rows.toString());
        return true;
    }

    /** Each goes alone, so that a dead device holds up no other. */
    private boolean release(RouseClient client, List<Hold> holds, String whose) throws IOException {
        List<Answer> answers = new ArrayList<>();
        List<Hold> theirs =
                holds.stream().filter(hold -> whose.equals(hold.owner())).toList();
        for (Hold hold : theirs) {
            try {
                Answer answer = client.submit(new Transaction(
                        UUID.randomUUID().toString(), hold.release(), RELEASE_DEADLINE, hold.priority()));
                output.progress(hold.release() + ": " + outcomeOf(answer));
                answers.add(answer);
            } catch (RejectedException | NoAnswerException failure) {
                output.progress(hold.release() + ": " + failure.getMessage());
            }
        }
        long released = answers.stream()
                .filter(answer -> answer.committed() && !isLeftOut(answer))
                .count();
        output.result(
                Map.of("answers", answers),
                () -> "Released " + released + " of the " + Terminal.count(theirs.size(), "hold") + " of " + whose
                        + ".");
        return released == theirs.size() && released > 0;
    }

    private static String outcomeOf(Answer answer) {
        if (!answer.committed()) {
            return answer.outcome() + ", " + answer.detail();
        }
        return isLeftOut(answer) ? "left out, so the hold stays in force until its device returns" : answer.outcome();
    }

    private static boolean isLeftOut(Answer answer) {
        return answer.ops().stream().anyMatch(op -> op.leftOut() != null);
    }

    private static String time(@Nullable Long wallUs, String otherwise) {
        return wallUs == null
                ? otherwise
                : Instant.EPOCH
                        .plus(wallUs, ChronoUnit.MICROS)
                        .truncatedTo(ChronoUnit.SECONDS)
                        .toString();
    }
}
