package org.rouse.commands;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.launch.hosts.Hosts;
import org.rouse.launch.hosts.OutsideFaults;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "faults", description = "Note in a record what was done to its machines, before 'verify' merges it.")
@SuppressWarnings("NullAway.Init")
public final class FaultsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TABLE", description = "A table of machine,do,from,to.")
    private Path table;

    @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "The run's hosts file.")
    private Path hosts;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The gathered record.")
    private Path out;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        int lines = OutsideFaults.note(table, Hosts.read(hosts), out);
        output.result(Map.of("lines", lines), () -> "Noted " + Terminal.count(lines, "line") + " in " + out + ".");
        return Exit.FINE;
    }
}
