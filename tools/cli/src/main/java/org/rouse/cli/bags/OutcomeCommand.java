package org.rouse.cli.bags;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Answer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "outcome", description = "Show how a transaction ended, by its key.")
@SuppressWarnings("NullAway.Init")
public final class OutcomeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "KEY", description = "The key that it was sent with.")
    private String key;

    @Option(names = "--building", paramLabel = "NAME", description = "That of its first bag. Else each is asked.")
    private @Nullable String building;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Answer answer = cluster.client().lookUp(key, building);
        output.result(answer, () -> Answers.inFull(answer));
        if (!answer.missing().isEmpty()) {
            output.progress("The key may have another answer in " + String.join(", ", answer.missing())
                    + ", which could not be asked.");
        }
        return answer.committed() ? Exit.FINE : Exit.FAILED;
    }
}
