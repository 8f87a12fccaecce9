package org.rouse.cli.bags;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Answer;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;
import org.rouse.rules.Resets;
import org.rouse.rules.RuleText;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work that {@code get}, {@code put} and {@code txn} share. */
@SuppressWarnings("NullAway.Init")
final class TransactionOptions {
    private static final long POLL_MS = 50;

    @Option(names = "--key", order = 100, description = "Makes it safe to run this command again. Else a new one.")
    private @Nullable String key;

    @Option(
            names = "--deadline-ms",
            paramLabel = "MS",
            defaultValue = "5000",
            order = 101,
            description = "To reach a decision (${DEFAULT-VALUE}; at most 25000).")
    private int deadlineMs;

    @Option(
            names = "--priority",
            defaultValue = "normal",
            order = 102,
            description = "safety, manual, normal or comfort (${DEFAULT-VALUE}).")
    private String priority;

    // Makes the exit code say whether the devices acted, and not only that they will. The gain was not measured. It is
    // off because a commit is final without it, and a part stays pending for as long as its device is away. Turn it on
    // when the next step needs the output to have moved. See
    // journal/mended-bugs/interfaces/wait-reports-commit-as-unknown.md.
    @Option(names = "--wait", order = 103, description = "After a commit, wait until no part is pending.")
    private boolean waiting;

    @Option(
            names = "--resets",
            paramLabel = "COMMIT",
            split = ",",
            order = 104,
            description = "A safety commit whose latches this may undo. 'rouse latches' lists them.")
    private List<String> resets = List.of();

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    /** The argument is parsed here, so that it cannot bring a second line with it. */
    int sendOne(Terminal output, String verb, String bag, String fields) throws IOException, InterruptedException {
        String line = verb + " " + bag + " " + fields;
        if (RuleText.parseLines(line).size() != 1) {
            throw Exit.badInput(verb + " takes one bag and one tuple; use 'rouse txn' for more");
        }
        return send(output, line);
    }

    int send(Terminal output, String lines) throws IOException, InterruptedException {
        String used = key == null ? UUID.randomUUID().toString() : key;
        Transaction transaction = new Transaction(used, withResets(lines), Duration.ofMillis(deadlineMs), priority);
        RouseClient client = why.client(cluster);
        Answer answer;
        try {
            answer = client.submit(transaction);
        } catch (NoAnswerException silence) {
            throw unanswered(silence, used);
        }
        Answer last = waiting && isPending(answer) ? awaitParts(output, client, used, answer) : answer;
        output.result(last, () -> Answers.inFull(last));
        if (!last.latchedBy().isEmpty()) {
            output.progress("If the cause is gone and it is safe, run this again"
                    + (key == null ? "" : " under a new key") + " with --resets "
                    + String.join(
                            ",",
                            Stream.concat(resets.stream(), last.latchedBy().stream())
                                    .toList()));
        }
        return (waiting ? last.applied() : last.committed()) ? Exit.FINE : Exit.FAILED;
    }

    /** The names share the first line, so that a mistake keeps its line's number. */
    private String withResets(String lines) {
        for (String commit : resets) {
            if (!Resets.isCommit(commit)) {
                throw Exit.badInput("--resets takes the id of a commit, such as b01.1.8; 'rouse latches' lists them");
            }
        }
        return resets.isEmpty() ? lines : Resets.line(resets) + "; " + lines;
    }

    static RuntimeException unanswered(NoAnswerException silence, String key) {
        return Exit.failed(silence.getMessage() + ". There is no outcome yet; run this again with --key " + key);
    }

    private static Answer awaitParts(Terminal output, RouseClient client, String key, Answer first)
            throws InterruptedException {
        output.progress("Committed; waiting for the devices...");
        Answer answer = first;
        try {
            while (isPending(answer)) {
                Thread.sleep(POLL_MS);
                answer = client.lookUp(key, answer.building());
            }
        } catch (NoAnswerException silence) {
            output.progress(silence.getMessage() + ", so this is the last that was heard.");
        } catch (RejectedException turnedAway) {
            // The commit stands, whatever has become of its key or of the token.
            output.progress((turnedAway.status() == HttpURLConnection.HTTP_NOT_FOUND
                            ? "Its key is no longer kept"
                            : turnedAway.getMessage())
                    + ", so this is the last that was heard.");
        }
        return answer;
    }

    private static boolean isPending(Answer answer) {
        return answer.parts().stream().anyMatch(part -> part.state().equals("pending"));
    }
}
