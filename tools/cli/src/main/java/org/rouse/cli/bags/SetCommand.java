package org.rouse.cli.bags;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Answer;
import org.rouse.client.NoAnswerException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "set", description = "Change a setpoint or a schedule.")
@SuppressWarnings("NullAway.Init")
public final class SetCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "NAME", description = "A setpoint or a schedule.")
    private String name;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "VALUE",
            description = "A number, a week such as 'mon-fri 06:30-18:30', or with --except a day's hours or off.")
    private @Nullable String value;

    @Option(
            names = "--except",
            paramLabel = "DATES",
            description = "Only for 2027-12-24, for 2027-12-24..2027-12-26, or for each 12-25.")
    private @Nullable String except;

    @Option(
            names = "--reset",
            description = "Go back to what the site's files say, or with --except remove that exception.")
    private boolean reset;

    @Option(names = "--why", required = true, paramLabel = "TEXT", description = "Your reason, for the audit.")
    private String why;

    @Option(names = "--key", description = "Makes it safe to run this command again. Else a new one.")
    private @Nullable String key;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        if (reset == (value != null)) {
            throw Exit.badInput("give either a value or --reset");
        }
        Object given = value != null && value.matches("[-+]?[0-9]*\\.?[0-9]+") ? new BigDecimal(value) : value;
        String used = key == null ? UUID.randomUUID().toString() : key;
        Answer answer;
        try {
            answer = cluster.client().because(why).set(name, given, except, used);
        } catch (NoAnswerException silence) {
            throw TransactionOptions.unanswered(silence, used);
        }
        if (reset
                && except != null
                && answer.committed()
                && answer.ops().stream().noneMatch(op -> op.op().equals("get"))) {
            throw Exit.failed("nobody has added an exception with just these dates to " + name
                    + "; one in the site's files is removed there");
        }
        output.result(answer, () -> Answers.inFull(answer));
        return answer.committed() ? Exit.FINE : Exit.FAILED;
    }
}
