package org.rouse.commands;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Terminal;
import org.rouse.launch.run.Runner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description = "Play a scenario in real time on real processes, sockets and disks, and check its record.")
@SuppressWarnings("NullAway.Init")
public final class RunCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "The scenario's folder.")
    private Path scenario;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "Where the record goes, in place of any earlier one.")
    private Path out;

    @Mixin
    private ProtocolOption protocol;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return VerifyCommand.verdict(output, Runner.run(scenario, out, protocol.protocol(), output::progress));
    }
}
