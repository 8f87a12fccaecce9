package org.rouse.cli.bags;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Add a tuple to a bag, or command an actuator.")
@SuppressWarnings("NullAway.Init")
public final class PutCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "BAG", description = "A store bag or a device.")
    private String bag;

    @Parameters(index = "1", paramLabel = "TUPLE", description = "Such as '(\"speed\", 80)'.")
    private String tuple;

    @Mixin
    private TransactionOptions transactionOptions;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return transactionOptions.sendOne(output, "put", bag, tuple);
    }
}
