package org.rouse.cli.bags;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Take the oldest tuple that fits a pattern.")
@SuppressWarnings("NullAway.Init")
public final class GetCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "BAG", description = "A store bag or a device.")
    private String bag;

    @Parameters(index = "1", paramLabel = "PATTERN", description = "Such as '(\"count\", _)'.")
    private String pattern;

    @Mixin
    private TransactionOptions transactionOptions;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return transactionOptions.sendOne(output, "get", bag, pattern);
    }
}
