package org.rouse.cli.bags;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.rules.Limits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "txn", description = "Run lines such as rd, get, put and set as one transaction.")
@SuppressWarnings("NullAway.Init")
public final class TxnCommand implements Callable<Integer> {
    @Parameters(paramLabel = "LINE", description = "The lines. Without any, they are read from standard input.")
    private List<String> lines = new ArrayList<>();

    @Mixin
    private TransactionOptions transactionOptions;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return transactionOptions.send(output, lines.isEmpty() ? typed() : String.join("\n", lines));
    }

    private String typed() throws IOException {
        output.progress("Reading the lines from standard input...");
        int mostBytes = 3 * Limits.TEXT_CHARS;
        byte[] bytes = System.in.readNBytes(mostBytes + 1);
        if (bytes.length > mostBytes) {
            throw Exit.badInput("the lines may have at most " + Limits.TEXT_CHARS + " characters");
        }
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException notText) {
            throw Exit.badInput("the lines are not UTF-8 text");
        }
    }
}
